coblob_add_protocol_library(replication DEPENDS messaging
  SOURCES flush_tracker.cpp replica.cpp replica_usage.cpp replicator.cpp)
