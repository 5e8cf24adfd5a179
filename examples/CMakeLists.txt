# A separate project that uses the installed library: cmake -S examples -B DIRECTORY -DCMAKE_PREFIX_PATH=PREFIX
cmake_minimum_required(VERSION 3.25)
project(coblob_examples LANGUAGES CXX)

find_package(coblob REQUIRED)
add_executable(pricer pricer.cpp)
target_link_libraries(pricer PRIVATE coblob::coblob)
