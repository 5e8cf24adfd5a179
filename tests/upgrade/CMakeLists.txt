coblob_add_test(message_samples_test SOURCES message_samples_test.cpp LIBRARIES coblob_simulation)
target_compile_definitions(message_samples_test PRIVATE SAMPLE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/golden/messages")
target_compile_options(message_samples_test PRIVATE -O0)
add_custom_target(write_message_samples
  COMMAND ${CMAKE_COMMAND} -E env COBLOB_WRITE_MESSAGE_SAMPLES=1 $<TARGET_FILE:message_samples_test> VERBATIM)

add_subdirectory(next_release)
