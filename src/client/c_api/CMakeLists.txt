add_component(c_api fieldlock_content_library)

# libfieldlock.so: the C API and the C++ client. Before version 1, each minor version has its own ABI.
add_library(fieldlock_shared SHARED $<TARGET_OBJECTS:fieldlock_c_api> $<TARGET_OBJECTS:fieldlock_base>)
target_link_libraries(fieldlock_shared PRIVATE external::shared_abseil fieldlock_content_library link_time_optimization)
target_include_directories(fieldlock_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
# OpenSSL registers exit handlers, so the library is never unloaded.
target_link_options(fieldlock_shared PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                                             LINKER:--gc-sections LINKER:-z,nodelete)
set_target_properties(fieldlock_shared PROPERTIES
  OUTPUT_NAME fieldlock
  EXPORT_NAME c
  LINKER_LANGUAGE CXX
  VERSION ${PROJECT_VERSION}
  SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
