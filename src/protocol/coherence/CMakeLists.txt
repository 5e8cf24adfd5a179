coblob_add_protocol_library(coherence DEPENDS leases replication subscriptions
  SOURCES fetch_hedger.cpp backup_lease_grantor.cpp preloaded_values.cpp read_monitor.cpp
  directory.cpp directory_rows.cpp directory_transfer.cpp directory_waits.cpp invalidation_relay.cpp missed_rounds.cpp relay_planner.cpp
  revalidator.cpp round_monitor.cpp sharer.cpp term_barrier.cpp)
