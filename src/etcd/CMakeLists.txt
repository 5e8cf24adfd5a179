find_package(absl REQUIRED)
find_package(CURL 7.80 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)

add_library(coblob_etcd STATIC
  address_cache.cpp endpoint.cpp gateway.cpp http_connection.cpp metadata_client.cpp operations.cpp)
target_link_libraries(coblob_etcd
  PUBLIC coblob_platform Threads::Threads
  PRIVATE absl::strings CURL::libcurl fmt::fmt nlohmann_json::nlohmann_json)
