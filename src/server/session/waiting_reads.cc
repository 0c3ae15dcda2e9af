// The reads of a CallExecutor that wait for an absent name. See ReadCall::wait_ms.

#include "server/session/call_executor.h"

namespace fieldlock {
namespace {

/// Returns the bindings that the lookups of `read` have found. `first` is the result of its target.
std::vector<ShardWatch> list_bindings(const ReadCall& read, const NameRead& first,
                                      const std::vector<NameRead>& further_lookups) {
  const auto get_inode = [](const NameRead& lookup) {
    return lookup.inode.status == Status::ok ? lookup.inode.value.attributes.inode : InodeId{};
  };
  std::vector<ShardWatch> names{{read.target.inode, read.target.name, get_inode(first)}};
  for (std::size_t index = 0; index < further_lookups.size(); ++index)
    names.push_back({names.back().inode, read.further_steps[index].name, get_inode(further_lookups[index])});
  return names;
}

}  // namespace

Task<> CallExecutor::run_waiting_read(CallPosition call, ReadCall read) {
  const TimePoint deadline = context_.scheduler.get_time() + std::chrono::milliseconds{read.wait_ms};
  while (true) {
    std::vector<ShardWatch> names;
    {
      ReadCall attempt = read;
      ReadRunner::Values values;
      co_await reads_.read_values(*call, call->call_id, attempt, values);
      std::vector<NameRead> further_lookups;
      co_await read_further_steps(*call, attempt, values.found.inode, further_lookups);
      NameRead& last = further_lookups.empty() ? values.found : further_lookups.back();
      const bool is_absent = last.inode.status == Status::not_found;
      // With a grant, a paused waiter would delay the creation of the name by one lease.
      if (is_absent) last.cached = nullptr;
      if (!is_absent || context_.scheduler.get_time() >= deadline)
        co_return send_read_result(call, attempt, values, further_lookups);
      names = list_bindings(read, values.found, further_lookups);
    }
    // The client then repeats the call after a backoff, and so polls.
    if (!calls_.try_begin_wait(*call)) co_return calls_.send_result(call, ReadResult{Status::retry});
    co_await watcher_.wait_for_change(std::move(names), deadline);
  }
}

}  // namespace fieldlock
