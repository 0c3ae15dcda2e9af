add_test_suite(mount_service_test fieldlock_cluster_test_support fieldlock_mount_caller)
target_sources(mount_service_test PRIVATE ../mount/mount_fixture.cc)
target_compile_definitions(mount_service_test PRIVATE MOUNT_HELPER_PATH="${PROJECT_SOURCE_DIR}/packaging/mount.fieldlock")
