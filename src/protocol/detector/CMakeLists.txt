coblob_add_protocol_library(detector DEPENDS quorum
  SOURCES failure_detector.cpp guardian.cpp lapse_proofs.cpp node_lease.cpp)
