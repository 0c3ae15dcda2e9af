#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "common/config/server_config.h"
#include "common/net/descriptor.h"
#include "server/storage/file_journal.h"
#include "server/storage/rocks_store.h"
#include "server/storage/spill_directory.h"

namespace fieldlock {

struct OpenedStorage {
  FileJournal::Opened journal;
  RocksStore::Opened store;
  bool is_rebuilding =
      false;  ///< The data was lost or moved away as damaged, and finish_rebuild has not followed.
  std::optional<std::set<ShardId>> lost_shards;  ///< Of a rebuilding server that has kept its other shards.
  std::unique_ptr<SpillDirectory> spill_directory;
  std::string stop_record;  ///< Empty if it is absent or damaged.
};

/// A server's `journal/` and `store/`, and the file `identity`, which is written once both exist. Each of the
/// two has its own `identity` too.
class DataDirectory {
 public:
  /// Creates `path` if it is absent, and locks it. Fails, changing nothing, if another process holds it or
  /// its identity differs from `config`.
  [[nodiscard]] static OrError<DataDirectory> lock_directory(const std::filesystem::path& path,
                                                             const ServerConfig& config);

  /// Replaces the failure tolerance of the configuration with that of the current membership.
  void set_failure_tolerance(std::uint32_t failure_tolerance) { has_replicas_ = failure_tolerance > 0; }

  /// Returns whether the data exists, and no release since 0.3.0 has opened it.
  [[nodiscard]] bool is_from_earlier_release() const;

  /// Repairs damaged data, or moves it to a `damaged-*` subdirectory, and opens storage with only the intact
  /// shards. It drops nothing if the cluster has no other copy. Absent data counts as lost, unless
  /// `is_first_start`.
  [[nodiscard]] OrError<OpenedStorage> open_storage(const CompletionPoster& poster,
                                                    bool is_first_start) const;

  /// Records that the server is up, so that its `damaged-*` subdirectories hold nothing that it still needs.
  [[nodiscard]] OrError<> finish_rebuild() const;
  /// Deletes the `damaged-*` subdirectories that finish_rebuild has marked.
  void delete_replaced_files() const;
  /// Deletes all `damaged-*` subdirectories if a rebuild is unfinished. Other servers must hold all shards.
  void delete_damaged_files_for_rebuild() const;

  /// Stores `record` for OpenedStorage::stop_record, unless it is empty.
  [[nodiscard]] OrError<> write_stop_record(std::string_view record) const;

 private:
  struct OpenFailure {
    OpenError error;
    std::string_view directory_name;  ///< Of the journal or the store, if only that has failed.
  };

  /// Of an attempt to remove damage. An error that is not damage is no outcome, and fails the start.
  struct RemedyOutcome {
    bool is_successful = true;
    std::string message;
  };

  [[nodiscard]] static OrError<RemedyOutcome> classify_remedy_error(const OpenError& error);

  DataDirectory(std::filesystem::path path, const ServerConfig& config);

  [[nodiscard]] OrError<> check_identity() const;
  [[nodiscard]] std::expected<OpenedStorage, OpenFailure> open_existing_files(const CompletionPoster& poster,
                                                                              bool is_first_start) const;
  [[nodiscard]] OrError<> write_missing_identity_files() const;
  /// Without `lost_shards`, all are lost.
  [[nodiscard]] OrError<> write_rebuilding_marker(
      const std::optional<std::set<ShardId>>& lost_shards = {}) const;
  [[nodiscard]] std::optional<std::set<ShardId>> read_lost_shards() const;
  [[nodiscard]] OrError<> add_lost_shards(std::set<ShardId> lost_shards) const;
  [[nodiscard]] OrError<std::filesystem::path> create_damaged_directory() const;
  /// Replaces the journal with an empty one, and keeps the store.
  [[nodiscard]] OrError<RemedyOutcome> replace_damaged_journal() const;
  /// Repairs the store in place.
  [[nodiscard]] OrError<RemedyOutcome> repair_damaged_store() const;
  /// Cleans up what a crash during replace_damaged_store has left in `salvage/`.
  void remove_salvage_directory() const;
  /// Replaces the store with a copy of its intact shards. Without replicas, all must be intact.
  [[nodiscard]] OrError<RemedyOutcome> replace_damaged_store() const;
  [[nodiscard]] OrError<std::filesystem::path> move_damaged_files() const;

  std::filesystem::path path_;
  std::string identity_;
  bool has_replicas_ = false;
  RocksStoreOptions store_options_;
  Descriptor lock_;
};

}  // namespace fieldlock
