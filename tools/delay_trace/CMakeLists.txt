find_package(fmt REQUIRED)
find_package(LibArchive REQUIRED)

add_library(coblob_delay_trace STATIC delay_trace.cpp trace_generator.cpp write_floors.cpp)
target_include_directories(coblob_delay_trace PUBLIC ${PROJECT_SOURCE_DIR}/tools)
target_link_libraries(coblob_delay_trace PUBLIC coblob_base PRIVATE fmt::fmt LibArchive::LibArchive)
target_compile_definitions(coblob_delay_trace
  INTERFACE COBLOB_RECORDED_TRACE="${PROJECT_SOURCE_DIR}/workloads/traces/machine_delays.xz"
  COBLOB_BUSY_DELAY_TRACE="${PROJECT_SOURCE_DIR}/workloads/traces/busy_hosts_delays.xz"
  COBLOB_BUSY_STEAL_TRACE="${PROJECT_SOURCE_DIR}/workloads/traces/busy_hosts_steal.xz")
