add_component(fill fieldlock_bench fieldlock_client)

add_executable(fieldlock-fill main.cc)
target_link_libraries(fieldlock-fill PRIVATE fieldlock_fill external::allocator)
