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
  bool is_rebuilding =
      false;  ///< The data was lost or moved away as damaged, and finish_rebuild has not followed.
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

  /// Moves damaged data to a `damaged-*` subdirectory and opens empty storage, unless the cluster has no
  /// other copy. Absent data counts as lost, unless `is_first_start`.
  [[nodiscard]] OrError<OpenedStorage> open_storage(const CompletionPoster& poster,
                                                    bool is_first_start) const;

  /// Records that the server is up, so that its `damaged-*` subdirectories hold nothing that it still needs.
  [[nodiscard]] OrError<> finish_rebuild() const;
  /// Deletes the `damaged-*` subdirectories that finish_rebuild has marked.
  void delete_replaced_files() const;

 private:
  DataDirectory(std::filesystem::path path, const ServerConfig& config);

  [[nodiscard]] OrError<> check_identity() const;
  [[nodiscard]] std::expected<OpenedStorage, OpenError> open_existing_files(const CompletionPoster& poster,
                                                                            bool is_first_start) const;
  [[nodiscard]] OrError<> write_missing_identity_files() const;
  [[nodiscard]] OrError<> write_rebuilding_marker() const;
  [[nodiscard]] OrError<std::filesystem::path> move_damaged_files() const;

  std::filesystem::path path_;
  std::string identity_;
  bool has_replicas_ = false;
  RocksStoreOptions store_options_;
  Descriptor lock_;
};

}  // namespace fieldlock
