find_package(absl REQUIRED)
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)

add_library(coblob_resp_syntax STATIC glob_pattern.cpp request_parser.cpp)
target_link_libraries(coblob_resp_syntax PUBLIC coblob_base fmt::fmt)

add_library(coblob_resp_server STATIC
  arguments.cpp blob_writer.cpp blocking_pool.cpp command_table.cpp connection.cpp credentials.cpp event_loop.cpp key_commands.cpp
  key_locks.cpp key_scanner.cpp reply_buffer.cpp session.cpp session_commands.cpp snapshot_reader.cpp socket_stream.cpp
  transaction.cpp)
target_compile_definitions(coblob_resp_server PUBLIC COBLOB_VERSION="${PROJECT_VERSION}")
target_link_libraries(coblob_resp_server
  PUBLIC coblob_static coblob_resp_syntax coblob_transport absl::strings OpenSSL::SSL spdlog::spdlog)

add_executable(coblob_gateway main.cpp server.cpp)
set_target_properties(coblob_gateway PROPERTIES OUTPUT_NAME coblob-gateway)
target_compile_options(coblob_gateway PRIVATE -O1)  # The hot paths are in the libraries, and CLI11 compiles slowly.
target_link_libraries(coblob_gateway PRIVATE coblob_resp_server absl::time CLI11::CLI11 PkgConfig::systemd)
