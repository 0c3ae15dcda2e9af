# Debian's static archives, so that the executables need only the C and C++ runtimes.
find_package(Threads REQUIRED)

# Defines the interface target external::NAME, which links the static archives in ARGN as one group.
function(add_static_dependency name)
  set(archives "")
  foreach(library IN LISTS ARGN)
    find_library(ARCHIVE_${library} NAMES lib${library}.a REQUIRED)
    list(APPEND archives ${ARCHIVE_${library}})
  endforeach()
  add_library(external::${name} INTERFACE IMPORTED GLOBAL)
  target_link_libraries(external::${name} INTERFACE ${archives} Threads::Threads ${CMAKE_DL_LIBS})
endfunction()

add_static_dependency(abseil absl_raw_hash_set absl_hash absl_city absl_low_level_hash absl_hashtablez_sampler
                      absl_throw_delegate absl_raw_logging_internal absl_strings absl_strings_internal absl_int128
                      absl_base absl_spinlock_wait)
add_static_dependency(openssl ssl crypto)
add_static_dependency(lz4 lz4)
add_static_dependency(zstd zstd)
add_static_dependency(fuse fuse3)
add_static_dependency(rocksdb rocksdb gflags snappy z bz2 lz4 zstd)
add_static_dependency(gtest gtest_main gmock gtest)

# Sanitizers replace the allocator themselves.
if(FIELDLOCK_SANITIZERS)
  add_library(external::allocator INTERFACE IMPORTED GLOBAL)
else()
  add_static_dependency(allocator jemalloc_pic)
endif()

# Debian's Abseil archives are not position-independent. A shared object lists this target before its other
# dependencies, so that the linker takes nothing from them.
add_library(external::shared_abseil INTERFACE IMPORTED GLOBAL)
target_link_libraries(external::shared_abseil INTERFACE -Wl,--as-needed absl_raw_hash_set absl_hash absl_throw_delegate)
