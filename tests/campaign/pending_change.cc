#include "campaign/pending_change.h"

#include "cli/cluster/membership_query.h"

namespace fieldlock::campaign {

PendingChange::PendingChange(std::filesystem::path cluster_directory, Membership base,
                             MembershipChange change)
    : cluster_directory_(std::move(cluster_directory)),
      membership_(std::move(base)),
      thread_([this, change = std::move(change)](const std::stop_token& stop_token) {
        for (; !stop_token.stop_requested(); std::this_thread::sleep_for(100ms)) poll_servers(change);
      }) {}

Membership PendingChange::get_membership() const {
  const std::lock_guard lock{mutex_};
  return membership_;
}

std::string PendingChange::format_progress() const {
  const std::lock_guard lock{mutex_};
  return fmt::format("version {}, phase {}, last survey error: {}", membership_.version,
                     std::to_underlying(membership_.phase), last_error_);
}

void PendingChange::poll_servers(const MembershipChange& change) {
  // A change applies only to its base_version, so resending it after any failure is idempotent.
  const bool is_committed = get_membership().version > change.base_version;
  const auto replies = refresh_membership(
      cluster_directory_, is_committed ? CallBody{StatusCall{}} : CallBody{ChangeMembershipCall{change}});
  const std::lock_guard lock{mutex_};
  if (replies) {
    membership_ = replies->newest;
  } else {
    last_error_ = replies.error();
  }
}

}  // namespace fieldlock::campaign
