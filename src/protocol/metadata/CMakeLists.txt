coblob_add_protocol_library(metadata DEPENDS messaging
  SOURCES address_survey.cpp admission.cpp cluster_creation.cpp cluster_upgrade.cpp earlier_release_files.cpp entry_proposer.cpp
  etcd_log.cpp etcd_log_auditor.cpp etcd_log_reader.cpp etcd_log_trimmer.cpp etcd_log_writer.cpp etcd_repair.cpp greeting.cpp last_run.cpp
  log_copy_writer.cpp metadata_sync.cpp node_declaration.cpp peer_log_sync.cpp registration.cpp repair_check.cpp
  saved_identity.cpp version_checks.cpp)
