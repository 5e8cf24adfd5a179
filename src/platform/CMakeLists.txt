add_library(coblob_platform STATIC
  available_memory.cpp clock.cpp cpu_loss_meter.cpp credentials.cpp
  heap_trimmer.cpp shared_memory.cpp standard_streams.cpp vm_clock.cpp)
target_link_libraries(coblob_platform PUBLIC coblob_base)
