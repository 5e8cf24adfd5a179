add_executable(coblob_fake_daemon fake_daemon.cpp)
target_link_libraries(coblob_fake_daemon PRIVATE coblob_worker_server)

# These tests run twice: against the fake daemon and against a local cluster.
add_library(coblob_client_common_tests OBJECT api_test.cpp c_api_test.cpp process_test.cpp restart_test.cpp
  wait_test.cpp)
target_link_libraries(coblob_client_common_tests PUBLIC coblob coblob_ipc GTest::gmock)

coblob_add_test(client_test
  SOURCES fake_test_daemon.cpp arrays_test.cpp call_test.cpp frame_test.cpp prefault_test.cpp stale_bytes_test.cpp
    standard_streams_test.cpp thread_exit_test.cpp system_call_test.cpp
  LIBRARIES coblob_client_common_tests coblob_mirror_reader)
add_dependencies(client_test coblob_fake_daemon)

coblob_add_test(client_copy_test SOURCES stepped_copy_test.cpp LIBRARIES coblob_static coblob_ipc)

coblob_add_test(client_cluster_test SOURCES cluster_test_daemon.cpp subscription_test.cpp
  LIBRARIES coblob_client_common_tests coblob_cluster)
add_dependencies(client_cluster_test coblobd coblob_cli)

coblob_add_test(client_dataset_test SOURCES dataset_c_api_test.cpp dataset_test.cpp policy_test.cpp
  LIBRARIES coblob coblob_cluster coblob_dataset_format)
add_dependencies(client_dataset_test coblobd coblob_cli)

find_package(spdlog REQUIRED)
coblob_add_test(client_dataset_step_test SHARD_COUNT 4 SOURCES dataset_step_test.cpp model_store.cpp
  LIBRARIES coblob_static coblob_cluster coblob_dataset_format coblob_worker_server spdlog::spdlog)

coblob_add_test(channel_memory_test SOURCES channel_memory_test.cpp
  LIBRARIES coblob_cluster coblob_mirror_reader coblob_worker_server)

# These tests replace operator new and mmap and limit the address space, which no sanitizer permits.
if(NOT CMAKE_CXX_FLAGS_DEBUG MATCHES "-fsanitize")
  coblob_add_test(client_failure_test SHARD_COUNT 3
    SOURCES failure_injection.cpp fake_test_daemon.cpp fork_failure_test.cpp request_failure_test.cpp
    LIBRARIES coblob ${CMAKE_DL_LIBS})
  add_dependencies(client_failure_test coblob_fake_daemon)
  coblob_add_test(client_cluster_failure_test
    SOURCES cluster_test_daemon.cpp dataset_failure_test.cpp failure_injection.cpp subscription_failure_test.cpp
    LIBRARIES coblob coblob_cluster ${CMAKE_DL_LIBS})
  add_dependencies(client_cluster_failure_test coblobd coblob_cli)
endif()

find_package(benchmark REQUIRED)
find_package(nlohmann_json REQUIRED)
add_executable(client_benchmark call_benchmark.cpp dataset_benchmark.cpp path_benchmark.cpp subscription_benchmark.cpp)
target_link_libraries(client_benchmark PRIVATE coblob coblob_cluster benchmark::benchmark_main nlohmann_json::nlohmann_json)
set_target_properties(client_benchmark PROPERTIES UNITY_BUILD OFF)
add_dependencies(client_benchmark coblobd coblob_cli)
