#pragma once

#include <absl/functional/function_ref.h>
#include <rocksdb/db.h>

#include <atomic>
#include <filesystem>
#include <memory>
#include <optional>
#include <shared_mutex>
#include <string>
#include <string_view>
#include <vector>

#include "server/storage/sequence_mark.h"
#include "server/storage/store.h"

namespace fieldlock {

/// Opening reads few blocks, so without this file a server would restart into the same corrupt block forever.
inline constexpr std::string_view damage_marker_name = "DAMAGED";

/// Moves the tables into `database`, and aborts unless they get a new sequence number. That needs a snapshot.
/// Without one, universal compaction before RocksDB 9.0 can give a table an old sequence number, and reads
/// then return the values that it has replaced.
[[nodiscard]] rocksdb::Status ingest_newest_files(rocksdb::DB& database,
                                                  const std::vector<std::string>& paths);

/// A RocksDB database that changes only by ingesting table files, so it uses no memtable and no WAL. Methods
/// are thread-safe, and except for try_get they block and throw.
class RocksDatabase {
 public:
  /// Returns false to end the scan.
  using PairVisitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

  /// With `salvage`, the database is read-only, opens in spite of recorded damage, and only throws for
  /// damage.
  enum class Mode : std::uint8_t { normal, salvage };

  RocksDatabase(const std::filesystem::path& directory, rocksdb::Options options, Mode mode = Mode::normal);

  [[nodiscard]] Store::Lookup try_get(std::string_view key, std::string& value) const;
  [[nodiscard]] std::optional<std::string> get(std::string_view key,
                                               const rocksdb::ReadOptions& options = {}) const;
  /// Visits the pairs with begin <= key < end.
  void scan(std::string_view begin, std::string_view end, PairVisitor visit,
            rocksdb::ReadOptions options = {}) const;
  /// Like scan, but stops after `options.max_skippable_internal_keys` consecutive deleted keys. It then
  /// returns a key below which it has visited all pairs.
  [[nodiscard]] std::optional<std::string> scan_until_gap(std::string_view begin, std::string_view end,
                                                          PairVisitor visit,
                                                          rocksdb::ReadOptions options) const;
  /// Counts the pairs with begin <= key < end by another method than scan, and reports corruption unless
  /// there are `expected_count`. `options` must have the snapshot that the scan read.
  void verify_pair_count(std::string_view begin, std::string_view end, std::uint64_t expected_count,
                         rocksdb::ReadOptions options) const;
  /// Returns about how many bytes of table files hold the keys with begin <= key < end.
  [[nodiscard]] std::uint64_t estimate_stored_bytes(std::string_view begin, std::string_view end) const;
  [[nodiscard]] std::shared_ptr<const rocksdb::Snapshot> take_snapshot() const;

  /// Returns a new path for a table file. The next open deletes the file unless it was ingested.
  [[nodiscard]] std::string make_staging_path();
  /// Moves the files into the database, atomically and durably.
  void ingest_files(const std::vector<std::string>& paths);
  /// The same, if `condition` holds while no other ingestion runs. Returns whether it did.
  [[nodiscard]] bool ingest_files_if(const std::vector<std::string>& paths,
                                     absl::FunctionRef<bool()> condition);
  /// Returns a number that every ingestion raises.
  [[nodiscard]] std::uint64_t get_sequence() const { return database_->GetLatestSequenceNumber(); }
  /// Returns the sequence number up to which a compaction can drop the values that were overwritten or
  /// erased.
  [[nodiscard]] std::uint64_t get_oldest_visible_sequence() const;
  /// Returns the tables outside level 0 that have only keys with begin <= key < end.
  [[nodiscard]] std::vector<rocksdb::LiveFileMetaData> list_tables_within(std::string_view begin,
                                                                          std::string_view end) const;
  /// Deletes those of these tables that no compaction is reading, with their tombstones, and also from
  /// snapshots.
  void delete_tables_within(std::string_view begin, std::string_view end);
  /// Returns the size of the current tables, which excludes obsolete ones and the output of running
  /// compactions.
  [[nodiscard]] std::uint64_t get_live_bytes() const;
  struct KeyCounts {
    std::uint64_t entry_count = 0;  ///< With tombstones and overwritten values.
    std::uint64_t tombstone_count = 0;
  };
  [[nodiscard]] KeyCounts count_keys() const;

  /// Returns when level 0 has room for another checkpoint, or automatic compaction is disabled.
  void wait_for_compaction() const;
  /// Drops every overwritten or erased value. Returns false, and changes nothing, if the disk has no room for
  /// the result.
  [[nodiscard]] bool compact_all_tables();
  /// Merges the newest tables of level 0 into one, if they are many and total at most `max_byte_count`.
  void merge_small_tables(std::uint64_t max_byte_count);
  void set_automatic_compaction(bool is_enabled);
  /// Makes wait_for_compaction and compact_all_tables return.
  void begin_shutdown();
  [[nodiscard]] bool is_shutting_down() const { return is_shutting_down_; }

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] const rocksdb::Options& get_options() const { return options_; }

  /// Throws unless `status` is OK. After corruption, every later open fails as damaged.
  void check_status(const rocksdb::Status& status) const;

 private:
  void ingest_files_while_locked(const std::vector<std::string>& paths);
  [[nodiscard]] int count_level0_checkpoints() const;
  void adjust_compaction_readahead();
  [[nodiscard]] std::unique_ptr<rocksdb::DB> open_read_only() const;
  void check_manifest(const rocksdb::DB& database) const;

  Mode mode_;
  std::filesystem::path directory_;
  rocksdb::Options options_;
  SequenceMark ingested_mark_;
  std::unique_ptr<rocksdb::DB> database_;
  std::shared_mutex ingestion_mutex_;  ///< Only ingest_files_if holds it exclusively.
  std::atomic<std::uint64_t> staging_file_count_ = 0;
  std::atomic<std::size_t> ingesting_file_count_ = 0;
  std::atomic<bool> has_automatic_compaction_ = true;
  std::atomic<bool> is_shutting_down_ = false;
};

}  // namespace fieldlock
