option(COBLOB_FUZZ "Link the fuzz targets with libFuzzer; the fuzz preset sets this" OFF)

# Other builds only compile each target, which keeps it current and linted.
function(coblob_add_fuzzer name)
  if(COBLOB_FUZZ)
    add_executable(${name} ${name}.cpp)
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name} OBJECT ${name}.cpp)
  endif()
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tools)
  target_link_libraries(${name} PRIVATE ${ARGN})
endfunction()

coblob_add_fuzzer(peer_stream_fuzzer coblob_transport)
coblob_add_fuzzer(peer_message_fuzzer coblob_protocol)
coblob_add_fuzzer(saved_file_fuzzer coblob_protocol coblob_saved_file)
coblob_add_fuzzer(worker_message_fuzzer coblob_worker_server)
