find_package(absl REQUIRED)
find_package(spdlog REQUIRED)

add_library(coblob_worker_server STATIC
  channel.cpp channel_subscriptions.cpp copy_pool.cpp file_replies.cpp listening_socket.cpp inline_write_gate.cpp requests.cpp
  revocable_files.cpp send_pool.cpp staged_write_queue.cpp worker_server.cpp)
target_link_libraries(coblob_worker_server
  PUBLIC coblob_ipc coblob_mirror_writer Threads::Threads
  PRIVATE absl::flat_hash_map absl::strings spdlog::spdlog)
