option(FIELDLOCK_PYTHON "Build the Python package in python/ of the build directory" OFF)
# An interpreter cannot load an instrumented module, because the sanitizer's runtime must be loaded first.
if(NOT FIELDLOCK_PYTHON OR FIELDLOCK_SANITIZERS)
  return()
endif()

set(Python3_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter that the Python package is built for")
find_package(Python3 3.10 REQUIRED COMPONENTS Interpreter Development.Module)

set(package_directory ${PROJECT_BINARY_DIR}/python/fieldlock)
file(GLOB package_files CONFIGURE_DEPENDS fieldlock/*.py fieldlock/*.pyi fieldlock/py.typed)
file(MAKE_DIRECTORY ${package_directory})
foreach(package_file IN LISTS package_files)
  configure_file(${package_file} ${package_directory}/ COPYONLY)
endforeach()

Python3_add_library(fieldlock_python MODULE WITH_SOABI native/module.cc native/session.cc)
target_compile_definitions(fieldlock_python PRIVATE FIELDLOCK_VERSION="${PROJECT_VERSION}")
# The client is linked statically and exports nothing, so a wheel does not need libfieldlock.so.
target_link_libraries(fieldlock_python PRIVATE external::shared_abseil fieldlock_content_library)
target_link_options(fieldlock_python PRIVATE LINKER:--exclude-libs,ALL LINKER:--gc-sections)
set_target_properties(fieldlock_python PROPERTIES OUTPUT_NAME _native CXX_VISIBILITY_PRESET hidden
                                                  LIBRARY_OUTPUT_DIRECTORY ${package_directory})

set(destination lib/python3/dist-packages/fieldlock)
install(TARGETS fieldlock_python LIBRARY DESTINATION ${destination} COMPONENT python)
install(FILES ${package_files} DESTINATION ${destination} COMPONENT python)
