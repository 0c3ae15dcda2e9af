# The library that `fieldlock run` preloads into other programs. It has none of the build's instrumentation, and no
# versioned symbols, so that it also loads in a container with an older C library.
add_library(fieldlock_preload MODULE open_alias.cc wrappers.cc)
set_target_properties(fieldlock_preload PROPERTIES OUTPUT_NAME fieldlock-aliases)
set_property(TARGET fieldlock_preload PROPERTY COMPILE_OPTIONS -Wall -Wextra -Werror -U_GLIBCXX_ASSERTIONS -fno-builtin
             -fno-exceptions -fno-delete-null-pointer-checks)
set_property(TARGET fieldlock_preload PROPERTY LINK_OPTIONS -fuse-ld=lld-19 -nostdlib -s
             LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_link_libraries(fieldlock_preload PRIVATE -l:libdl.so.2)
export_component_headers(fieldlock_preload)

add_library(fieldlock_alias_name INTERFACE)
target_include_directories(fieldlock_alias_name INTERFACE $<TARGET_PROPERTY:fieldlock_preload,INCLUDE_DIRECTORIES>)
