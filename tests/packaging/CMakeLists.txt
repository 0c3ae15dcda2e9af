if(NOT FIELDLOCK_SANITIZERS)
  add_test(NAME Packaging.licences COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-licences ${PROJECT_BINARY_DIR})
  set_tests_properties(Packaging.licences PROPERTIES LABELS packaging_test TIMEOUT 600)
endif()
