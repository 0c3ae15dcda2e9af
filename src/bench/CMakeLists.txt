add_component(bench fieldlock_base fieldlock_client fieldlock_json fieldlock_net)

add_executable(fieldlock-bench main.cc)
target_link_libraries(fieldlock-bench PRIVATE fieldlock_bench fieldlock_config external::allocator link_time_optimization)
