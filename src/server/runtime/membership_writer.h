#pragma once

#include <filesystem>
#include <thread>
#include <vector>

#include "common/config/server_config.h"
#include "common/net/event_loop.h"
#include "server/replication/membership_store.h"
#include "server/storage/file_journal.h"

namespace fieldlock {

/// The cluster map with the latest membership, and the directories whose membership files hold that.
struct StoredMap {
  ClusterMap cluster_map;
  std::filesystem::path server_directory;
  std::filesystem::path data_directory;
};

/// Returns `stored_map`, which has the membership of its server directory, with the newer of its two
/// memberships. Replaces the other file. A file without a cluster id counts only if `has_earlier_data`, as in
/// DataDirectory::is_from_earlier_release.
[[nodiscard]] OrError<StoredMap> reconcile_membership_files(StoredMap stored_map, const ServerConfig& config,
                                                            bool has_earlier_data);

/// Writes the membership files on a thread of its own, so that a slow sync delays no heartbeat.
class MembershipWriter final : public MembershipStore {
 public:
  /// It also tells `journal` whether the membership leaves it the only copy of any entry.
  MembershipWriter(EventLoop& loop, ServerConfig config, const StoredMap& stored_map, FileJournal& journal);

  void write_membership(const Membership& membership, Action on_durable) override;

 private:
  void configure_journal(const Membership& membership);

  EventLoop& loop_;
  FileJournal& journal_;
  std::vector<std::filesystem::path> directories_;
  ServerConfig config_;
  std::jthread thread_;
};

}  // namespace fieldlock
