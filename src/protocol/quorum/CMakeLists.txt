coblob_add_protocol_library(quorum DEPENDS cluster
  SOURCES confirmations.cpp counting.cpp deletion_planner.cpp newest_records.cpp operator_entries.cpp expulsion_planner.cpp quorum_lease.cpp record_log.cpp voter_departure.cpp voter_tracker.cpp)
