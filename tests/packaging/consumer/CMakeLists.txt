cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES CXX)

find_package(coblob 0.1 REQUIRED)
add_executable(put_blob put_blob.cpp)
target_link_libraries(put_blob PRIVATE coblob::coblob)
