# The workload files are compiled in, so that the executables work without the source tree.
set(embedded_workloads "")
foreach(name hot-directory rename-storm gather-crash)
  set(path ${PROJECT_SOURCE_DIR}/workloads/${name}.toml)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  file(READ ${path} text)
  string(APPEND embedded_workloads "{\"${name}\", R\"toml(${text})toml\"},\n")
endforeach()
file(CONFIGURE OUTPUT embedded_workloads.inc CONTENT "@embedded_workloads@" @ONLY)

add_component(campaign fieldlock_cluster_test_support fieldlock_simulation fieldlock_history)
target_include_directories(fieldlock_campaign PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
add_dependencies(fieldlock_campaign fieldlock-bench)

add_executable(fieldlock-campaign main.cc)
target_link_libraries(fieldlock-campaign PRIVATE fieldlock_campaign external::allocator)
