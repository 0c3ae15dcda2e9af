#include "server/maintenance/inspection/slow_operation_log.h"

#include <fmt/format.h>

#include "common/protocol/inspection_text.h"
#include "server/maintenance/inspection/cluster_queries.h"
#include "server/mesh/loop_calls.h"

namespace fieldlock {
namespace {

constexpr Duration check_interval = 100ms;
constexpr Duration broadcast_timeout = 200ms;
/// Each line queries all servers, so a larger cluster logs less often: each server answers as many
/// broadcasts.
constexpr Duration min_line_interval = 1s;
constexpr Duration line_interval_per_server = min_line_interval / 16;
constexpr int burst_line_count = 5;
constexpr std::size_t max_recent_count = 128;

WaitingCall locate_call(const InspectedLoop& loop, const CallTrace& trace) {
  const ShardId home = get_home_shard(trace.inode);
  if (trace.name_size == 0) return {trace.client, GrantKey::for_group(trace.inode, Groups::all), home};
  const std::uint64_t name_hash =
      trace.name_size > CallTrace::max_name_prefix_bytes
          ? trace.long_name_hash
          : hash_name(loop.context.cluster_map.name_hash_seed, trace.inode, trace.get_name_prefix());
  return {trace.client, GrantKey::for_name(trace.inode, name_hash),
          loop.router.find_shard({trace.inode, name_hash}).value_or(home)};
}

SlowOperation describe_call(const InspectedLoop& loop, const CallTrace& trace) {
  const Duration age = loop.context.scheduler.get_time() - trace.start_time;
  const std::vector<ClientDescription> clients = loop.sessions.describe_clients({trace.client});
  const bool is_truncated = trace.name_size > CallTrace::max_name_prefix_bytes;
  return {.server = std::to_underlying(loop.context.mesh.get_self().server),
          .start_time_ns = loop.context.scheduler.get_wall_time_ns() - age.count(),
          .age_ms = convert_to_ms(age),
          .operation = std::string{operation_names.at(trace.operation)},
          .path = fmt::format("{}{}", trace.get_name_prefix(), is_truncated ? "..." : ""),
          .uid = trace.uid,
          .client = clients.empty() ? ClientDescription{std::to_underlying(trace.client)} : clients.front()};
}

struct SlowCalls {
  std::uint64_t call_count = 0;
  std::vector<std::pair<SlowOperation, WaitingCall>> oldest_calls;  ///< As many as can be logged at once.
};

SlowCalls take_slow_calls(const InspectedLoop& loop, Duration threshold) {
  SlowCalls calls;
  const TimePoint start_time = loop.context.scheduler.get_time() - threshold;
  while (const CallTrace* trace = loop.sessions.get_monitor().take_call_begun_by(start_time)) {
    if (calls.call_count++ < burst_line_count)
      calls.oldest_calls.emplace_back(describe_call(loop, *trace), locate_call(loop, *trace));
  }
  return calls;
}

}  // namespace

SlowOperationLog::SlowOperationLog(ServerContext context, SlowOperationOptions options,
                                   const InspectedLoops& loops, BroadcastTable& broadcasts)
    : context_(context),
      options_(std::move(options)),
      loops_(loops),
      broadcasts_(broadcasts),
      slow_call_count_(context.counters.get("session.slow_calls")) {
  tasks_.spawn(check_calls());
}

Task<> SlowOperationLog::check_calls() {
  const auto check_loop = [this](std::size_t index) {
    return take_slow_calls(loops_[index], options_.threshold);
  };
  while (true) {
    co_await sleep_for(context_.scheduler, check_interval);
    for (SlowCalls& calls : co_await call_on_all_loops(context_, check_loop)) {
      slow_call_count_ += calls.call_count;
      omitted_count_ += calls.call_count;
      for (auto& [operation, call] : calls.oldest_calls) {
        if (!take_permit()) break;
        --omitted_count_;
        tasks_.spawn(report_operation(std::move(operation), call));
      }
    }
  }
}

bool SlowOperationLog::take_permit() {
  const TimePoint time = context_.scheduler.get_time();
  const Duration line_interval =
      std::max(min_line_interval, line_interval_per_server * context_.cluster_map.server_count);
  permit_time_ = std::max(permit_time_, time - ((burst_line_count - 1) * line_interval));
  if (permit_time_ > time) return false;
  permit_time_ += line_interval;
  return true;
}

Task<> SlowOperationLog::report_operation(SlowOperation operation, WaitingCall call) {
  PeerBroadcast broadcast{broadcasts_, broadcast_timeout};
  WaitDiagnosis diagnosis = co_await diagnose_wait(broadcast, call);
  operation.reason = diagnosis.reason;
  operation.detail = std::move(diagnosis.detail);
  const std::vector<std::string> paths =
      co_await query_paths(broadcast, {call.target.inode}, PathKind::inode);
  const bool needs_separator = !operation.path.empty() && paths.front() != "/";
  operation.path = paths.front() + (needs_separator ? "/" : "") + operation.path;
  std::string line = "slow operation: " + describe_slow_operation(operation);
  if (omitted_count_ > 0) line += fmt::format(" ({} more were not logged)", std::exchange(omitted_count_, 0));
  if (options_.write_line) options_.write_line(line);
  if (recent_.size() == max_recent_count) recent_.pop_front();
  recent_.push_back(std::move(operation));
}

}  // namespace fieldlock
