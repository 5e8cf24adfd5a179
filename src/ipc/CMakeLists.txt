add_library(coblob_ipc STATIC frame_stream.cpp messages.cpp memory_file.cpp unix_socket.cpp)
target_link_libraries(coblob_ipc PUBLIC coblob_platform)
