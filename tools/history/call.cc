#include "history/call.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>

namespace fieldlock::history {
namespace {

void set_result(Call& call, const HistoryRecord& record, std::size_t record_index) {
  call.record_index = record_index;
  call.end = std::max(record.start_ns, record.end_ns);
  call.status = record.result ? Status::ok : record.result.error().status;
  call.reply = record.result ? &*record.result : nullptr;
  call.is_cached = is_cached_result(record.result);
}

bool has_same_result(const Call& left, const Call& right) {
  if (left.status != right.status) return false;
  if (left.reply == nullptr) return true;
  if (left.reply->index() != right.reply->index()) return false;
  if (const auto* lock = std::get_if<LockReply>(left.reply))
    return lock->token == std::get<LockReply>(*right.reply).token;
  const auto* created = std::get_if<InodeReply>(left.reply);
  return created == nullptr || created->inode == std::get<InodeReply>(*right.reply).inode;
}

void merge_resend(Call& call, const HistoryRecord& record, std::size_t record_index, Report& report) {
  Call resent = call;
  resent.is_resent = true;
  set_result(resent, record, record_index);
  if (call.status == Status::unknown) {
    call = resent;
  } else if (resent.status != Status::unknown) {
    ++report.get_counts(Check::resend).case_count;
    if (has_same_result(call, resent)) return;
    report.add_violation(Check::resend, record_index,
                         describe_call(resent) + " differs from the first result of that request");
  }
}

std::string describe_location(const Location& location) {
  if (location.base == InodeId{}) return fmt::format("{:?}", location.path);
  return fmt::format("{}:{:?}", std::to_underlying(location.base), location.path);
}

}  // namespace

bool Call::is_mutation() const {
  return !is_read_request(*request) && !std::holds_alternative<Lock>(*request) &&
         !std::holds_alternative<Unlock>(*request);
}

std::vector<Call> collect_calls(std::span<const HistoryRecord> records, Report& report) {
  std::vector<std::size_t> order(records.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t index) { return std::pair{records[index].start_ns, index}; });
  std::vector<Call> calls;
  calls.reserve(records.size());
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::size_t> first_sends;
  for (const std::size_t index : order) {
    const HistoryRecord& record = records[index];
    if (record.resend_id != 0) {
      const auto [first, is_new] = first_sends.try_emplace({record.session, record.resend_id}, calls.size());
      if (!is_new) {
        merge_resend(calls[first->second], record, index, report);
        continue;
      }
    }
    calls.push_back({.session = record.session,
                     .request = &record.request,
                     .credentials = &record.credentials,
                     .start = record.start_ns});
    set_result(calls.back(), record, index);
  }
  return calls;
}

std::string describe_call(const Call& call) {
  const auto describe_locations = [](const auto& request) {
    std::string text = describe_location(request.location);
    if constexpr (requires { request.new_location; }) text += " " + describe_location(request.new_location);
    return text;
  };
  return fmt::format("{} {} = {} (session {}, uid {}, {} to {} ns)", get_operation_name(*call.request),
                     std::visit(describe_locations, *call.request), get_status_name(call.status),
                     call.session, call.credentials->uid, call.start, call.end);
}

}  // namespace fieldlock::history
