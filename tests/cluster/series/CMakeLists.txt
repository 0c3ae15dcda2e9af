add_test_suite(series_test fieldlock_cluster_test_support)
add_dependencies(series_test fieldlock-bench fieldlock-echo fieldlock-fill)
target_compile_definitions(series_test PRIVATE SCRIPT_PATH="${PROJECT_SOURCE_DIR}/scripts/measure-cluster")
