add_test_suite(monitoring_test fieldlock_cluster_test_support)
target_sources(monitoring_test PRIVATE ../promises/holders.cc)
target_compile_definitions(monitoring_test PRIVATE FIELDLOCK_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
add_dependencies(monitoring_test fieldlock)
