find_package(fmt REQUIRED)

coblob_add_test(etcd_test SOURCES address_cache_test.cpp gateway_test.cpp metadata_client_test.cpp
  LIBRARIES coblob_etcd coblob_protocol_format coblob_test_credentials fmt::fmt)
