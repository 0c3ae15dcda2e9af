add_component(cli fieldlock_json fieldlock_client fieldlock_cluster fieldlock_content_library fieldlock_history fieldlock_maintenance_client fieldlock_mount fieldlock_net fieldlock_recovery)
target_compile_definitions(fieldlock_cli PRIVATE FIELDLOCK_VERSION="${PROJECT_VERSION}")

# The executable contains the library of `fieldlock run`.
set(preload_library_path ${PROJECT_BINARY_DIR}/src/preload/libfieldlock-aliases.so)
set_source_files_properties(preload_library.cc PROPERTIES OBJECT_DEPENDS ${preload_library_path} SKIP_PRECOMPILE_HEADERS ON
                            COMPILE_DEFINITIONS PRELOAD_LIBRARY_PATH="${preload_library_path}")

add_executable(fieldlock main.cc)
target_link_libraries(fieldlock PRIVATE fieldlock_cli external::allocator)
