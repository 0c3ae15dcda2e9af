add_test_suite(bindings_test fieldlock_cluster_test_support fieldlock_c_api)
add_dependencies(bindings_test publish_file publish_file_c)
target_compile_definitions(bindings_test PRIVATE EXAMPLE_DIRECTORY="$<TARGET_FILE_DIR:publish_file>")

if(TARGET fieldlock_python)
  add_subdirectory(python)
endif()
