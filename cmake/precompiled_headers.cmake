# Headers take three quarters of a file's compile time, so every target precompiles those that most of its files
# include. scripts/lint compiles without them, and so reports a missing include.
set(library_headers
    <algorithm> <chrono> <coroutine> <deque> <expected> <filesystem> <functional> <map> <memory> <mutex> <optional>
    <random> <set> <span> <string> <thread> <variant> <vector> <absl/container/btree_map.h>
    <absl/container/flat_hash_map.h> <absl/container/inlined_vector.h> <fmt/format.h>)
set(test_library_headers ${library_headers} <gmock/gmock.h> <gtest/gtest.h>)

# The project's headers that a target precompiles. Each other target shares the precompiled library headers.
set(fieldlock_bench_headers <fieldlock/client.h> <bench/verifier.h> <bench/workload.h>)
set(fieldlock_cli_headers <cli/invocation.h>)
set(fieldlock_client_headers <fieldlock/client.h> <client/client_transport.h>)
set(fieldlock_cluster_headers <cli/cluster/cluster_files.h> <cli/cluster/membership_query.h>)
set(fieldlock_content_file_headers <contents/file/file_context.h>)
set(fieldlock_history_headers <history/execution.h>)
set(fieldlock_inspection_headers <server/maintenance/inspection/cluster_queries.h>)
set(fieldlock_issuer_headers <server/mesh/server_context.h> <server/namespace/rows.h>)
set(fieldlock_maintenance_client_headers <cli/maintenance/cut.h>)
set(fieldlock_mount_headers <mount/operations/file_system.h>)
set(fieldlock_namespace_headers <server/namespace/mutation_planner.h>)
set(fieldlock_node_headers <server/runtime/node/authority_host.h>)
set(fieldlock_quota_headers <server/transaction/transaction_environment.h>)
set(fieldlock_replication_headers <server/replication/shard_replica.h>)
set(fieldlock_session_headers <common/protocol/client_messages.h> <server/mesh/routing/router.h>)
set(fieldlock_shard_headers <server/mesh/routing/router.h> <server/namespace/workspace.h>)
set(fieldlock_simulation_headers <common/protocol/client_messages.h> <common/json/call_json.h>)
set(fieldlock_totals_headers <server/mesh/routing/router.h>)
set(fieldlock_transaction_headers <server/mesh/routing/router.h> <server/namespace/workspace.h>)
set(client_test_headers <unit/client/core_fixture.h>)
set(maintenance_simulation_test_headers <simulation/maintenance/operated_cluster.h>)
set(monitoring_test_headers <cluster/monitoring/monitoring_fixture.h>)
set(mount_test_headers <cluster/mount/mount_fixture.h>)
set(promise_test_headers <cluster/promises/holders.h>)
set(replication_test_headers <unit/replication/replicator_cluster.h>)
set(session_test_headers <unit/session/session_fixture.h>)
set(shard_test_headers <unit/shard/test_shard.h>)
set(simulation_test_headers <simulation/directed_cluster.h>)

file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/empty.cc CONTENT "")
# A precompiled header is specific to -fPIC or -fPIE, so each belongs to a target of its users' type.
add_library(precompiled_library_headers STATIC ${PROJECT_BINARY_DIR}/empty.cc)
add_executable(precompiled_test_library_headers ${PROJECT_BINARY_DIR}/empty.cc)
target_precompile_headers(precompiled_library_headers PRIVATE ${library_headers})
target_precompile_headers(precompiled_test_library_headers PRIVATE ${test_library_headers})
target_link_libraries(precompiled_library_headers PRIVATE fieldlock_base)
target_link_libraries(precompiled_test_library_headers PRIVATE fieldlock_base external::gtest)

# HEADER_SET is library_headers for a library, and test_library_headers for a test executable.
function(precompile_headers target header_set)
  if(DEFINED ${target}_headers)
    target_precompile_headers(${target} PRIVATE ${${header_set}} ${${target}_headers})
  elseif(NOT target STREQUAL "fieldlock_base")
    target_precompile_headers(${target} REUSE_FROM precompiled_${header_set})
  endif()
endfunction()
