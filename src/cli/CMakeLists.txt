add_component(cli fieldlock_json fieldlock_client fieldlock_cluster fieldlock_history fieldlock_maintenance_client fieldlock_mount fieldlock_net)
target_compile_definitions(fieldlock_cli PRIVATE FIELDLOCK_VERSION="${PROJECT_VERSION}")

add_executable(fieldlock main.cc)
target_link_libraries(fieldlock PRIVATE fieldlock_cli external::allocator)
