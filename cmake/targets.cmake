include(GoogleTest)

# Defines the static library fieldlock_NAME from every .cc file under the current directory except main.cc.
# ARGN lists its dependencies.
function(add_component name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(fieldlock_${name} STATIC ${sources})
  target_link_libraries(fieldlock_${name} PUBLIC ${ARGN})
  target_compile_options(fieldlock_${name} PRIVATE ${link_time_optimization_options})
endfunction()

# Defines the GoogleTest executable NAME from the *_test.cc files in the current directory. ARGN lists its
# dependencies.
function(add_test_suite name)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
  add_executable(${name} ${sources})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${ARGN} external::gtest)
  # A cluster test runs several server processes.
  set(processor_count 1)
  if(CMAKE_CURRENT_SOURCE_DIR MATCHES "/tests/cluster/")
    set(processor_count 2)
  endif()
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS ${name} TIMEOUT 600 PROCESSORS ${processor_count})
endfunction()
