add_test_suite(mount_test fieldlock_differential)
target_sources(mount_test PRIVATE mount_fixture.cc)
target_compile_definitions(mount_test PRIVATE FAULT_MODEL_PATH="${CMAKE_CURRENT_SOURCE_DIR}/fault_model/main.py")
