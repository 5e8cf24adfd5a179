add_library(coblob_base INTERFACE)
target_include_directories(coblob_base INTERFACE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
