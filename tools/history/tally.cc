#include "history/tally.h"

#include <fmt/format.h>

#include <bitset>

#include "common/base/overloaded.h"
#include "fieldlock/acl.h"

namespace fieldlock::history {
namespace {

std::string describe_value(const Value& value) {
  return std::visit(
      Overloaded{
          [](InodeId inode) {
            return inode == InodeId{} ? std::string{"absent"} : std::to_string(std::to_underlying(inode));
          },
          [](const Ownership& ownership) {
            return fmt::format("{}:{} {:o}", ownership.uid, ownership.gid, ownership.mode) +
                   (ownership.acls ? fmt::format(" with the ACL entries {:?} and the default ACL {:?}",
                                                 format_acl(ownership.acls->group_class_entries),
                                                 format_acl(ownership.acls->default_acl))
                                   : "");
          },
          [](const Links& links) { return fmt::format("{} links", links.size()); },
          [](std::uint64_t size) { return std::to_string(size); },
          [](const Mtime& mtime) { return mtime ? std::to_string(*mtime) : std::string{"any time"}; },
          [](const XattrValue& xattr) { return xattr ? fmt::format("{:?}", *xattr) : std::string{"absent"}; },
      },
      value);
}

std::string describe_observation(const Observation& observation) {
  constexpr std::array field_names{"name", "ownership", "links", "size", "mtime", "xattr"};
  const RegisterKey& key = observation.source->get_key();
  std::vector<std::string> values;
  observation.source->visit_candidates(observation.since, [&](const Version& version) {
    values.push_back(describe_value(version.value) + (version.is_consumed ? " (replaced)" : ""));
  });
  return fmt::format("{}{} of inode {}, which could be [{}]", field_names.at(std::to_underlying(key.field)),
                     key.name.empty() ? "" : fmt::format(" {:?}", key.name), std::to_underlying(key.inode),
                     fmt::join(values, ", "));
}

Check classify_violation(const Call& call, const Trace& failure) {
  if (call.is_cached) return Check::cache_hit;
  if (call.status == Status::unknown) return Check::unknown;
  if (call.is_resent) return Check::resend;
  if (call.status == Status::access_denied || call.status == Status::not_permitted) return Check::permission;
  const bool is_register_check = failure.last_check <= Check::path && !failure.observations.empty();
  if (is_register_check && failure.last_check != Check::path) {
    if (const auto& attribution = failure.observations.back().source->attribution) return attribution->check;
  }
  return failure.last_check;
}

void add_violation(const Call& call, const Trace& failure, Report& report) {
  std::string message = describe_call(call) + " has no explanation";
  if (!failure.detail.empty()) message += "; expected " + failure.detail;
  if (!failure.observations.empty()) {
    message += "; the last read was " + describe_observation(failure.observations.back());
  }
  report.add_violation(classify_violation(call, failure), call.record_index, std::move(message));
}

}  // namespace

void tally_call(const Call& call, const Evaluation& evaluation, Report& report) {
  if (!evaluation.is_complete) {
    ++report.get_counts(Check::path).undecided_count;
    return;
  }
  if (evaluation.explanations.empty()) return add_violation(call, evaluation.closest_failure, report);
  if (evaluation.explanations.size() > 1) ++report.ambiguous_call_count;
  const auto is_decided = [](const Trace& trace) { return !trace.undecided; };
  const auto decided = std::ranges::find_if(evaluation.explanations, is_decided);
  const Trace& trace = decided != evaluation.explanations.end() ? *decided : evaluation.explanations.front();
  if (trace.undecided) ++report.get_counts(*trace.undecided).undecided_count;
  std::bitset<check_count> cases;
  if (trace.counted) cases.set(std::to_underlying(*trace.counted));
  for (const Observation& observation : trace.observations) {
    if (observation.source->has_stale_version(observation.since)) {
      cases.set(std::to_underlying(call.is_cached ? Check::cache_hit : observation.check));
    }
    auto& attribution = observation.source->attribution;
    const bool is_foreign = trace.find_write(observation.source) == nullptr;
    if (attribution && is_foreign && !std::exchange(attribution->is_counted, true)) {
      cases.set(std::to_underlying(attribution->check));
    }
  }
  for (std::size_t index = 0; index < check_count; ++index)
    report.checks.at(index).case_count += cases[index] ? 1 : 0;
}

}  // namespace fieldlock::history
