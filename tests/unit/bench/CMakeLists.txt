add_test_suite(bench_test fieldlock_bench fieldlock_config fieldlock_history)
target_sources(bench_test PRIVATE memory_file_system.cc)
target_compile_definitions(bench_test PRIVATE WORKLOAD_DIRECTORY="${PROJECT_SOURCE_DIR}/workloads")
