add_component(timing fieldlock_bench fieldlock_client fieldlock_json)

add_executable(fieldlock-time main.cc)
target_link_libraries(fieldlock-time PRIVATE fieldlock_timing external::allocator)
