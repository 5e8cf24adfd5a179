if(BUILD_TESTING)
  find_package(GTest REQUIRED)
endif()

# coblob_add_test(NAME SOURCES file... LIBRARIES target...) adds one GoogleTest executable as one CTest test.
function(coblob_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "SOURCES;LIBRARIES")
  add_executable(${name} ${argument_SOURCES})
  target_link_libraries(${name} PRIVATE ${argument_LIBRARIES} GTest::gmock GTest::gtest_main)
  add_test(NAME ${name} COMMAND ${name})
endfunction()
