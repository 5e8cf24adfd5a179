find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3 REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

add_library(coblob_etcd STATIC endpoint.cpp gateway.cpp metadata_client.cpp operations.cpp swap_batcher.cpp)
target_link_libraries(coblob_etcd
  PUBLIC coblob_platform Threads::Threads
  PRIVATE absl::strings fmt::fmt nlohmann_json::nlohmann_json OpenSSL::SSL PkgConfig::httplib)
