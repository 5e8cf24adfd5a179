find_package(Python 3.10 REQUIRED COMPONENTS Interpreter Development.Module)
execute_process(COMMAND ${Python_EXECUTABLE} -m nanobind --cmake_dir
  OUTPUT_VARIABLE nanobind_ROOT OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
find_package(nanobind CONFIG REQUIRED)

nanobind_add_module(_native FREE_THREADED NOMINSIZE NB_SUPPRESS_WARNINGS
  src/arguments.cpp src/array_index.cpp src/arrow_ranges.cpp src/async_writes.cpp src/blocking.cpp
  src/call_scheduling.cpp src/calls.cpp src/closing.cpp src/datasets.cpp src/errors.cpp src/failure_reports.cpp src/module.cpp
  src/reads.cpp src/results.cpp src/subscriptions.cpp src/view.cpp src/writer_identity.cpp src/writes.cpp)
target_compile_definitions(_native PRIVATE COBLOB_VERSION="${PROJECT_VERSION}")
target_link_libraries(_native PRIVATE coblob_base coblob_static)
# The process may also load another version of libcoblob, so no symbol of the static client is exported.
target_link_options(_native PRIVATE LINKER:--exclude-libs,ALL)
install(TARGETS _native LIBRARY DESTINATION coblob COMPONENT python EXCLUDE_FROM_ALL)
