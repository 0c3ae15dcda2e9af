add_component(echo fieldlock_bench fieldlock_base fieldlock_net)

add_executable(fieldlock-echo main.cc)
target_link_libraries(fieldlock-echo PRIVATE fieldlock_echo)
