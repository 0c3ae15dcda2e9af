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
          // The removal of a non-directory's default ACL writes nothing.
          [](const SetAcl& set) {
            return set.kind == AclKind::access || !set.acl.empty() ? Groups::ownership : Groups::none;
          },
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

FencingToken get_token(const Call& lock) { return std::get<LockReply>(*lock.reply).token; }

/// Returns the scope that alone releases `lock`, or zero.
LockScope get_scope(const Call& lock) {
  return lock.is_resent ? LockScope{} : std::get<Lock>(*lock.request).scope;
}

/// Returns whether `call`, a lock or unlock with `subject`, may end the fence of its session's `lock` on
/// `inode`.
bool may_release(const Call& call, InodeId subject, const Call& lock, InodeId inode) {
  const Groups groups = std::get<Lock>(*lock.request).groups;
  if (const auto* unlock = std::get_if<Unlock>(call.request)) {
    if (unlock->scope != get_scope(lock)) return false;
    if (unlock->scope != LockScope{}) return true;
    const InodeId handle = std::get<LockReply>(*lock.reply).inode;
    const bool is_other_handle =
        unlock->location.path.empty() && handle != InodeId{} && unlock->location.base != handle;
    // However late it is resent, it concerns only the locks that the session had when it began.
    return call.start >= lock.start && has_any(unlock->groups, groups) && !is_other_handle;
  }
  return &call != &lock && get_scope(lock) == LockScope{} && call.end >= lock.start &&
         call.may_have_applied() && has_any(std::get<Lock>(*call.request).groups, groups) &&
         (subject == inode || subject == InodeId{});
}

/// Returns whether `call`, of another session than `lock`, needs that lock broken if both have one subject.
bool may_break(const Call& call, const Call& lock) {
  const auto& request = std::get<Lock>(*lock.request);
  // A valid call can wait, break the lock, and then fail for a reason that arose meanwhile.
  constexpr Time min_wait_ns = 100'000'000;
  const bool was_valid = call.may_have_applied() || call.status == Status::retry ||
                         call.status == Status::lock_lost || call.end - call.start >= min_wait_ns;
  const bool changes_links =
      std::holds_alternative<Unlink>(*call.request) || std::holds_alternative<Rmdir>(*call.request) ||
      std::holds_alternative<Rename>(*call.request) || std::holds_alternative<Link>(*call.request) ||
      std::holds_alternative<PublishFile>(*call.request);
  const bool changes_size = std::holds_alternative<SetTimes>(*call.request);
  return was_valid && (changes_links || (changes_size && has_any(request.groups, Groups::size)) ||
                       is_conflicting(call, request.groups, request.is_exclusive));
}

class FencingCheck {
 public:
  FencingCheck(const std::vector<Call>& calls, const std::vector<InodeId>& subjects, Report& report)
      : calls_(calls), subjects_(subjects), report_(report) {
    for (std::size_t index = 0; index < calls.size(); ++index) {
      const Call& call = calls[index];
      const bool is_lock = std::holds_alternative<Lock>(*call.request);
      if (is_lock || std::holds_alternative<Unlock>(*call.request))
        lock_calls_[call.session].emplace_back(&call, subjects[index]);
      if (is_lock && call.status == Status::ok && subjects[index] != InodeId{})
        locks_[subjects[index]].push_back(&call);
    }
    for (std::size_t index = 0; index < calls.size(); ++index) {
      const Call& call = calls[index];
      if (call.status == Status::ok && locks_.contains(subjects[index]))
        successes_[subjects[index]].push_back(&call);
    }
  }

  void run() {
    for (const auto& [inode, locks] : locks_) {
      check_tokens(locks);
      for (const Call* lock : locks) check_hold(*lock, inode, successes_[inode]);
    }
    for (const Call& call : calls_) {
      if (call.status == Status::lock_lost) check_loss(call);
    }
  }

