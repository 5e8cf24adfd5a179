coblob_add_protocol_library(cluster DEPENDS format
  SOURCES cluster_map.cpp lineage.cpp placement.cpp record_restore.cpp)
