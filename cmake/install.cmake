include(CMakePackageConfigHelpers)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/coblob)
target_compile_features(coblob INTERFACE cxx_std_20)
file(RELATIVE_PATH relative_library_directory ${CMAKE_INSTALL_FULL_BINDIR} ${CMAKE_INSTALL_FULL_LIBDIR})
set_target_properties(coblob_cli PROPERTIES INSTALL_RPATH $ORIGIN/${relative_library_directory})
install(TARGETS coblobd coblob_cli coblob_gateway)
install(TARGETS coblob EXPORT coblob)
install(DIRECTORY include/coblob TYPE INCLUDE)
install(EXPORT coblob NAMESPACE coblob:: FILE coblob-config.cmake DESTINATION ${package_directory})
write_basic_package_version_file(coblob-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/coblob-config-version.cmake DESTINATION ${package_directory})

# The path is relative so that `cmake --install --prefix` and a moved installation work.
file(RELATIVE_PATH relative_include_directory ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(packaging/coblob.pc.in coblob.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/coblob.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

install(DIRECTORY workloads deploy/ DESTINATION ${CMAKE_INSTALL_DATADIR}/coblob)
install(DIRECTORY docs/ TYPE DOC)

# These files assume the prefix /usr, so only the Debian package has them.
install(FILES packaging/coblobd.service packaging/coblob-gateway.service
  DESTINATION lib/systemd/system COMPONENT systemd EXCLUDE_FROM_ALL)
install(FILES packaging/60-coblob.rules DESTINATION lib/udev/rules.d COMPONENT systemd EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_COMPONENTS_ALL Unspecified systemd)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_PACKAGE_CONTACT "coblob project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "distributed in-memory blob store with shared-memory reads")
set(CPACK_PACKAGE_DESCRIPTION "The node daemon, the command-line tool, the Redis gateway, and the clients for C, C++ and Java.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, openssl")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, iproute2, nftables")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA packaging/debian/*)
include(CPack)
