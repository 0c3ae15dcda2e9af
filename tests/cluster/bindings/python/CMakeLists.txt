add_test_suite(python_test fieldlock_cluster_test_support)
add_dependencies(python_test fieldlock_python)
target_compile_definitions(python_test PRIVATE PYTHON_EXECUTABLE="${Python3_EXECUTABLE}"
  PACKAGE_PATH="${PROJECT_BINARY_DIR}/python" SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
