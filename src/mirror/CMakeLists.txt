add_library(coblob_mirror_reader STATIC
  layout.cpp reader.cpp reader_addresses.cpp reader_release.cpp resident_set.cpp retained_pages.cpp view_overlays.cpp)
target_link_libraries(coblob_mirror_reader PUBLIC coblob_platform)

if(SKBUILD)  # The Python package needs only the reader.
  return()
endif()

find_package(absl REQUIRED)
add_library(coblob_mirror_writer STATIC
  arena.cpp block.cpp cache.cpp compactor.cpp eviction_policy.cpp hot_zone.cpp index_writer.cpp lease_table.cpp
  memory_limiter.cpp mirror_file.cpp mirror_trimmer.cpp overlay_registry.cpp page_committer.cpp
  read_rate_estimator.cpp reclaimer.cpp worker_registry.cpp writer.cpp)
target_link_libraries(coblob_mirror_writer
  PUBLIC coblob_mirror_reader absl::btree absl::flat_hash_map absl::flat_hash_set absl::function_ref Threads::Threads)
