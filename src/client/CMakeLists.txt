add_library(coblob_client_objects OBJECT
  array_index.cpp arrays.cpp
  background_call.cpp c_api.cpp call_scheduler.cpp channel.cpp client.cpp compatibility.cpp connection.cpp
  connection_background.cpp connection_calls.cpp connection_fork.cpp failures.cpp handshake.cpp
  pending_request.cpp policies.cpp prefix_calls.cpp
  private_memory.cpp read_calls.cpp read_steps.cpp reads.cpp staging_area.cpp stepped_copy.cpp subscription_calls.cpp
  view.cpp watch_table.cpp writes.cpp
  c_api_datasets.cpp task_call.cpp datasets/dataset.cpp datasets/entry_table.cpp datasets/generations.cpp
  datasets/maintenance.cpp datasets/pins.cpp datasets/snapshots.cpp datasets/storage.cpp datasets/transactions.cpp)
find_package(nlohmann_json REQUIRED)
target_link_libraries(coblob_client_objects PRIVATE
  coblob_dataset_format coblob_ipc coblob_mirror_reader nlohmann_json::nlohmann_json)
set_target_properties(coblob_client_objects PROPERTIES CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON)

# Both libraries contain the objects of the internal targets, so that neither needs another archive.
set(client_objects
  $<TARGET_OBJECTS:coblob_client_objects> $<TARGET_OBJECTS:coblob_ipc> $<TARGET_OBJECTS:coblob_mirror_reader>
  $<TARGET_OBJECTS:coblob_platform> $<TARGET_OBJECTS:coblob_dataset_format>)
add_library(coblob SHARED ${client_objects})
add_library(coblob_static STATIC ${client_objects})
set_source_files_properties(compatibility.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
foreach(library coblob coblob_static)
  add_library(coblob::${library} ALIAS ${library})
  target_include_directories(${library} PUBLIC
    $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:include>)
  target_link_libraries(${library} PRIVATE Threads::Threads ${CMAKE_DL_LIBS})
  set_target_properties(${library} PROPERTIES OUTPUT_NAME coblob LINKER_LANGUAGE CXX)
endforeach()
set_target_properties(coblob PROPERTIES VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
# nodelete: the background thread of a closed client runs until its last view is released.
target_link_options(coblob PRIVATE
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map LINKER:-z,nodelete LINKER:-Bsymbolic-functions)
