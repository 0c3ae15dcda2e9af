add_single_threaded_test_suite(contents_simulation_test fieldlock_simulation fieldlock_content_file
                               fieldlock_maintenance_client)
if(TARGET contents_simulation_test)
  target_sources(contents_simulation_test PRIVATE content_checker.cc content_workload.cc simulated_mount.cc)
endif()
