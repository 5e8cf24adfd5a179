# coblobd_next is the daemon with the edits of edits.toml, in next-release/coblobd. Only scripts/test builds it.
find_package(absl REQUIRED)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
find_package(spdlog REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET tomlplusplus)

set(edited_directory ${CMAKE_CURRENT_BINARY_DIR}/edited)
set(apply_edits Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/apply_edits.py)
file(GLOB_RECURSE editable_files ${PROJECT_SOURCE_DIR}/src/protocol/* ${PROJECT_SOURCE_DIR}/src/daemon/*)
add_custom_command(OUTPUT edits.stamp
  COMMAND ${CMAKE_COMMAND} -E rm -rf ${edited_directory}
  COMMAND ${apply_edits} ${edited_directory}
  COMMAND ${CMAKE_COMMAND} -E touch edits.stamp
  DEPENDS apply_edits.py edits.toml ${editable_files} COMMENT "Editing the source of the next release" VERBATIM)
add_test(NAME next_release_edits_apply COMMAND ${apply_edits} ${CMAKE_CURRENT_BINARY_DIR}/checked)

# Each library of these directories becomes one file that includes its sources, so an edited copy takes precedence.
file(GLOB protocol_lists ${PROJECT_SOURCE_DIR}/src/protocol/*/CMakeLists.txt)
list(TRANSFORM protocol_lists REPLACE "/CMakeLists.txt$" "" OUTPUT_VARIABLE directories)
set(units label.cpp)
foreach(directory ${directories} ${PROJECT_SOURCE_DIR}/src/protocol ${PROJECT_SOURCE_DIR}/src/daemon)
  get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
  file(RELATIVE_PATH prefix ${PROJECT_SOURCE_DIR}/src ${directory})
  foreach(target ${targets})
    get_target_property(sources ${target} SOURCES)
    list(FILTER sources INCLUDE REGEX "\\.cpp$")
    if(sources)
      list(TRANSFORM sources REPLACE "(.+)" "#include \"${prefix}/\\1\"\n")
      list(JOIN sources "" text)
      file(CONFIGURE OUTPUT ${target}.cpp CONTENT "${text}")
      list(APPEND units ${CMAKE_CURRENT_BINARY_DIR}/${target}.cpp)
    endif()
  endforeach()
endforeach()

add_executable(coblobd_next EXCLUDE_FROM_ALL ${units} edits.stamp)
set_source_files_properties(${units} PROPERTIES OBJECT_DEPENDS ${CMAKE_CURRENT_BINARY_DIR}/edits.stamp)
set_target_properties(coblobd_next PROPERTIES OUTPUT_NAME coblobd RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/next-release
  UNITY_BUILD OFF EXPORT_COMPILE_COMMANDS OFF)
target_include_directories(coblobd_next BEFORE PRIVATE ${edited_directory} ${CMAKE_CURRENT_SOURCE_DIR})
target_compile_options(coblobd_next PRIVATE -O0 -w)
target_precompile_headers(coblobd_next PRIVATE <absl/container/btree_map.h> <absl/container/flat_hash_map.h>
  <absl/container/flat_hash_set.h> <absl/strings/str_cat.h> <absl/strings/str_join.h> <deque> <map> <random> <set>
  <base/codec.h> <base/key_hash.h> <base/operations.h> <congestion/controller.h>)
target_compile_definitions(coblobd_next PRIVATE COBLOB_VERSION="${PROJECT_VERSION}+next")
target_link_libraries(coblobd_next PRIVATE
  coblob_etcd coblob_mirror_writer coblob_protocol_options coblob_transport coblob_worker_server absl::hash absl::time
  CLI11::CLI11 nlohmann_json::nlohmann_json OpenSSL::SSL PkgConfig::prometheus PkgConfig::systemd
  PkgConfig::tomlplusplus spdlog::spdlog)
