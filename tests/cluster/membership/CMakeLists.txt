add_test_suite(membership_test fieldlock_cluster_test_support)

# A server that reports another build, for the rolling upgrade.
add_executable(fieldlockd-relinked ${PROJECT_SOURCE_DIR}/src/server/runtime/main.cc)
target_link_libraries(fieldlockd-relinked PRIVATE external::allocator fieldlock_runtime -Wl,--build-id=0x12345678)
add_dependencies(membership_test fieldlockd-relinked)
