# Compiler and linker options of every target.
set(FIELDLOCK_SANITIZERS "" CACHE STRING "Comma-separated value of -fsanitize")

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE_PROGRAM})
endif()

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -Wno-missing-designated-field-initializers
                    -fno-omit-frame-pointer -fvisibility-inlines-hidden)
add_link_options(-fuse-ld=lld-19 -Wl,--build-id)
if(FIELDLOCK_SANITIZERS)
  add_compile_options(-fsanitize=${FIELDLOCK_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${FIELDLOCK_SANITIZERS})
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
endif()
