coblob_add_protocol_library(gateway DEPENDS messaging
  SOURCES large_write_scheduler.cpp list_gateway.cpp write_gateway.cpp write_scheduler.cpp)
