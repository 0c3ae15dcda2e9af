# The programs behind the figures in journal/. They are built only by name.
foreach(experiment apply_path journal_sync)
  add_executable(${experiment} EXCLUDE_FROM_ALL ${experiment}/main.cc)
  target_include_directories(${experiment} PRIVATE .)
  target_link_libraries(${experiment} PRIVATE fieldlock_storage external::allocator)
endforeach()

foreach(experiment client_throughput rate_worker)
  add_executable(${experiment} EXCLUDE_FROM_ALL ${experiment}/main.cc)
  target_link_libraries(${experiment} PRIVATE fieldlock_client)
endforeach()

add_executable(call_monitoring EXCLUDE_FROM_ALL call_monitoring/main.cc)
target_include_directories(call_monitoring PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(call_monitoring PRIVATE fieldlock_metrics external::allocator)

add_executable(maintenance_tree EXCLUDE_FROM_ALL maintenance/main.cc)
target_link_libraries(maintenance_tree PRIVATE fieldlock_maintenance_client)

add_executable(pad_store EXCLUDE_FROM_ALL pad_store/main.cc)
target_link_libraries(pad_store PRIVATE fieldlock_namespace external::allocator)
