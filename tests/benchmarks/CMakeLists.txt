add_executable(fieldlock-cached-stat cached_stat.cc)
target_link_libraries(fieldlock-cached-stat PRIVATE fieldlock_client)

# It replaces operator new, as the sanitizers and the static jemalloc do.
if(NOT FIELDLOCK_SANITIZERS)
  add_executable(fieldlock-call-cost call_cost.cc)
  target_link_libraries(fieldlock-call-cost PRIVATE fieldlock_client fieldlock_node fieldlock_test_support jemalloc)
endif()

add_executable(fieldlock-file-stream file_stream.cc)
target_link_libraries(fieldlock-file-stream PRIVATE fieldlock_cluster_test_support fieldlock_content_library
                                                    external::allocator)
