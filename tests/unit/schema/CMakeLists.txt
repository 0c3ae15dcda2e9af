add_single_threaded_test_suite(schema_test fieldlock_node)
if(TARGET schema_test)
  # It needs only the types of the mount's handover.
  target_include_directories(schema_test PRIVATE $<TARGET_PROPERTY:fieldlock_mount,INTERFACE_INCLUDE_DIRECTORIES>)
  target_compile_definitions(schema_test PRIVATE SCHEMA_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")
  add_custom_target(update-schema COMMAND ${CMAKE_COMMAND} -E env FIELDLOCK_UPDATE_SCHEMA=1 $<TARGET_FILE:schema_test>
                    DEPENDS schema_test)
endif()
