# This directory builds by itself against an installation, and as part of the source tree.
if(CMAKE_CURRENT_SOURCE_DIR STREQUAL CMAKE_SOURCE_DIR)
  cmake_minimum_required(VERSION 3.25)
  project(fieldlock_examples LANGUAGES C CXX)
  find_package(fieldlock REQUIRED)
endif()
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

add_executable(publish_file publish_file.cc)
target_link_libraries(publish_file PRIVATE fieldlock::client)

add_executable(publish_file_c publish_file.c)
target_link_libraries(publish_file_c PRIVATE fieldlock::c)
if(FIELDLOCK_SANITIZERS)
  # The instrumented library needs the C++ part of the sanitizer's runtime.
  set_target_properties(publish_file_c PROPERTIES LINKER_LANGUAGE CXX)
endif()
