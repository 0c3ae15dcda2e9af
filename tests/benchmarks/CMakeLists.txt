add_executable(fieldlock-cached-stat cached_stat.cc)
target_link_libraries(fieldlock-cached-stat PRIVATE fieldlock_client)
