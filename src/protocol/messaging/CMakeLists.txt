coblob_add_protocol_library(messaging DEPENDS runtime
  SOURCES aggregator_routes.cpp data_link_monitor.cpp retained_values.cpp router.cpp source_selector.cpp
    value_resolver.cpp)
