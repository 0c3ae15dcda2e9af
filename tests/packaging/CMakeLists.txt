if(NOT FIELDLOCK_SANITIZERS)
  add_test(NAME Packaging.licences COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-licences ${PROJECT_BINARY_DIR})
  set_tests_properties(Packaging.licences PROPERTIES LABELS packaging_test TIMEOUT 600)
endif()

# ThinLTO gives this suffix to the local symbols that it shares between modules.
if(link_time_optimization_options)
  add_test(NAME Packaging.link_time_optimization
           COMMAND sh -c "nm \"$0\" | grep --count --fixed-strings .llvm." $<TARGET_FILE:fieldlockd>)
  set_tests_properties(Packaging.link_time_optimization PROPERTIES LABELS packaging_test)
endif()
