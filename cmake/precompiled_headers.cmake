# Sanitizer builds precompile the library headers that most files include, which saves about a third of their time.
# Release builds do not, so they still fail on a missing include, and ccache and clang-tidy need no settings.
if(FIELDLOCK_SANITIZERS)
  set(common_headers
      <algorithm> <chrono> <coroutine> <deque> <expected> <filesystem> <functional> <map> <memory> <mutex> <optional>
      <random> <set> <span> <string> <thread> <variant> <vector> <absl/container/btree_map.h>
      <absl/container/flat_hash_map.h> <absl/container/inlined_vector.h> <fmt/format.h>)
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/empty.cc CONTENT "")
  # A precompiled header is specific to -fPIC or -fPIE, so each belongs to a target of its users' type.
  add_library(component_headers STATIC ${PROJECT_BINARY_DIR}/empty.cc)
  add_executable(test_headers ${PROJECT_BINARY_DIR}/empty.cc)
  target_precompile_headers(component_headers PRIVATE ${common_headers})
  target_precompile_headers(test_headers PRIVATE ${common_headers} <gmock/gmock.h> <gtest/gtest.h>)
  target_link_libraries(component_headers PRIVATE fieldlock_base)
  target_link_libraries(test_headers PRIVATE fieldlock_base external::gtest)
endif()

# HEADER_TARGET is component_headers for a library, and test_headers for a test executable.
function(reuse_precompiled_headers target header_target)
  if(FIELDLOCK_SANITIZERS AND NOT target STREQUAL "fieldlock_base")
    target_precompile_headers(${target} REUSE_FROM ${header_target})
  endif()
endfunction()
