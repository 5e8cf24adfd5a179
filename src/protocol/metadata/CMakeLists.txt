coblob_add_protocol_library(metadata DEPENDS messaging
  SOURCES admission.cpp entry_proposer.cpp etcd_log.cpp etcd_log_reader.cpp etcd_log_trimmer.cpp etcd_log_writer.cpp
  greeting.cpp log_copy_writer.cpp metadata_sync.cpp peer_log_sync.cpp registration.cpp saved_identity.cpp)
