coblob_add_protocol_library(leases DEPENDS messaging
  SOURCES capacity_estimator.cpp leader_reservation.cpp lease_grantor.cpp lease_holder.cpp lease_tree.cpp
  read_lapse_prover.cpp)
