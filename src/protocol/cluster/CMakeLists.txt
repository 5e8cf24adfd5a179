coblob_add_protocol_library(cluster DEPENDS format
  SOURCES branch_order.cpp cluster_map.cpp lineage.cpp placement.cpp placement_table.cpp record_restore.cpp)
