add_component(bench fieldlock_base fieldlock_client fieldlock_json)

add_executable(fieldlock-bench main.cc)
target_link_libraries(fieldlock-bench PRIVATE fieldlock_bench fieldlock_config fieldlock_net external::allocator)
