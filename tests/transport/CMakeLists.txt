find_package(benchmark REQUIRED)
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(OpenSSL 3 REQUIRED)

add_library(coblob_test_credentials INTERFACE)
target_include_directories(coblob_test_credentials INTERFACE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(coblob_test_credentials INTERFACE coblob_cluster)

coblob_add_test(transport_test
  SOURCES connect_test.cpp frame_test.cpp handshake_test.cpp loss_detector_test.cpp overload_test.cpp
    peer_path_test.cpp pull_test.cpp tls_test.cpp
  LIBRARIES coblob_transport coblob_test_credentials OpenSSL::SSL)
target_compile_definitions(transport_test PRIVATE ASIO_HAS_CO_AWAIT=1 ASIO_HAS_STD_COROUTINE=1)

add_executable(transport_benchmark transport_benchmark.cpp)
target_link_libraries(transport_benchmark PRIVATE coblob_transport coblob_test_credentials benchmark::benchmark_main)

add_executable(link_benchmark link_benchmark.cpp)
target_link_libraries(link_benchmark PRIVATE coblob_transport coblob_test_credentials CLI11::CLI11 fmt::fmt)
