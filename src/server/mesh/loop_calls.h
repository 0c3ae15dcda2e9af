#pragma once

// Calls from one event loop of a server to the others. They serve administration and monitoring; the request
// path uses messages.

#include <type_traits>
#include <utility>
#include <vector>

#include "common/base/future.h"
#include "server/mesh/server_context.h"

namespace fieldlock {

/// Runs `function` on `loop`, and yields its result on the loop of `context`.
template <class Function>
Future<std::invoke_result_t<Function>> call_on_loop(ServerContext context, LoopId loop, Function function) {
  using Result = std::invoke_result_t<Function>;
  Future<Result> result{context.scheduler};
  // The other loop only moves its copy of `result`, so the reference count stays on this thread.
  context.mesh.post(loop, [&callee = context.mesh.get_sibling(loop), caller = context.mesh.get_self().loop,
                           result, function = std::move(function)]() mutable {
    callee.post(caller,
                [result = std::move(result), value = function()]() mutable { result.set(std::move(value)); });
  });
  return result;
}

/// Runs a copy of `function` on each loop, with the loop's index. Yields the results in that order, and
/// nothing while a loop is stalled.
template <class Function>
Task<std::vector<std::invoke_result_t<Function, std::size_t>>> call_on_all_loops(ServerContext context,
                                                                                 Function function) {
  using Result = std::invoke_result_t<Function, std::size_t>;
  std::vector<Future<Result>> futures;
  futures.reserve(context.mesh.get_layout().loop_count);
  for (std::size_t index = 0; index < context.mesh.get_layout().loop_count; ++index) {
    futures.push_back(
        call_on_loop(context, static_cast<LoopId>(index), [function, index] { return function(index); }));
  }
  std::vector<Result> results;
  results.reserve(futures.size());
  for (const Future<Result>& future : futures) results.push_back(co_await future);
  co_return results;
}

}  // namespace fieldlock
