coblob_add_protocol_library(common
  SOURCES check.cpp child_barrier.cpp node_set.cpp node_times.cpp wall_clock.cpp)
