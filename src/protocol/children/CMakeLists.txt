coblob_add_protocol_library(children DEPENDS coherence
  SOURCES child_admission.cpp child_directory.cpp child_operations.cpp child_streams.cpp child_values.cpp
  parent_sample.cpp)
