find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)

add_library(coblob_simulation STATIC
  checker.cpp client.cpp cluster.cpp context.cpp counter_workload.cpp daemon.cpp event_loop.cpp fault_injector.cpp
  domain_monitor.cpp
  isolation_monitor.cpp key_history.cpp lapse_monitor.cpp metadata_store.cpp mistake_phase.cpp network.cpp
  blocking_readers.cpp load_config.cpp load_report.cpp load_simulation.cpp node_fault_phase.cpp protocol_inspection.cpp
  recovery_checks.cpp scheduler.cpp seed_runner.cpp simulated_cache.cpp simulation.cpp simulation_config.cpp
  cpu_model.cpp machine_model.cpp new_key_stream.cpp read_floor.cpp tcp_model.cpp worker_pool.cpp
  packet_limiter.cpp simulated_transfers.cpp subscriber.cpp trace_filter.cpp workload.cpp)
target_link_libraries(coblob_simulation PUBLIC coblob_delay_trace coblob_protocol fmt::fmt)

add_executable(coblob_simulator main.cpp)
target_link_libraries(coblob_simulator PRIVATE coblob_simulation CLI11::CLI11)
