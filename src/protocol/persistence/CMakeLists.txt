coblob_add_protocol_library(persistence DEPENDS shards
  SOURCES batch_queue.cpp disk_log.cpp disk_log_reader.cpp flush_responder.cpp log_space.cpp)
