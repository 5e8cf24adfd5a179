find_package(absl REQUIRED)
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(LibArchive REQUIRED)
find_package(nlohmann_json REQUIRED)

add_library(coblob_archive STATIC blob_archive.cpp output_file.cpp tar_stream.cpp)
target_include_directories(coblob_archive PUBLIC ${PROJECT_SOURCE_DIR}/tools)
target_link_libraries(coblob_archive PUBLIC coblob_platform LibArchive::LibArchive
  PRIVATE absl::strings absl::time fmt::fmt)

add_executable(coblob_cli
  admin_commands.cpp blob_commands.cpp blob_uploader.cpp dev_command.cpp export_command.cpp file_io.cpp host_list.cpp
  import_command.cpp init_command.cpp main.cpp options.cpp progress_meter.cpp status_format.cpp usage_command.cpp
  dataset_archive.cpp dataset_commands.cpp policy_commands.cpp quorum_commands.cpp upgrade_status.cpp)
set_target_properties(coblob_cli PROPERTIES OUTPUT_NAME coblob)
target_compile_definitions(coblob_cli PRIVATE COBLOB_VERSION="${PROJECT_VERSION}")
target_compile_options(coblob_cli PRIVATE -O1)  # The hot paths are in libraries, and CLI11 compiles slowly.
target_link_libraries(coblob_cli PRIVATE
  coblob_archive coblob_bench coblob_cluster coblob_config coblob absl::strings absl::time CLI11::CLI11 fmt::fmt
  coblob_dataset_format nlohmann_json::nlohmann_json)
