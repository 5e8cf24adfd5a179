coblob_add_test(protocol_test
  SOURCES counting_test.cpp lifecycle_test.cpp
  holder_states_test.cpp local_shard_test.cpp node_set_test.cpp peer_health_test.cpp peer_states_test.cpp
  placement_test.cpp record_planner_test.cpp replica_test.cpp router_test.cpp staged_values_test.cpp
  relay_planner_test.cpp source_selector_test.cpp subscription_table_test.cpp absence_versions_test.cpp salvaged_versions_test.cpp
  detector_test.cpp domain_spread_test.cpp quorum_lease_test.cpp lease_holder_test.cpp
  capacity_estimator_test.cpp dataset_format_test.cpp wall_clock_test.cpp event_sender_test.cpp
  fetch_hedger_test.cpp hash_map_test.cpp policy_test.cpp move_planner_test.cpp aggregator_routes_test.cpp
  LIBRARIES coblob_protocol)

coblob_add_test(record_log_test
  SOURCES metadata_sync_test.cpp record_log_test.cpp ${PROJECT_SOURCE_DIR}/src/simulator/etcd_data.cpp
  LIBRARIES coblob_protocol_metadata)

add_test(NAME protocol_upward_include_fails
  COMMAND ${CMAKE_COMMAND} -DFILES=${PROJECT_SOURCE_DIR}/src/protocol/shards/shard_owner.h
  "-DALLOWED_DIRECTORIES=protocol/replication" -P ${PROJECT_SOURCE_DIR}/cmake/check_includes.cmake)
set_tests_properties(protocol_upward_include_fails PROPERTIES
  PASS_REGULAR_EXPRESSION "CMake Error.*protocol/coherence/directory.h")

# The daemon with a planted bug, for tests/operations/test_failed_check.py.
add_executable(coblobd_with_bug planted_bug.cpp)
target_link_libraries(coblobd_with_bug PRIVATE coblobd_objects coblob_protocol)
target_link_options(coblobd_with_bug PRIVATE LINKER:--wrap=_ZN6coblob8protocol7Replica12append_entryENS0_8LogEntryE)
