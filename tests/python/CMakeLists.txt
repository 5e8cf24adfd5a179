add_executable(pricer ${PROJECT_SOURCE_DIR}/examples/pricer.cpp)
target_link_libraries(pricer PRIVATE coblob)
