coblob_add_protocol_library(quorum DEPENDS cluster
  SOURCES counting.cpp record_log.cpp voter_tracker.cpp)
