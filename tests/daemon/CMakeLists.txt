find_package(nlohmann_json REQUIRED)

coblob_add_test(daemon_test
  SOURCES config_test.cpp control_loop_test.cpp disk_log_test.cpp
  http_server_test.cpp last_record_test.cpp saved_file_test.cpp snapshot_test.cpp
  LIBRARIES coblob_daemon nlohmann_json::nlohmann_json)
target_compile_definitions(daemon_test PRIVATE CONFIGURATION_MANUAL="${PROJECT_SOURCE_DIR}/docs/configuration.md"
  GOLDEN_SAVED_FILE="${CMAKE_CURRENT_SOURCE_DIR}/golden/saved_file_version_6.bin"
  GOLDEN_SEGMENT="${CMAKE_CURRENT_SOURCE_DIR}/golden/disk_log_version_6.bin")

# It replaces operator new, so it has a program of its own.
coblob_add_test(allocation_cache_test
  SOURCES allocation_cache_test.cpp ${PROJECT_SOURCE_DIR}/src/daemon/allocation_cache.cpp LIBRARIES coblob_base)
set_target_properties(allocation_cache_test PROPERTIES UNITY_BUILD OFF)
