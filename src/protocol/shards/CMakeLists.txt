coblob_add_protocol_library(shards DEPENDS coherence
  SOURCES backfill.cpp backup_reader.cpp heartbeats.cpp local_shard.cpp log_recovery.cpp quota_accounts.cpp replica_loader.cpp
  shard_owner.cpp shard_subsystem.cpp shard_table.cpp spare_memory.cpp stage_windows.cpp staged_values.cpp write_admission.cpp
  write_wait_log.cpp)
