# What `cmake --install` copies, and the Debian package. bindings/python installs its own files.
include(CMakePackageConfigHelpers)

add_library(fieldlock_installed_client INTERFACE)
target_link_libraries(fieldlock_installed_client INTERFACE fieldlock_shared)
target_compile_features(fieldlock_installed_client INTERFACE cxx_std_23)
set_target_properties(fieldlock_installed_client PROPERTIES EXPORT_NAME client)
add_library(fieldlock::client ALIAS fieldlock_installed_client)
add_library(fieldlock::c ALIAS fieldlock_shared)

install(TARGETS fieldlockd fieldlock fieldlock-bench DESTINATION bin)
install(TARGETS fieldlock_preload DESTINATION lib/fieldlock)
install(TARGETS fieldlock_shared fieldlock_installed_client EXPORT fieldlock LIBRARY DESTINATION lib
        INCLUDES DESTINATION include)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ DESTINATION include)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/workloads DESTINATION share/fieldlock)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ ${PROJECT_SOURCE_DIR}/examples DESTINATION share/doc/fieldlock
        PATTERN __pycache__ EXCLUDE)
install(FILES fieldlockd.service fieldlock-mount@.service fieldlock-backup.service fieldlock-backup.timer
        DESTINATION lib/systemd/system)
install(PROGRAMS mount.fieldlock DESTINATION sbin)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME fieldlock.conf)

# The copyright file covers every static archive that the build found, except those of the tests.
get_cmake_property(archive_variables CACHE_VARIABLES)
list(FILTER archive_variables INCLUDE REGEX "^ARCHIVE_")
list(FILTER archive_variables EXCLUDE REGEX "^ARCHIVE_(gtest|gmock)")
set(third_party_paths boost/version.hpp CLI/CLI.hpp fmt/format.h nlohmann/json.hpp spdlog/spdlog.h toml++/toml.h xxhash.h)
if(TARGET fieldlock_python)
  list(APPEND third_party_paths pybind11/pybind11.h)
endif()
list(TRANSFORM third_party_paths PREPEND /usr/include/)
foreach(variable IN LISTS archive_variables)
  list(APPEND third_party_paths ${${variable}})
endforeach()
install(CODE "execute_process(COMMAND \"${CMAKE_CURRENT_SOURCE_DIR}/write-copyright\" ${third_party_paths}
                              OUTPUT_FILE \"${CMAKE_CURRENT_BINARY_DIR}/copyright\" COMMAND_ERROR_IS_FATAL ANY)"
        COMPONENT copyright)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/copyright DESTINATION share/doc/fieldlock COMPONENT copyright)

install(EXPORT fieldlock NAMESPACE fieldlock:: FILE fieldlockConfig.cmake DESTINATION lib/cmake/fieldlock)
write_basic_package_version_file(fieldlockConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/fieldlockConfigVersion.cmake DESTINATION lib/cmake/fieldlock)
configure_file(fieldlock.pc.in fieldlock.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/fieldlock.pc DESTINATION lib/pkgconfig)
configure_file(METADATA.in METADATA @ONLY)

set(CPACK_GENERATOR DEB)
set(CPACK_SOURCE_GENERATOR "")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_SOURCE_DIR}/build/packages)
set(CPACK_PACKAGE_CONTACT "The Fieldlock developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Replicated file system metadata service with per-field locks")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "The server, the commands, and the C, C++ and Python client libraries.")
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "fuse3, python3")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_STRIP_FILES ON)
include(CPack)
