coblob_add_protocol_library(health DEPENDS detector
  SOURCES holder_states.cpp peer_health.cpp shard_load_meter.cpp)
