coblob_add_protocol_library(messaging DEPENDS runtime
  SOURCES retained_values.cpp router.cpp source_selector.cpp value_resolver.cpp)