 private:
  /// Returns whether a call that began before `end_time` can have ended `lock`, whose subject is `inode`.
  [[nodiscard]] bool may_be_lost(const Call& lock, InodeId inode, Time end_time) const {
    for (std::size_t index = 0; index < calls_.size() && calls_[index].start <= end_time; ++index) {
      const Call& call = calls_[index];
      const InodeId subject = subjects_[index];
      if (&call == &lock || (call.end < lock.start && call.status != Status::unknown)) continue;
      const bool is_own = call.session == lock.session;
      if (is_own && std::holds_alternative<Unlock>(*call.request)) return true;
      if (subject != inode && subject != InodeId{} && inode != InodeId{}) continue;
      if (is_own ? std::holds_alternative<Lock>(*call.request) : may_break(call, lock)) return true;
    }
    return false;
  }

  /// Requires a cause for the `lock_lost` of `write`. A lock counts until its release has succeeded.
  void check_loss(const Call& write) {
    ++report_.get_counts(Check::fencing).case_count;
    const auto& lock_calls = lock_calls_[write.session];
    for (const auto& [lock, inode] : lock_calls) {
      if (!std::holds_alternative<Lock>(*lock->request) || !lock->may_have_applied() ||
          lock->start > write.end)
        continue;
      const auto is_release = [&](const auto& entry) {
        const Call& call = *entry.first;
        const auto* unlock = std::get_if<Unlock>(call.request);
        return unlock != nullptr && call.status == Status::ok && call.start > lock->end &&
               call.end < write.start && unlock->scope != LockScope{} && unlock->scope == get_scope(*lock);
      };
      if (std::ranges::none_of(lock_calls, is_release) && may_be_lost(*lock, inode, write.end)) return;
    }
    report_.add_violation(Check::fencing, write.record_index,
                          describe_call(write) + " has no call that could have ended its lock");
  }

  void check_tokens(const CallList& locks) {
    CallList by_end = locks;
    std::ranges::sort(by_end, {}, &Call::end);
    auto earlier = by_end.begin();
    std::optional<FencingToken> greatest;
    for (const Call* lock : locks) {
      for (; earlier != by_end.end() && (*earlier)->end < lock->start; ++earlier) {
        greatest = std::max(greatest, std::optional{get_token(**earlier)});
      }
      if (!greatest) continue;
      ++report_.get_counts(Check::fencing).case_count;
      if (get_token(*lock) > *greatest) continue;
      report_.add_violation(Check::fencing, lock->record_index,
                            describe_call(*lock) + " returned a token that is not above an earlier one");
    }
  }

  /// Returns when the session may first have released or replaced `lock`.
  [[nodiscard]] Time find_release_time(const Call& lock, InodeId inode) const {
    for (const auto& [call, subject] : lock_calls_.at(lock.session)) {
      if (may_release(*call, subject, lock, inode)) return call->start;
    }
    return max_time;
  }

  void check_hold(const Call& lock, InodeId inode, const CallList& successes) {
    const auto& request = std::get<Lock>(*lock.request);
    const Time release_time = find_release_time(lock, inode);
    CallList others;
    for (auto position = find_first_after(successes, lock.end);
         position != successes.end() && (*position)->start < release_time; ++position) {
      const Call& call = **position;
      if (call.session != lock.session) {
        if (is_conflicting(call, request.groups, request.is_exclusive)) others.push_back(&call);
        continue;
      }
      const Groups fenced = get_written_groups(*call.request) & request.groups;
      if (fenced == Groups::none) continue;
      ++report_.get_counts(Check::fencing).case_count;
      for (const Call* other : others) {
        if (other->end >= call.start || !is_conflicting(*other, fenced, request.is_exclusive)) continue;
        report_.add_violation(Check::fencing, call.record_index,
                              describe_call(call) + " was not fenced, after " + describe_call(*other));
        return;
      }
    }
  }

  const std::vector<Call>& calls_;
  const std::vector<InodeId>& subjects_;
  Report& report_;
  /// Lock and unlock calls by session, with any result, and their subjects.
  std::map<std::uint64_t, std::vector<std::pair<const Call*, InodeId>>> lock_calls_;
  std::map<InodeId, CallList> locks_;
  std::map<InodeId, CallList> successes_;
};

}  // namespace

void check_fencing(const std::vector<Call>& calls, const std::vector<InodeId>& subjects, Report& report) {
  FencingCheck{calls, subjects, report}.run();
}

}  // namespace fieldlock::history
