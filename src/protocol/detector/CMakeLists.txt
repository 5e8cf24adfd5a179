coblob_add_protocol_library(detector DEPENDS quorum
  SOURCES attestation_set.cpp failure_detector.cpp node_lease_grantor.cpp lapse_proofs.cpp node_lease.cpp)
