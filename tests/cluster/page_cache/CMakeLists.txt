# The scenarios fork, so they run in a program without threads.
add_library(fieldlock_page_scenarios STATIC async_io.cc mapping_scenarios.cc reader_scenarios.cc scenario.cc
                                            writer_scenarios.cc)
target_include_directories(fieldlock_page_scenarios PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fieldlock_page_scenarios PUBLIC fieldlock_base)
add_executable(page-scenario main.cc)
target_link_libraries(page-scenario PRIVATE fieldlock_page_scenarios)

add_test_suite(page_scenario_test fieldlock_cluster_test_support fieldlock_page_scenarios)
target_sources(page_scenario_test PRIVATE ../mount/mount_fixture.cc)
target_compile_definitions(page_scenario_test PRIVATE DATABASE_SCRIPT_PATH="${CMAKE_CURRENT_SOURCE_DIR}/databases.py")
add_dependencies(page_scenario_test page-scenario)
