#include "server/maintenance/inspection/slow_operation_log.h"

#include <fmt/format.h>

#include "common/protocol/inspection_text.h"
#include "server/maintenance/inspection/cluster_queries.h"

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

}  // namespace

SlowOperationLog::SlowOperationLog(ServerContext context, SlowOperationOptions options,
                                   SessionInspector& sessions, Router& router, BroadcastTable& broadcasts)
    : context_(context),
      options_(std::move(options)),
      sessions_(sessions),
      router_(router),
      broadcasts_(broadcasts),
      slow_call_count_(context.counters.get("session.slow_calls")) {
  check_calls();
}

void SlowOperationLog::check_calls() {
  timer_ = {context_.scheduler, check_interval, [this] { check_calls(); }};
  const TimePoint start_time = context_.scheduler.get_time() - options_.threshold;
  while (const CallTrace* trace = sessions_.get_monitor().take_call_begun_by(start_time)) {
    ++slow_call_count_;
    if (take_permit()) {
      tasks_.spawn(report_operation(describe_call(*trace), locate_call(*trace)));
    } else {
      ++omitted_count_;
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

WaitingCall SlowOperationLog::locate_call(const CallTrace& trace) {
  const ShardId home = get_home_shard(trace.inode);
  if (trace.name_size == 0) return {trace.client, GrantKey::for_group(trace.inode, Groups::all), home};
  const std::uint64_t name_hash =
      trace.name_size > CallTrace::max_name_prefix_bytes
          ? trace.long_name_hash
          : hash_name(context_.cluster_map.name_hash_seed, trace.inode, trace.get_name_prefix());
  return {trace.client, GrantKey::for_name(trace.inode, name_hash),
          router_.find_shard({trace.inode, name_hash}).value_or(home)};
}

SlowOperation SlowOperationLog::describe_call(const CallTrace& trace) const {
  const Duration age = context_.scheduler.get_time() - trace.start_time;
  const std::vector<ClientDescription> clients = sessions_.describe_clients({trace.client});
  const bool is_truncated = trace.name_size > CallTrace::max_name_prefix_bytes;
  return {.server = std::to_underlying(context_.mesh.get_self().server),
          .start_time_ns = context_.scheduler.get_wall_time_ns() - age.count(),
          .age_ms = convert_to_ms(age),
          .operation = std::string{operation_names.at(trace.operation)},
          .path = fmt::format("{}{}", trace.get_name_prefix(), is_truncated ? "..." : ""),
          .uid = trace.uid,
          .client = clients.empty() ? ClientDescription{std::to_underlying(trace.client)} : clients.front()};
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
