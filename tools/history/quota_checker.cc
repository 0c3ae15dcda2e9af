#include "history/quota_checker.h"

#include <fmt/format.h>

#include <limits>

namespace fieldlock::history {
namespace {

constexpr std::int64_t no_limit = std::numeric_limits<std::int64_t>::max();
constexpr std::size_t byte_index = 1;
constexpr std::array unit_names{"files", "bytes"};

constexpr std::size_t get_limit_index(std::size_t statistic) {
  return statistic == std::to_underlying(Statistic::byte_count) ? byte_index : 0;
}

}  // namespace

void QuotaChecker::add_change(const Call& call, InodeId directory) {
  has_uncertain_quota_ = has_uncertain_quota_ || directory == InodeId{};
  const auto* set = std::get_if<SetQuota>(call.request);
  const PerLimit<std::optional<std::uint64_t>> limits{set != nullptr ? set->file_limit : no_quota_limit,
                                                      set != nullptr ? set->byte_limit : no_quota_limit};
  const Time end = call.status == Status::ok ? call.end : max_time;
  QuotaModel& quota = quotas_[directory];
  quota.enforcement_time = set != nullptr ? std::min(quota.enforcement_time, end) : max_time;
  for (std::size_t index = 0; index < limits.size(); ++index) {
    std::vector<LimitChange>& changes = quota.changes.at(index);
    if (changes.empty()) changes.push_back({.limit = quota.ceilings.at(index) = no_limit});
    if (const std::optional<std::uint64_t> limit = limits.at(index))
      changes.push_back(
          {call.start, end, static_cast<std::int64_t>(std::min<std::uint64_t>(*limit, no_limit))});
  }
}

void QuotaChecker::add_replacements(const Call& call, const std::vector<Trace>& explanations) {
  for (const Trace& trace : explanations) {
    for (const Delta& delta : trace.deltas) {
      const Range excess = subtract_ends(delta.partial_range, delta.range.unite({}));
      if (excess == Range{}) continue;
      std::int64_t& byte_count = replaced_byte_counts_[delta.counter][&call];
      byte_count = std::max({byte_count, -excess.low, excess.high});
    }
  }
}

std::int64_t QuotaChecker::get_byte_margin(const Subtree& subtree, Time since) {
  std::int64_t margin = 0;
  for (const InodeId inode : subtree.directories) {
    for (const auto& [call, byte_count] :
         replaced_byte_counts_[&model_.get_directory(inode).get_bounds(Statistic::byte_count)]) {
      if (call->status == Status::unknown || call->end >= since) margin += byte_count;
    }
  }
  return margin;
}

Range QuotaChecker::get_limits(const std::vector<LimitChange>& changes, Time since) {
  Time latest_start = min_time;
  for (const LimitChange& change : changes) {
    if (change.end < since) latest_start = std::max(latest_start, change.start);
  }
  Range limits{no_limit, 0};
  for (const LimitChange& change : changes) {
    if (change.end >= latest_start) limits = limits.unite({change.limit, change.limit});
  }
  return limits;
}

bool QuotaChecker::may_reach(InodeId directory, InodeId goal, InodeId excluded, Time since) {
  std::vector<InodeId> reached{directory};
  for (std::size_t index = 0; index < reached.size(); ++index) {
    if (reached[index] == excluded) continue;
    if (reached[index] == goal) return true;
    model_.get_register({reached[index], Field::links}).visit_candidates(since, [&](const Version& version) {
      const Links& links = std::get<Links>(version.value);
      if (!links.empty() && std::ranges::count(reached, links.front().directory) == 0)
        reached.push_back(links.front().directory);
    });
  }
  return false;
}

QuotaChecker::Subtree QuotaChecker::sum_subtree(InodeId top, Time since) {
  Subtree subtree;
  for (const InodeId inode : directories_) {
    if (!may_reach(inode, top, {}, since)) continue;
    subtree.directories.push_back(inode);
    const bool is_certain = !may_reach(inode, root_inode, top, since);
    const DirectoryModel& directory = model_.get_directory(inode);
    subtree.has_untracked_bytes = subtree.has_untracked_bytes || directory.has_untracked_bytes;
    for (std::size_t statistic = 0; statistic < statistic_count; ++statistic) {
      const Range bounds = directory.statistics.at(statistic).get_bounds(since);
      Range& sum = subtree.usage.at(get_limit_index(statistic));
      sum = sum + (is_certain ? bounds : bounds.unite({}));
    }
  }
  return subtree;
}

void QuotaChecker::check_limits(const Call& call) {
  CheckCounts& counts = report_.get_counts(Check::quota);
  if (has_uncertain_quota_) {
    ++counts.undecided_count;
    return;
  }
  const Time since = call.end + 1;
  for (auto& [top, quota] : quotas_) {
    const Subtree subtree = sum_subtree(top, since);
    const bool has_bounded_bytes = !subtree.has_untracked_bytes && first_link_time_ > quota.enforcement_time;
    for (std::size_t index = 0; index < quota.changes.size(); ++index) {
      const Range usage = subtree.usage.at(index);
      std::int64_t& ceiling = quota.ceilings.at(index);
      if (index == byte_index && !has_bounded_bytes) ceiling = no_limit;
      ceiling = std::max(get_limits(quota.changes.at(index), since).high, std::min(ceiling, usage.high));
      if (usage.high >= ceiling) ++counts.case_count;
      if (usage.low <= ceiling) continue;
      report_.add_violation(
          Check::quota, call.record_index,
          fmt::format("after {}, the quota of inode {} has at least {} {}, above {}", describe_call(call),
                      std::to_underlying(top), usage.low, unit_names.at(index), ceiling));
      ceiling = usage.low;
    }
  }
}

bool QuotaChecker::may_exceed_limit(InodeId top, const Call& call, const Evaluation& successes) {
  Subtree subtree = sum_subtree(top, call.start);
  subtree.usage[byte_index].high += get_byte_margin(subtree, call.start);
  const QuotaModel& quota = quotas_.at(top);
  // The bytes of a replaced file are not offset against those that the call brings in.
  const bool may_replace = std::holds_alternative<Rename>(*call.request) ||
                           std::holds_alternative<Link>(*call.request) ||
                           std::holds_alternative<PublishFile>(*call.request);
  for (const Trace& trace : successes.explanations) {
    PerLimit<std::int64_t> growth{};
    for (const InodeId inode : subtree.directories) {
      for (std::size_t statistic = 0; statistic < statistic_count; ++statistic) {
        const auto delta = std::ranges::find(
            trace.deltas, &model_.get_directory(inode).statistics.at(statistic), &Delta::counter);
        if (delta != trace.deltas.end()) growth.at(get_limit_index(statistic)) += delta->range.high;
      }
    }
    const bool has_unknown_bytes = subtree.has_untracked_bytes || (may_replace && growth[0] == 0);
    for (std::size_t index = 0; index < growth.size(); ++index) {
      const std::int64_t limit = get_limits(quota.changes.at(index), call.start).low;
      if (index == byte_index && has_unknown_bytes && limit != no_limit) return true;
      if (growth.at(index) > 0 && subtree.usage.at(index).high + growth.at(index) > limit) return true;
    }
  }
  return false;
}

void QuotaChecker::check_refusal(const Call& call, const Evaluation& successes) {
  CheckCounts& counts = report_.get_counts(Check::quota);
  if (has_uncertain_quota_ || !successes.is_complete) {
    ++counts.undecided_count;
    return;
  }
  ++counts.case_count;
  if (std::ranges::none_of(quotas_,
                           [&](const auto& quota) { return may_exceed_limit(quota.first, call, successes); }))
    report_.add_violation(Check::quota, call.record_index,
                          describe_call(call) + " would have exceeded no limit");
}

void QuotaChecker::check_reply(const Call& call, const QuotaReply& reply) {
  for (const Quota& quota : reply.quotas) {
    const std::optional<InodeId> top = model_.find_inode(quota.directory);
    if (quota.is_counting || !top || !quotas_.contains(*top) ||
        quotas_.at(*top).enforcement_time >= call.start)
      continue;
    const Subtree subtree = sum_subtree(*top, call.start);
    const std::int64_t margin = get_byte_margin(subtree, call.start);
    const Range files = subtree.usage[0];
    const Range bytes = subtree.usage[byte_index] + Range{-margin, margin};
    ++report_.get_counts(Check::quota).case_count;
    if (files.contains(quota.file_count) && (subtree.has_untracked_bytes || bytes.contains(quota.byte_count)))
      continue;
    report_.add_violation(
        Check::quota, call.record_index,
        fmt::format("{} reports {} files and {} bytes; expected {} to {}, and {} to {}", describe_call(call),
                    quota.file_count, quota.byte_count, files.low, files.high, bytes.low, bytes.high));
  }
}

}  // namespace fieldlock::history
