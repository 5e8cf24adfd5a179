find_package(Java 17 REQUIRED COMPONENTS Development)
file(REAL_PATH ${Java_JAVAC_EXECUTABLE} compiler_path)
cmake_path(SET JAVA_HOME NORMALIZE ${compiler_path}/../..)
find_package(JNI REQUIRED COMPONENTS JVM)

add_library(coblob_jni MODULE jni/client.cpp jni/datasets.cpp jni/library.cpp jni/views.cpp)
target_link_libraries(coblob_jni PRIVATE coblob_base coblob_mirror_reader coblob_static JNI::JNI)
set_target_properties(coblob_jni PROPERTIES
  CXX_VISIBILITY_PRESET hidden LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
# The process may also load another version of libcoblob, so no symbol of the static client is exported.
target_link_options(coblob_jni PRIVATE LINKER:--exclude-libs,ALL LINKER:-z,nodelete)

file(GLOB sources CONFIGURE_DEPENDS coblob/*.java)
set(jar ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/coblob.jar)
add_custom_command(OUTPUT ${jar} DEPENDS ${sources} manifest.txt coblob_jni
  COMMAND ${CMAKE_COMMAND} -E rm -rf classes
  COMMAND ${Java_JAVAC_EXECUTABLE} --release 17 -Xlint:all -Werror -d classes ${sources}
  COMMAND ${CMAKE_STRIP} --strip-debug -o classes/coblob/libcoblob_jni.so $<TARGET_FILE:coblob_jni>
  COMMAND ${Java_JAR_EXECUTABLE} --create --file ${jar} --manifest ${CMAKE_CURRENT_SOURCE_DIR}/manifest.txt -C classes .
  COMMENT "Building coblob.jar")
add_custom_target(coblob_jar ALL DEPENDS ${jar})
install(FILES ${jar} DESTINATION ${CMAKE_INSTALL_DATADIR}/java)
