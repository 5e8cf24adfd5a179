find_package(absl REQUIRED)

add_library(coblob_protocol_options INTERFACE)
target_link_libraries(coblob_protocol_options INTERFACE
  coblob_base coblob_congestion coblob_dataset_format absl::btree absl::flat_hash_map absl::flat_hash_set
  absl::inlined_vector absl::strings)
# GCC 12 reports the unused storage of an empty absl::InlinedVector as uninitialized.
target_compile_options(coblob_protocol_options INTERFACE
  $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized -Wno-uninitialized>)

# Defines coblob_protocol_NAME for the current directory. Its files may include only base/, coblob/, congestion/,
# dataset_format/, the directories in DEPENDS and their dependencies. DEPENDS may name only earlier directories, which
# excludes cycles.
function(coblob_add_protocol_library name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "DEPENDS;SOURCES")
  set(target coblob_protocol_${name})
  set(allowed_directories base coblob congestion dataset_format protocol/${name})
  foreach(dependency ${argument_DEPENDS})
    if(NOT TARGET coblob_protocol_${dependency})
      message(FATAL_ERROR "protocol/${name} cannot depend on protocol/${dependency}, which is added after it")
    endif()
    get_target_property(inherited_directories coblob_protocol_${dependency} COBLOB_ALLOWED_DIRECTORIES)
    list(APPEND allowed_directories ${inherited_directories})
  endforeach()
  list(REMOVE_DUPLICATES allowed_directories)

  set(script ${PROJECT_SOURCE_DIR}/cmake/check_includes.cmake)
  file(GLOB files CONFIGURE_DEPENDS *.h *.cpp)
  add_custom_command(OUTPUT includes.stamp
    COMMAND ${CMAKE_COMMAND} "-DFILES=${files}" "-DALLOWED_DIRECTORIES=${allowed_directories}" -P ${script}
    COMMAND ${CMAKE_COMMAND} -E touch includes.stamp
    DEPENDS ${files} ${script} COMMENT "Checking the includes of protocol/${name}" VERBATIM)
  # As a source of the library, the stamp would delay its compilation until all its dependencies are built.
  add_custom_target(${target}_includes DEPENDS includes.stamp)

  list(TRANSFORM argument_DEPENDS PREPEND coblob_protocol_)
  file(GLOB headers *.h)
  add_library(${target} STATIC ${argument_SOURCES} ${headers})
  add_dependencies(${target} ${target}_includes)
  set_target_properties(${target} PROPERTIES LINKER_LANGUAGE CXX COBLOB_ALLOWED_DIRECTORIES "${allowed_directories}")
  target_link_libraries(${target} PUBLIC coblob_protocol_options ${argument_DEPENDS})
endfunction()

foreach(directory common format cluster quorum detector health runtime messaging metadata leases voting replication
                  gateway subscriptions coherence shards persistence policies failover children cache_node)
  add_subdirectory(${directory})
endforeach()

add_library(coblob_protocol STATIC node.cpp node_components.cpp status_report.cpp)
target_link_libraries(coblob_protocol PUBLIC coblob_protocol_failover coblob_protocol_gateway coblob_protocol_voting
  coblob_protocol_persistence coblob_protocol_policies coblob_protocol_children coblob_protocol_cache_node)
