coblob_add_protocol_library(policies DEPENDS metadata shards
  SOURCES coordinator.cpp eviction_plan.cpp evictor.cpp policy_editor.cpp quota_ledger.cpp usage_reporter.cpp)
