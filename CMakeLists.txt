cmake_minimum_required(VERSION 3.25)
project(fieldlock VERSION 0.4.1 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

include(cmake/options.cmake)
include(cmake/dependencies.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/targets.cmake)
enable_testing()

file(GLOB_RECURSE product_lists CONFIGURE_DEPENDS src/CMakeLists.txt tools/CMakeLists.txt)
file(GLOB other_lists CONFIGURE_DEPENDS bindings/*/CMakeLists.txt examples/CMakeLists.txt
     experiments/CMakeLists.txt tests/*/CMakeLists.txt)
foreach(component_list IN LISTS product_lists other_lists)
  cmake_path(GET component_list PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()
add_subdirectory(packaging)
