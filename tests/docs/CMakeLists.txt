# One test for each page of the manual that has a marked code block.
file(GLOB_RECURSE pages CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/docs/*.md)
list(APPEND pages ${PROJECT_SOURCE_DIR}/README.md)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${pages})
foreach(page IN LISTS pages)
  file(STRINGS ${page} marks REGEX "^```[a-z]+ test$")
  if(marks)
    cmake_path(GET page STEM name)
    add_test(NAME Manual.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run-examples ${page}
                                         --build-directory ${PROJECT_BINARY_DIR})
    set_tests_properties(Manual.${name} PROPERTIES LABELS manual_test SKIP_RETURN_CODE 77 TIMEOUT 600 PROCESSORS 2
                                                   COST 2)
  endif()
endforeach()

# The runner must fail a page whose command fails, or whose output differs.
foreach(name failing_command different_output)
  add_test(NAME Manual.detects_${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run-examples
                                               ${CMAKE_CURRENT_SOURCE_DIR}/${name}.md)
  set_tests_properties(Manual.detects_${name} PROPERTIES LABELS manual_test SKIP_RETURN_CODE 77 WILL_FAIL TRUE)
endforeach()
