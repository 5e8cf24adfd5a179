find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
pkg_check_modules(peer_libraries REQUIRED IMPORTED_TARGET hiredis lmdb)

add_executable(coblob-peers
  bare_sockets.cpp coblob_cluster.cpp comparison.cpp lmdb_store.cpp main.cpp read_benchmarks.cpp redis_cluster.cpp
  write_benchmarks.cpp)
target_link_libraries(coblob-peers PRIVATE
  coblob coblob_cluster coblob_transport CLI11::CLI11 fmt::fmt PkgConfig::peer_libraries Threads::Threads)
