coblob_add_protocol_library(cluster DEPENDS format
  SOURCES cluster_map.cpp domain_ranking.cpp lineage.cpp move_planner.cpp placement.cpp placement_table.cpp voters.cpp)
