coblob_add_protocol_library(format DEPENDS common
  SOURCES disk_log_format.cpp health_report.cpp message_validation.cpp node_allocation.cpp policy_table.cpp record_entry.cpp record_format.cpp records.cpp replica_format.cpp)
