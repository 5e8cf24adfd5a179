add_library(coblob_congestion STATIC connection_budget.cpp controller.cpp rate_limit.cpp transfer_scheduler.cpp
  write_interval.cpp)
target_link_libraries(coblob_congestion PUBLIC coblob_base)
