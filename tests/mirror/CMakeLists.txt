find_package(CLI11 REQUIRED)

coblob_add_test(mirror_test
  SOURCES arena_test.cpp eviction_test.cpp hot_zone_test.cpp lease_test.cpp lookup_test.cpp
    memory_accounting_test.cpp overlay_test.cpp pin_test.cpp reader_addresses_test.cpp trim_test.cpp
  LIBRARIES coblob_mirror_writer)

add_executable(mirror_stress stress.cpp)
target_link_libraries(mirror_stress PRIVATE coblob_mirror_writer CLI11::CLI11)
add_test(NAME mirror_stress COMMAND mirror_stress)

# Builds the stress test with a copy of `file` in which `original` is replaced, and expects it to report a violation.
# The copy is a header of the reader, or a source whose object file replaces that of the library.
function(add_stress_mutant name file original replacement)
  set(path ${PROJECT_SOURCE_DIR}/${file})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  file(READ ${path} source)
  string(REPLACE "${original}" "${replacement}" mutated_source "${source}")
  if(mutated_source STREQUAL source)
    message(FATAL_ERROR "${name}: ${path} does not contain '${original}'")
  endif()
  set(directory ${CMAKE_CURRENT_BINARY_DIR}/${name})
  file(CONFIGURE OUTPUT ${directory}/${file} CONTENT "@mutated_source@" @ONLY)
  set(replaced_source ${directory}/${file})
  if(file MATCHES "\\.h$")
    set(replaced_source ${PROJECT_SOURCE_DIR}/src/mirror/reader.cpp)
  endif()
  add_executable(${name} stress.cpp ${replaced_source})
  set_target_properties(${name} PROPERTIES UNITY_BUILD OFF)
  target_include_directories(${name} BEFORE PRIVATE ${directory}/include)
  target_link_libraries(${name} PRIVATE coblob_mirror_writer CLI11::CLI11)
  add_test(NAME ${name} COMMAND ${name} --reads 1000000000)
  set_tests_properties(${name} PROPERTIES PASS_REGULAR_EXPRESSION "VIOLATION")
endfunction()

set_target_properties(coblob_mirror_reader coblob_mirror_writer PROPERTIES UNITY_BUILD OFF)
set(lookup_header include/coblob/detail/mirror_lookup.h)
add_stress_mutant(mirror_stress_without_version_check ${lookup_header}
  "probe.slot->state.load() != probe.state" "probe.slot == nullptr")
add_stress_mutant(mirror_stress_without_pin ${lookup_header}
  "(expected, location)" "(expected, std::min(location, kEmptyLocation))")
add_stress_mutant(mirror_stress_without_thread_count src/mirror/reader.cpp
  "{&region_->thread_count, &thread_count_}" "{&thread_count_}")
add_stress_mutant(mirror_stress_joining_a_running_scan src/mirror/reclaimer.cpp
  "waiting_locations_.push_back(location)"
  "is_scanning_ ? void(is_pinned_by_location_.emplace(location, false)) : waiting_locations_.push_back(location)")
add_stress_mutant(mirror_stress_without_scan_of_hot_copies src/mirror/hot_zone.cpp
  "reclaimer_.retire_location(make_location(state.offset + size, state.value_size))"
  "free_extent({state.offset + size, get_extent_size(state.value_size)})")

find_package(benchmark REQUIRED)
add_executable(mirror_benchmark eviction_benchmark.cpp memory_benchmark.cpp read_benchmark.cpp scale_benchmark.cpp)
target_link_libraries(mirror_benchmark PRIVATE coblob_mirror_writer benchmark::benchmark_main)
