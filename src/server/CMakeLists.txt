add_component(server fieldlock_config fieldlock_metrics fieldlock_node fieldlock_storage)

add_executable(fieldlockd main.cc)
target_compile_definitions(fieldlockd PRIVATE FIELDLOCK_VERSION="${PROJECT_VERSION}")
target_link_libraries(fieldlockd PRIVATE external::allocator fieldlock_server)
