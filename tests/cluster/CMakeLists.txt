# Suites that run real fieldlockd processes, and their shared fixture.
file(GLOB suite_lists CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(suite_list IN LISTS suite_lists)
  cmake_path(GET suite_list PARENT_PATH suite_directory)
  add_subdirectory(${suite_directory})
endforeach()
