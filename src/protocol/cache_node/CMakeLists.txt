coblob_add_protocol_library(cache_node DEPENDS runtime
  SOURCES cache_node.cpp copy_table.cpp parent_link.cpp parent_selector.cpp read_forwarder.cpp
  subscription_forwarder.cpp value_pulls.cpp write_forwarder.cpp)
