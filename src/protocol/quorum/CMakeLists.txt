coblob_add_protocol_library(quorum DEPENDS cluster
  SOURCES record_log.cpp voter_tracker.cpp)
