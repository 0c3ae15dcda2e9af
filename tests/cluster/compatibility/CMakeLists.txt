add_test_suite(compatibility_test fieldlock_cluster_test_support)
target_sources(compatibility_test PRIVATE ../mount/mount_fixture.cc)
target_compile_definitions(compatibility_test PRIVATE FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")
