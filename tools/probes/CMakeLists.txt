add_executable(fanout fanout.cpp)
add_executable(read_floor read_floor.cpp)
