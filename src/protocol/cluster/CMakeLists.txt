coblob_add_protocol_library(cluster DEPENDS format
  SOURCES branch_order.cpp cluster_map.cpp domain_ranking.cpp lineage.cpp placement.cpp record_restore.cpp voters.cpp)
