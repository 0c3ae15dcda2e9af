file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cc$")
add_library(fieldlock_simulation STATIC ${sources})
target_link_libraries(fieldlock_simulation PUBLIC fieldlock_node fieldlock_client fieldlock_history
                                                  fieldlock_test_support)

add_executable(fieldlock-simulate main.cc)
target_link_libraries(fieldlock-simulate PRIVATE fieldlock_simulation external::allocator link_time_optimization)

add_subdirectory(content_protocol)
add_single_threaded_test_suite(simulation_test fieldlock_simulation)
add_subdirectory(maintenance)
add_subdirectory(contents)
