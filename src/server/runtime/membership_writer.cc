#include "server/runtime/membership_writer.h"

#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "common/base/thread_placement.h"
#include "common/config/membership_file.h"
#include "server/runtime/log.h"
#include "server/storage/failure_handler.h"

namespace fieldlock {

OrError<StoredMap> reconcile_membership_files(StoredMap stored_map, const ServerConfig& config,
                                              bool has_earlier_data) {
  ClusterMap& map = stored_map.cluster_map;
  if (!has_earlier_data && lacks_cluster_id(stored_map.server_directory, config)) {
    log_warning(fmt::format("ignoring {}, because it names no cluster; the other servers have the membership",
                            get_membership_path(stored_map.server_directory).string()));
    map = config.cluster_map;
  }
  const auto copy = read_current_map(stored_map.data_directory, config);
  // A damaged copy is replaced, unless it is the only one.
  if (!copy && map.membership.version == 0) return std::unexpected(copy.error());
  if (copy && copy->membership.version > map.membership.version) map = *copy;
  if (auto checked = check_cluster_versions(map.get_versions()); !checked)
    return std::unexpected(checked.error());
  if (map.membership.version == 0) return stored_map;
  for (const std::filesystem::path& directory : {stored_map.server_directory, stored_map.data_directory}) {
    if (read_current_map(directory, config) == map && !lacks_cluster_id(directory, config)) continue;
    if (auto written = write_membership_file(directory, config, map.membership); !written)
      return std::unexpected(written.error());
  }
  return stored_map;
}

MembershipWriter::MembershipWriter(EventLoop& loop, ServerConfig config, const StoredMap& stored_map,
                                   FileJournal& journal)
    : loop_(loop),
      journal_(journal),
      directories_{stored_map.server_directory, stored_map.data_directory},
      config_(std::move(config)) {
  configure_journal(stored_map.cluster_map.get_membership());
}

void MembershipWriter::configure_journal(const Membership& membership) {
  journal_.set_sole_copy(membership.placement.failure_tolerance == 0 ||
                         membership.target.failure_tolerance == 0);
}

void MembershipWriter::write_membership(const Membership& membership, Action on_durable) {
  configure_journal(membership);
  log_info(fmt::format("learned membership version {}: {} servers, failure_tolerance {}{}",
                       membership.version, membership.target.servers.size(),
                       membership.target.failure_tolerance,
                       membership.phase == MembershipPhase::stable ? "" : ", in progress"));
  thread_ = std::jthread{[this, membership, on_durable = std::move(on_durable)]() mutable {
    place_thread(ThreadRole::worker);
    OrError<> written;
    retry_while_disk_is_full([&] {
      for (const std::filesystem::path& directory : directories_) {
        written = write_membership_file(directory, config_, membership);
        if (!written) break;
      }
      // Each attempt writes a new file, so one whose sync has failed can be repeated too.
      if (!written && (errno == ENOSPC || errno == EDQUOT))
        throw std::system_error{errno, std::generic_category(), "cannot write the membership file"};
    });
    if (written) written = check_cluster_versions(membership.versions.value);
    if (!written) {
      log_warning(written.error() + "; exiting");
      std::_Exit(EXIT_FAILURE);
    }
    loop_.post(std::move(on_durable));
  }};
}

}  // namespace fieldlock
