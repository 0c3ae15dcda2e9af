#include "cli/cluster/version_finalization.h"

#include <algorithm>
#include <thread>

#include "cli/cluster/membership_query.h"

namespace fieldlock {
namespace {

constexpr Duration poll_interval = 100ms;
constexpr Duration finalization_timeout = 60s;

OrError<> check_all_answer(const MembershipReplies& replies) {
  for (const auto& [server, membership] : replies.answers) {
    if (!membership && !replies.newest.has_left(server))
      return make_failure("server {} does not answer; start or remove it", std::to_underlying(server));
  }
  return {};
}

OrError<std::uint32_t> find_common_version(const MembershipReplies& replies) {
  const auto [oldest, newest] = std::ranges::minmax_element(replies.protocol_versions, {},
                                                            [](const auto& item) { return item.second; });
  if (oldest->second == newest->second) return oldest->second;
  return make_failure("server {} has protocol version {}, and server {} has {}; upgrade all servers first",
                      std::to_underlying(oldest->first), oldest->second, std::to_underlying(newest->first),
                      newest->second);
}

/// A server reports a membership only after it has stored it.
bool have_all_stored(const MembershipReplies& replies) {
  return std::ranges::all_of(replies.answers, [&](const auto& item) {
    return replies.newest.has_left(item.first) ||
           (item.second && item.second->versions == replies.newest.versions);
  });
}

}  // namespace

OrError<ClusterVersions> finalize_version(const std::filesystem::path& directory,
                                          std::optional<std::uint32_t> min_client_version) {
  const TimePoint start_time = BootClock::now();
  bool has_started = false;
  for (CallBody call = StatusCall{};; std::this_thread::sleep_for(poll_interval)) {
    const auto replies = refresh_membership(directory, std::exchange(call, StatusCall{}),
                                            BootClock::now() + first_contact_timeout);
    if (!replies) return std::unexpected(replies.error());
    const OrError<> answered = check_all_answer(*replies);
    if (BootClock::now() - start_time > (has_started ? finalization_timeout : first_contact_timeout)) {
      return make_failure("the version is not finalized: {}, and repeat the command",
                          answered ? "restore the quorum" : answered.error());
    }
    if (!answered) continue;
    has_started = true;
    const auto version = find_common_version(*replies);
    if (!version) return std::unexpected(version.error());
    if (min_client_version > *version)
      return make_failure("--min-client-version is {}; it must be at most {}", *min_client_version, *version);
    if (!have_all_stored(*replies)) continue;

    const ClusterVersions current = replies->newest.versions.value;
    ClusterVersions next = current;
    next.server_version = *version;
    if (next == current) {
      next.active_version = *version;
      next.min_client_version = std::max(current.min_client_version, min_client_version.value_or(0));
    }
    if (next == current) return current;
    call = ChangeMembershipCall{{.base_version = replies->newest.version, .versions = next}};
  }
}

}  // namespace fieldlock
