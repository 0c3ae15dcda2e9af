add_library(disk_error_injector MODULE disk_error_injector.cc)
target_compile_options(disk_error_injector PRIVATE -fno-sanitize=all)
target_link_options(disk_error_injector PRIVATE -fno-sanitize=all)

add_test_suite(fault_test fieldlock_campaign)
target_compile_definitions(fault_test PRIVATE WORKLOAD_DIRECTORY="${PROJECT_SOURCE_DIR}/workloads"
                                              DISK_ERROR_INJECTOR_PATH="$<TARGET_FILE:disk_error_injector>")
add_dependencies(fault_test disk_error_injector fieldlock-bench fieldlock-campaign)
