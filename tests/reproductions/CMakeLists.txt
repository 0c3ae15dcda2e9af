add_test(NAME Reproductions.check_verdict COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-verdict-test)

# One test for each script. Only `ctest -C reproductions` has them, so they never run beside the other tests.
if(FIELDLOCK_SANITIZERS OR NOT FIELDLOCK_PYTHON)
  return()
endif()

set(installation ${CMAKE_CURRENT_BINARY_DIR}/installation)
set(driver ${CMAKE_CURRENT_SOURCE_DIR}/ctest-driver)
add_test(NAME Reproductions.install CONFIGURATIONS reproductions COMMAND ${driver} install ${installation} ${PROJECT_BINARY_DIR})
add_test(NAME Reproductions.remove CONFIGURATIONS reproductions COMMAND ${driver} remove ${installation})
set_tests_properties(Reproductions.install PROPERTIES FIXTURES_SETUP installation)
set_tests_properties(Reproductions.remove PROPERTIES FIXTURES_CLEANUP installation)

file(GLOB names CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.py)
list(TRANSFORM names REPLACE "\\.py$" "")
list(REMOVE_ITEM names failing_disk harness lmdb_environment raw_session slow_syncs sqlite_hooks stress_support)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS manual.txt)
file(STRINGS manual.txt manual_names)
list(TRANSFORM manual_names REPLACE ":.*" "")
foreach(name IN LISTS names)
  add_test(NAME Reproduction.${name} CONFIGURATIONS reproductions COMMAND ${driver} run ${installation} ${name})
  set_tests_properties(Reproduction.${name} PROPERTIES FIXTURES_REQUIRED installation SKIP_RETURN_CODE 77)
  if(name IN_LIST manual_names)
    set_tests_properties(Reproduction.${name} PROPERTIES LABELS by_hand RUN_SERIAL TRUE TIMEOUT 1800)
  else()
    set_tests_properties(Reproduction.${name} PROPERTIES LABELS reproduction PROCESSORS 3 TIMEOUT 900)
  endif()
endforeach()

# These take about a minute or more, so they start first.
foreach(name append_read_write_mode fast_large_append_is_torn fsync_size_regression full_disk_aborts_in_rocksdb_log
             idle_client_stranded_by_membership killed_aio_writer_truncates_file lock_deadlock_across_files
             moved_shards_never_freed resume_cannot_join_hard_links reused_sequence_crash
             revoke_refused_during_stuck_change shared_read_without_faults sqlite_wal_loses_commits
             stale_mode_after_chmod suspended_snapshot_pins_space
             try_lock_append_loses_records)
  if(name IN_LIST names)
    set_tests_properties(Reproduction.${name} PROPERTIES COST 1000)
  endif()
endforeach()
