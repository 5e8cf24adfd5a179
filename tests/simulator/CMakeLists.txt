find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)

# scripts/test runs the tests with this label at idle priority, so none may depend on real time.
set_directory_properties(PROPERTIES LABELS simulated)

coblob_add_test(simulator_test SOURCES checker_test.cpp seed_runner_test.cpp trace_test.cpp LIBRARIES coblob_simulation)
coblob_add_test(load_simulation_test SOURCES delay_trace_test.cpp load_simulation_test.cpp machine_model_test.cpp
  subscription_scale_test.cpp traffic_test.cpp LIBRARIES coblob_simulation)
coblob_add_test(scenario_test SHARD_COUNT 12
  SOURCES
  backfill_scenario_test.cpp
  backup_read_scenario_test.cpp
  child_scenario_test.cpp
  coherence_scenario_test.cpp
  dataset_scenario_test.cpp
  departed_node_scenario_test.cpp
  disk_placement_scenario_test.cpp
  drain_scenario_test.cpp
  expiry_scenario_test.cpp
  failover_scenario_test.cpp
  fork_scenario_test.cpp
  full_memory_scenario_test.cpp
  handover_scenario_test.cpp
  history_scenario_test.cpp
  kept_replica_scenario_test.cpp
  known_child_issues_test.cpp
  known_issue_scenario_test.cpp
  known_outage_issues_test.cpp
  known_stall_issues_test.cpp
  large_value_scenario_test.cpp
  large_write_queue_scenario_test.cpp
  late_expiry_scenario_test.cpp
  latency_scenario_test.cpp
  lease_scenario_test.cpp
  lifecycle_scenario_test.cpp
  load_scenario_test.cpp
  loss_scenario_test.cpp
  move_scenario_test.cpp
  node_lease_scenario_test.cpp
  persistence_scenario_test.cpp
  policy_scenario_test.cpp
  quorum_lease_scenario_test.cpp
  quota_scenario_test.cpp
  read_lease_scenario_test.cpp
  read_wait_scenario_test.cpp
  record_scenario_test.cpp
  recovery_scenario_test.cpp
  replaced_node_scenario_test.cpp
  replica_load_scenario_test.cpp
  restart_delay_scenario_test.cpp
  restart_scenario_test.cpp
  revalidation_scenario_test.cpp
  rollback_scenario_test.cpp
  salvage_scenario_test.cpp
  saved_replica_scenario_test.cpp
  spare_scenario_test.cpp
  stale_term_scenario_test.cpp
  stalled_failover_scenario_test.cpp
  stop_assessment_scenario_test.cpp
  subscription_scenario_test.cpp
  term_barrier_scenario_test.cpp
  two_member_scenario_test.cpp
  upgrade_scenario_test.cpp
  write_result_scenario_test.cpp
  write_stall_scenario_test.cpp
  large_packet_scenario_test.cpp
  scenario.cpp LIBRARIES coblob_simulation)
add_test(NAME simulator_seeds COMMAND coblob_simulator --count 300)
# A refused directory transfer opens a term barrier at which events wait.
add_test(NAME simulator_event_order_seed COMMAND coblob_simulator --seed 21035)
add_test(NAME simulator_mutations_apply
  COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/run_mutations.py --check)
if(CMAKE_BUILD_TYPE STREQUAL "Release")
  add_executable(scale_test aggregator_scenario_test.cpp
    failure_cost_test.cpp known_overload_issues_test.cpp loaded_fault_test.cpp scale_test.cpp slow_node_scenario_test.cpp)
  target_link_libraries(scale_test PRIVATE coblob_simulation GTest::gtest_main)
  include(GoogleTest)
  gtest_add_tests(TARGET scale_test)
  coblob_add_test(restart_scale_test SOURCES restart_scale_test.cpp LIBRARIES coblob_simulation)
  coblob_add_test(timing_test SHARD_COUNT 8 SOURCES connection_storm_test.cpp domain_failure_test.cpp
    record_log_scale_test.cpp timing_promises_test.cpp
    LIBRARIES coblob_simulation)
endif()
