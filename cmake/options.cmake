# Compiler and linker options of every target.
set(FIELDLOCK_SANITIZERS "" CACHE STRING "Comma-separated value of -fsanitize")

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  # ccache needs these settings to cache precompiled headers and their users.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_DEPEND=1 CCACHE_SLOPPINESS=pch_defines,time_macros ${CCACHE_PROGRAM})
  add_compile_options("SHELL:-Xclang -fno-pch-timestamp")
endif()

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -Wno-missing-designated-field-initializers
                    -fno-omit-frame-pointer -fvisibility-inlines-hidden)
add_link_options(-fuse-ld=lld-19 -Wl,--build-id)
if(FIELDLOCK_SANITIZERS)
  add_compile_options(-fsanitize=${FIELDLOCK_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${FIELDLOCK_SANITIZERS})
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
endif()

# The objects of components hold both machine code and bitcode. Only the binaries that link this target pay for
# link-time optimization; tests link the machine code.
add_library(link_time_optimization INTERFACE)
if(CMAKE_BUILD_TYPE STREQUAL "Release" AND NOT FIELDLOCK_SANITIZERS)
  set(link_time_optimization_options -flto=thin -ffat-lto-objects)
  # Clang passes --fat-lto-objects only to a linker named exactly lld. Without it, the linker ignores the bitcode.
  target_link_options(link_time_optimization INTERFACE ${link_time_optimization_options} -O3 LINKER:--fat-lto-objects)
endif()

# Profile-guided optimization. scripts/update-profile records the profile. A function that has changed since then is
# compiled without one.
set(profile_path ${PROJECT_SOURCE_DIR}/cmake/release.profdata)
# The profile identifies a local function by its file's name, without the directory of the checkout.
set(profile_name_option "SHELL:-mllvm -static-func-full-module-prefix=false")
if(CMAKE_BUILD_TYPE STREQUAL "Instrumented")
  set(profile_options -fprofile-generate ${profile_name_option})
  add_link_options(-fprofile-generate)
elseif(CMAKE_BUILD_TYPE STREQUAL "Release" AND NOT FIELDLOCK_SANITIZERS)
  set(profile_options -fprofile-use=${profile_path} ${profile_name_option} -Wno-backend-plugin)
  set(profile_dependencies ${profile_path})
endif()
