coblob_add_protocol_library(metadata DEPENDS messaging
  SOURCES admission.cpp branch_arbiter.cpp greeting.cpp metadata_sync.cpp registration.cpp regression_detector.cpp saved_identity.cpp)
