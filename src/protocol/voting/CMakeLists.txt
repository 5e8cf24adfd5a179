coblob_add_protocol_library(voting DEPENDS leases metadata
  SOURCES confirmation_collector.cpp confirmation_responder.cpp voter_maintenance.cpp)
