#include "server/session/call_monitor.h"

#include "common/base/overloaded.h"

namespace fieldlock {
namespace {

consteval OperationIndex find_operation(std::string_view name) {
  return static_cast<OperationIndex>(std::ranges::find(operation_names, name) - operation_names.begin());
}
static_assert(find_operation("stat") == std::variant_size_v<Operation>, "each Operation needs a name");

/// Returns nothing for a redirection, after which the client sends the operation again.
std::optional<Status> get_result_status(const MutationResult& result) {
  if (result.outcome == MutationOutcome::redirected) return std::nullopt;
  if (result.outcome == MutationOutcome::decided) return result.status;
  return result.outcome == MutationOutcome::refused ? Status::retry : Status::unknown;
}

template <class Body>
std::optional<Status> get_result_status(const Body& result) {
  if constexpr (requires { Status{result.status}; }) return result.status;
  return Status::ok;
}

}  // namespace

void CallMonitor::begin_call(CallTrace& trace, ClientId client, const CallBody& body) {
  const auto describe = [&](OperationIndex operation, std::uint32_t uid, const Target& target) {
    trace.start_time = context_.scheduler.get_time();
    trace.client = client;
    trace.operation = operation;
    trace.uid = uid;
    set_target(trace, target);
    traces_.push_back(trace);
  };
  std::visit(
      Overloaded{
          [&](const Mutation& call) {
            describe(static_cast<OperationIndex>(call.operation.index()), call.credentials.uid, call.target);
          },
          [&](const ReadCall& call) {
            // A wait is no slow operation, and has no meaningful latency.
            if (call.wait_ms == 0) describe(find_operation("stat"), call.get_accounted_uid(), call.target);
          },
          [&](const ListCall& call) {
            describe(find_operation("list"), call.credentials.uid, {call.directory});
          },
          [&](const TotalsCall& call) { describe(find_operation("totals"), unknown_uid, {call.directory}); },
          [&](const LocateCall& call) { describe(find_operation("locate"), unknown_uid, {call.inode}); },
          [](const auto& /*call*/) {},
      },
      body);
}

void CallMonitor::record_job(CallTrace& trace, std::uint8_t job_number, const std::string& name) {
  trace.job_number = job_number;
  if (windows_.empty() || name.empty()) return;
  trace.job_hash = static_cast<std::uint32_t>(std::hash<std::string>{}(name)) | 1U;
  for (ActivityWindow& window : windows_) {
    if (window.job_names.size() < decltype(window.jobs)::max_key_count)
      window.job_names.try_emplace(trace.job_hash, name);
  }
}

void CallMonitor::set_target(CallTrace& trace, const Target& target) const {
  trace.inode = target.inode;
  trace.name_size = static_cast<std::uint8_t>(target.name.size());
  target.name.copy(trace.name_prefix.data(), trace.name_prefix.size());
  if (target.name.size() > trace.name_prefix.size())
    trace.long_name_hash = hash_name(context_.cluster_map.name_hash_seed, target.inode, target.name);
}

void CallMonitor::end_call(CallTrace& trace, const ResultBody& result) {
  trace.hook.unlink();
  if (const auto status = std::visit([](const auto& body) { return get_result_status(body); }, result))
    end_call(trace, *status);
}

void CallMonitor::end_call(CallTrace& trace, Status status) {
  if (trace.client == ClientId{}) return;
  trace.hook.unlink();
  const Duration latency = context_.scheduler.get_time() - trace.start_time;
  OperationMetrics& metrics = metrics_[trace.operation];
  metrics.latency.record(latency);
  ++metrics.status_counts[std::to_underlying(status)];
  for (ActivityWindow& window : windows_) {
    const auto latency_us = static_cast<std::uint64_t>(latency / 1us);
    const CallTotals totals{1, status == Status::ok ? 0U : 1U, latency_us, latency_us};
    add_totals(window.operations[trace.operation], totals);
    if (trace.uid != unknown_uid) window.users.add(trace.uid, totals);
    window.clients.add(trace.client, totals);
    window.targets.add(trace.inode, totals);
    if (window.job_names.contains(trace.job_hash)) window.jobs.add(trace.job_hash, totals);
  }
}

const CallTrace* CallMonitor::take_call_begun_by(TimePoint time) {
  if (traces_.empty() || traces_.front().start_time > time) return nullptr;
  const CallTrace* trace = &traces_.front();
  traces_.pop_front();
  return trace;
}

}  // namespace fieldlock
