include(GoogleTest)
configure_file(cmake/test_schedule.cmake.in test_schedule.cmake @ONLY)

# Sets OUTPUT to the files under the current directory that match PATTERN and belong to no nested component.
function(list_component_files output pattern)
  file(GLOB_RECURSE paths CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} ${pattern})
  file(GLOB nested_lists RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */CMakeLists.txt)
  foreach(nested_list IN LISTS nested_lists)
    cmake_path(GET nested_list PARENT_PATH nested_directory)
    list(FILTER paths EXCLUDE REGEX "^${nested_directory}/")
  endforeach()
  list(TRANSFORM paths PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
  set(${output} ${paths} PARENT_SCOPE)
endfunction()

# Makes the current component's headers visible to TARGET and its dependents, by their paths below src/ or tools/.
# Those two directories are on no include path, so including a header of an undeclared dependency fails to compile.
function(export_component_headers target)
  set(include_directory ${PROJECT_BINARY_DIR}/headers/${target})
  file(GLOB_RECURSE stale_paths ${include_directory}/*.h)
  list_component_files(headers *.h)
  foreach(header IN LISTS headers)
    cmake_path(RELATIVE_PATH header BASE_DIRECTORY ${PROJECT_SOURCE_DIR} OUTPUT_VARIABLE project_path)
    string(REGEX MATCH "/.*" include_path ${project_path})
    set(forwarding_path ${include_directory}${include_path})
    cmake_path(GET forwarding_path PARENT_PATH forwarding_directory)
    cmake_path(RELATIVE_PATH header BASE_DIRECTORY ${forwarding_directory})
    file(CONFIGURE OUTPUT ${forwarding_path} CONTENT "#include \"${header}\"\n")
    list(REMOVE_ITEM stale_paths ${forwarding_path})
  endforeach()
  if(stale_paths)
    file(REMOVE ${stale_paths})
  endif()
  target_include_directories(${target} PUBLIC ${include_directory})
endfunction()

# Defines the static library fieldlock_NAME from the current component's .cc files except main.cc. ARGN lists its
# dependencies.
function(add_component name)
  list_component_files(sources *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(fieldlock_${name} STATIC ${sources})
  export_component_headers(fieldlock_${name})
  precompile_headers(fieldlock_${name} library_headers)
  target_link_libraries(fieldlock_${name} PUBLIC ${ARGN})
  target_compile_options(fieldlock_${name} PRIVATE ${link_time_optimization_options})
  # The training run covers only these directories.
  file(RELATIVE_PATH directory ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  if(directory MATCHES "^(src/(client|common|server)|tools/bench)")
    target_compile_options(fieldlock_${name} PRIVATE ${profile_options})
    set_property(SOURCE ${sources} APPEND PROPERTY OBJECT_DEPENDS ${profile_dependencies})
  endif()
endfunction()

# Defines the GoogleTest executable NAME from the *_test.cc files in the current directory. ARGN lists its
# dependencies.
function(add_test_suite name)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
  add_executable(${name} ${sources})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${ARGN} external::gtest)
  precompile_headers(${name} test_library_headers)
  # A cluster test runs several server processes.
  set(processor_count 1)
  if(CMAKE_CURRENT_SOURCE_DIR MATCHES "/tests/cluster/")
    set(processor_count 2)
  endif()
  # The limit only ends a hung test.
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 TEST_LIST suite_tests
                       PROPERTIES LABELS ${name} TIMEOUT 600 PROCESSORS ${processor_count} COST ${processor_count})
  set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${PROJECT_BINARY_DIR}/test_schedule.cmake)
endfunction()

# Like add_test_suite, for tests whose threads share no data. A build with ThreadSanitizer omits them.
function(add_single_threaded_test_suite name)
  if(NOT FIELDLOCK_SANITIZERS STREQUAL "thread")
    add_test_suite(${name} ${ARGN})
  endif()
endfunction()
