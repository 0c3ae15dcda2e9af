add_component(runtime fieldlock_config fieldlock_metrics fieldlock_node fieldlock_storage)
set_source_files_properties(build_version.cc PROPERTIES COMPILE_DEFINITIONS FIELDLOCK_VERSION="${PROJECT_VERSION}")

add_executable(fieldlockd main.cc)
target_link_libraries(fieldlockd PRIVATE external::allocator fieldlock_runtime link_time_optimization)
