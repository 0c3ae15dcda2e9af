add_test_suite(bindings_test fieldlock_cluster_test_support fieldlock_c_api)
add_dependencies(bindings_test publish_file publish_file_c)
target_compile_definitions(bindings_test PRIVATE EXAMPLE_DIRECTORY="$<TARGET_FILE_DIR:publish_file>")

add_executable(exiting_client exiting_client.cc)
target_link_libraries(exiting_client PRIVATE fieldlock::client)
add_dependencies(bindings_test exiting_client)

if(TARGET fieldlock_python)
  add_subdirectory(python)
endif()
