coblob_add_protocol_library(failover DEPENDS metadata shards
  SOURCES balancer.cpp drain.cpp history_compaction.cpp loss_handler.cpp reconfigurator.cpp record_planner.cpp
  record_proposer.cpp stop_assessment.cpp)
