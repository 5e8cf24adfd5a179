coblob_add_test(platform_test SOURCES codec_test.cpp extent_allocator_test.cpp platform_test.cpp poll_predictor_test.cpp
  LIBRARIES coblob_platform)
