find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(OpenSSL 3 REQUIRED)
pkg_check_modules(gcrypt REQUIRED IMPORTED_TARGET libgcrypt)

add_library(coblob_transport STATIC
  address.cpp async_stream.cpp child_connections.cpp
  connector.cpp context.cpp frame_connection.cpp frame_router.cpp hello.cpp listener.cpp
  shared_values.cpp stream.cpp task_pool.cpp tcp_connect.cpp tcp_state.cpp tls_context.cpp tls_handshake.cpp
  tls_records.cpp transfer_stream.cpp transport.cpp value_puller.cpp value_server.cpp
  value_transfer.cpp)
set_source_files_properties(tcp_state.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
target_link_libraries(coblob_transport
  PUBLIC coblob_congestion coblob_platform Threads::Threads
  PRIVATE absl::flat_hash_map absl::strings fmt::fmt OpenSSL::SSL PkgConfig::gcrypt)
# Asio 1.22 does not detect standard coroutines under Clang.
target_compile_definitions(coblob_transport PRIVATE ASIO_HAS_CO_AWAIT=1 ASIO_HAS_STD_COROUTINE=1)
# GCC warns about coroutine frames with members of internal types unless they are in the main file.
set_source_files_properties(tcp_connect.cpp value_transfer.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
# GCC 12 inlines the operator new of a coroutine frame but not its operator delete, and reports that as a mismatch.
target_compile_options(coblob_transport PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-mismatched-new-delete>)
