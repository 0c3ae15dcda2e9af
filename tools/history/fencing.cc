#include "history/fencing.h"

#include <algorithm>
#include <map>

#include "common/base/overloaded.h"

namespace fieldlock::history {
namespace {

using CallList = std::vector<const Call*>;

Groups get_written_groups(const AnyRequest& request) {
  return std::visit(
      Overloaded{
          [](const Chmod& /*request*/) { return Groups::ownership; },
          [](const Chown& chown) { return chown.uid || chown.gid ? Groups::ownership : Groups::none; },
          [](const SetSize& /*request*/) { return Groups::size; },
          [](const SetXattr& /*request*/) { return Groups::xattr; },
          [](const RemoveXattr& /*request*/) { return Groups::xattr; },
          [](const auto& /*request*/) { return Groups::none; },
      },
      request);
}

bool is_conflicting(const Call& call, Groups groups, bool is_exclusive) {
  const auto* lock = std::get_if<Lock>(call.request);
  if (lock == nullptr) return has_any(get_written_groups(*call.request), groups);
  return has_any(lock->groups, groups) && (is_exclusive || lock->is_exclusive);
}

CallList::const_iterator find_first_after(const CallList& calls, Time time) {
  return std::ranges::upper_bound(calls, time, {}, &Call::start);
}

class FencingCheck {
 public:
  FencingCheck(const std::vector<Call>& calls, const std::vector<InodeId>& subjects, Report& report)
      : report_(report) {
    for (std::size_t index = 0; index < calls.size(); ++index) {
      const Call& call = calls[index];
      const bool is_lock = std::holds_alternative<Lock>(*call.request);
      if (is_lock || std::holds_alternative<Unlock>(*call.request))
        lock_calls_[call.session].push_back(&call);
      if (call.status != Status::ok || subjects[index] == InodeId{}) continue;
      if (is_lock) locks_[subjects[index]].push_back(&call);
    }
    for (std::size_t index = 0; index < calls.size(); ++index) {
      if (calls[index].status == Status::ok && locks_.contains(subjects[index])) {
        successes_[subjects[index]].push_back(&calls[index]);
      }
    }
  }

  void run() {
    for (const auto& [inode, locks] : locks_) {
      check_tokens(locks);
      for (const Call* lock : locks) check_hold(*lock, successes_.at(inode));
    }
  }

 private:
  void check_tokens(const CallList& locks) {
    CallList by_end = locks;
    std::ranges::sort(by_end, {}, &Call::end);
    auto earlier = by_end.begin();
    std::optional<FencingToken> greatest;
    for (const Call* lock : locks) {
      for (; earlier != by_end.end() && (*earlier)->end < lock->start; ++earlier) {
        greatest = std::max(greatest, std::optional{std::get<LockReply>(*(*earlier)->reply).token});
      }
      if (!greatest) continue;
      ++report_.get_counts(Check::fencing).case_count;
      if (std::get<LockReply>(*lock->reply).token > *greatest) continue;
      report_.add_violation(Check::fencing, lock->record_index,
                            describe_call(*lock) + " returned a token that is not above an earlier one");
    }
  }

  /// Returns when the session may next have released or replaced `lock`.
  [[nodiscard]] Time find_release_time(const Call& lock) const {
    const CallList& calls = lock_calls_.at(lock.session);
    auto position = std::ranges::lower_bound(calls, lock.start, {}, &Call::start);
    while (*position != &lock) ++position;
    if (position != calls.begin() && (*std::prev(position))->end > lock.start) return min_time;
    return ++position != calls.end() ? (*position)->start : max_time;
  }

  void check_hold(const Call& lock, const CallList& successes) {
    const auto& request = std::get<Lock>(*lock.request);
    const Time release_time = find_release_time(lock);
    CallList others;
    for (auto position = find_first_after(successes, lock.end);
         position != successes.end() && (*position)->start < release_time; ++position) {
      const Call& call = **position;
      if (call.session != lock.session) {
        if (is_conflicting(call, request.groups, request.is_exclusive)) others.push_back(&call);
        continue;
      }
      const Groups fenced = get_written_groups(*call.request) & request.groups;
      if (fenced == Groups::none || call.end > release_time) continue;
      ++report_.get_counts(Check::fencing).case_count;
      for (const Call* other : others) {
        if (other->end >= call.start || !is_conflicting(*other, fenced, request.is_exclusive)) continue;
        report_.add_violation(Check::fencing, call.record_index,
                              describe_call(call) + " was not fenced, after " + describe_call(*other));
        return;
      }
    }
  }

  Report& report_;
  std::map<std::uint64_t, CallList> lock_calls_;  ///< Lock and unlock calls by session, with any result.
  std::map<InodeId, CallList> locks_;
  std::map<InodeId, CallList> successes_;
};

}  // namespace

void check_fencing(const std::vector<Call>& calls, const std::vector<InodeId>& subjects, Report& report) {
  FencingCheck{calls, subjects, report}.run();
}

}  // namespace fieldlock::history
