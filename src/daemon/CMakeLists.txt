find_package(absl REQUIRED)
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET tomlplusplus)

add_library(coblob_saved_file STATIC file_scanner.cpp mapped_file.cpp saved_file.cpp value_loader.cpp)
target_link_libraries(coblob_saved_file PUBLIC coblob_platform PRIVATE absl::flat_hash_set absl::hash fmt::fmt)

add_library(coblob_config STATIC config.cpp config_file.cpp)
target_link_libraries(coblob_config
  PUBLIC coblob_transport spdlog::spdlog
  PRIVATE absl::flat_hash_map absl::strings absl::time CLI11::CLI11 PkgConfig::tomlplusplus)

add_library(coblob_daemon STATIC
  access_control.cpp certificates.cpp control_loop.cpp http_server.cpp lock_file.cpp metrics.cpp
  network_environment.cpp snapshot.cpp startup_check.cpp state_directory.cpp status_document.cpp stop_signals.cpp
  background_load.cpp disk_log_files.cpp disk_log_writer.cpp log_identity.cpp
  alarm_monitor.cpp last_record.cpp logging.cpp thread_priority.cpp)
target_compile_definitions(coblob_daemon PUBLIC COBLOB_VERSION="${PROJECT_VERSION}")
target_link_libraries(coblob_daemon
  PUBLIC coblob_config coblob_etcd coblob_saved_file
  PRIVATE coblob_mirror_writer coblob_protocol absl::strings nlohmann_json::nlohmann_json OpenSSL::SSL PkgConfig::prometheus)

if(TARGET coblob_protocol AND TARGET coblob_worker_server)
  add_library(coblobd_objects OBJECT
    admin_commands.cpp allocation_cache.cpp cache_daemon.cpp clock_monitor.cpp core_dump.cpp daemon.cpp main.cpp
    inherited_memory.cpp socket_monitor.cpp worker_options.cpp)
  target_link_libraries(coblobd_objects PUBLIC
    coblob_daemon coblob_mirror_writer coblob_protocol coblob_worker_server absl::strings CLI11::CLI11 PkgConfig::systemd)
  # GCC reports inlined replacements of operator new and delete as mismatched.
  set_source_files_properties(allocation_cache.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  add_executable(coblobd)
  target_link_libraries(coblobd PRIVATE coblobd_objects)
endif()
