# The programs behind the figures in docs/. They are not installed.
foreach(experiment client_throughput rate_worker)
  add_executable(${experiment} ${experiment}/main.cc)
  target_link_libraries(${experiment} PRIVATE fieldlock_client)
endforeach()

add_executable(call_monitoring call_monitoring/main.cc)
target_include_directories(call_monitoring PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(call_monitoring PRIVATE fieldlock_metrics external::allocator)

add_executable(maintenance_tree maintenance/main.cc)
target_link_libraries(maintenance_tree PRIVATE fieldlock_maintenance_client)

add_executable(pad_store pad_store/main.cc)
target_link_libraries(pad_store PRIVATE fieldlock_namespace external::allocator)

add_executable(small_files small_files/main.cc)
target_link_libraries(small_files PRIVATE fieldlock_client fieldlock_content_format)
