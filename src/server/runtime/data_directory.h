#pragma once

#include <filesystem>
#include <string>

#include "common/config/server_config.h"
#include "common/net/descriptor.h"
#include "server/storage/file_journal.h"
#include "server/storage/rocks_store.h"

namespace fieldlock {

struct OpenedStorage {
  FileJournal::Opened journal;
  RocksStore::Opened store;
  bool is_rebuilding = false;  ///< Damaged data was moved away, and finish_rebuild has not followed.
};

/// A server's `journal/` and `store/`, and the file `identity`, which is written once both exist.
class DataDirectory {
 public:
  /// Creates `path` if it is absent, and locks it. Fails, changing nothing, if another process holds it or
  /// its identity differs from `config`.
  [[nodiscard]] static OrError<DataDirectory> lock_directory(const std::filesystem::path& path,
                                                             const ServerConfig& config);

  /// Replaces the failure tolerance of the configuration with that of the current membership.
  void set_failure_tolerance(std::uint32_t failure_tolerance) { has_replicas_ = failure_tolerance > 0; }

  /// Moves damaged data to a `damaged-*` subdirectory and opens empty storage, unless the cluster has no
  /// other copy.
  [[nodiscard]] OrError<OpenedStorage> open_storage(const CompletionPoster& poster) const;

  /// Records that the server is up, so that its `damaged-*` subdirectories hold nothing that it still needs.
  [[nodiscard]] OrError<> finish_rebuild() const;
  /// Deletes the `damaged-*` subdirectories that finish_rebuild has marked.
  void delete_replaced_files() const;

 private:
  DataDirectory(std::filesystem::path path, const ServerConfig& config);

  [[nodiscard]] OrError<> check_identity() const;
  [[nodiscard]] std::expected<OpenedStorage, OpenError> open_existing_files(
      const CompletionPoster& poster) const;
  [[nodiscard]] OrError<std::filesystem::path> move_damaged_files() const;

  std::filesystem::path path_;
  std::string identity_;
  bool has_replicas_ = false;
  RocksStoreOptions store_options_;
  Descriptor lock_;
};

}  // namespace fieldlock
