find_package(absl REQUIRED)
find_package(fmt REQUIRED)

set_directory_properties(PROPERTIES LABELS simulated)

coblob_add_test(model_test SHARD_COUNT 2
  SOURCES backup_lease_model_test.cpp child_lease_model_test.cpp deletion_model_test.cpp handover_model_test.cpp
  isolation_model_test.cpp quorum_model.cpp quorum_model_test.cpp read_lease_model_test.cpp readmission_model_test.cpp
  LIBRARIES absl::flat_hash_set absl::strings fmt::fmt)
# The searches are too slow without optimization.
target_compile_options(model_test PRIVATE -O3)
