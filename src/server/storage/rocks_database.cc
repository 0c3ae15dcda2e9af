#include "server/storage/rocks_database.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <rocksdb/convenience.h>
#include <rocksdb/listener.h>

#include <algorithm>
#include <chrono>
#include <mutex>
#include <thread>
#include <utility>

#include "common/base/check.h"
#include "common/base/thread_placement.h"
#include "server/storage/failure_handler.h"
#include "server/storage/nonblocking_file_system.h"
#include "server/storage/posix_file.h"
#include "server/storage/range_scan.h"
#include "server/storage/rocks_tuning.h"
#include "server/storage/storage_exception.h"
#include "server/storage/store_keys.h"
#include "server/storage/table_file.h"
#include "server/storage/table_format.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;

void throw_if_failed(const fs::path& directory, const rocksdb::Status& status, bool records_damage = true) {
  if (status.ok()) return;
  const std::string message = fmt::format("store {}: {}", directory.string(), status.ToString());
  if (!status.IsCorruption() && !status.IsPathNotFound()) {
    throw StorageException{{.kind = OpenError::Kind::io, .message = message}};
  }
  if (records_damage) {
    PosixFile{directory / damage_marker_name, O_WRONLY | O_CREAT}.write_at(0, status.ToString());
    report_storage_damage(message);
  }
  throw StorageException{{.kind = OpenError::Kind::damaged, .message = message}};
}

std::size_t count_tables(const fs::path& directory) {
  return std::ranges::count_if(fs::directory_iterator{directory}, is_table_path, &fs::directory_entry::path);
}

/// Finds the damage that opening the database would not report.
void check_directory(const fs::path& directory) {
  const auto throw_damage = [&](std::string_view reason) {
    throw StorageException{{.kind = OpenError::Kind::damaged,
                            .message = fmt::format("store {}: {}", directory.string(), reason)}};
  };
  if (fs::exists(directory / damage_marker_name)) {
    throw_damage("an earlier run found " + PosixFile{directory / damage_marker_name, O_RDONLY}.read_all());
  }
  if (!fs::exists(directory / "CURRENT") && count_tables(directory) > 0) {
    throw_damage("table files exist, but the file CURRENT is missing");
  }
}

fs::path prepare_directory(const fs::path& directory) {
  create_durable_directory(directory);
  check_directory(directory);
  return directory;
}

class BackgroundListener final : public rocksdb::EventListener {
 public:
  explicit BackgroundListener(fs::path directory) : directory_(std::move(directory)) {}

  void OnCompactionBegin(rocksdb::DB* /*database*/, const rocksdb::CompactionJobInfo& /*job*/) override {
    place_thread(ThreadRole::background);
  }

  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* status) override {
    if (reason == rocksdb::BackgroundErrorReason::kCompaction && status->IsNoSpace()) {
      // RocksDB deletes the compaction's output, and the database stays writable.
      *status = rocksdb::Status::OK();
      return;
    }
    try {
      throw_if_failed(directory_, *status);
    } catch (const std::exception& error) {
      abort_with_message(error.what());
    }
  }

 private:
  fs::path directory_;
};

}  // namespace

RocksDatabase::RocksDatabase(const fs::path& directory, rocksdb::Options options, Mode mode)
    : mode_(mode),
      directory_(mode == Mode::normal ? prepare_directory(directory) : directory),
      options_(std::move(options)),
      ingested_mark_(directory) {
  if (mode == Mode::salvage) {
    static const std::unique_ptr<rocksdb::Env> environment =
        rocksdb::NewCompositeEnv(make_nonblocking_file_system(/*has_exact_reads=*/true));
    options_.env = environment.get();
    database_ = open_read_only();
    check_manifest(*database_);
    return;
  }
  if (ingested_mark_.read_sequence() > 0) check_manifest(*open_read_only());
  options_.listeners.push_back(std::make_shared<BackgroundListener>(directory));
  // Opening can start a compaction, and the levels of the tables are not known before.
  options_.compaction_readahead_size = get_compaction_readahead_bytes(count_tables(directory));
  rocksdb::DB* database = nullptr;
  check_status(rocksdb::DB::Open(options_, directory, &database));
  database_.reset(database);
  if (fs::remove(directory / acceptance_marker_name)) PosixFile{directory, O_RDONLY | O_DIRECTORY}.sync_all();
  // A full disk may have no block for a new directory.
  fs::create_directory(directory / staging_directory_name);
  for (const fs::directory_entry& entry : fs::directory_iterator{directory / staging_directory_name})
    fs::remove_all(entry.path());
}

std::unique_ptr<rocksdb::DB> RocksDatabase::open_read_only() const {
  // With a limit, opening reads only a few tables.
  constexpr int max_open_file_count = 20;
  rocksdb::Options options = options_;
  options.max_open_files = max_open_file_count;
  options.sst_file_manager = nullptr;
  options.create_if_missing = false;
  rocksdb::DB* database = nullptr;
  check_status(rocksdb::DB::OpenForReadOnly(options, directory_, &database));
  return std::unique_ptr<rocksdb::DB>{database};
}

// RocksDB takes a manifest record with a corrupt length for a torn write. Opening for writing would then
// delete the tables that the later records add.
void RocksDatabase::check_manifest(const rocksdb::DB& database) const {
  const std::uint64_t sequence = database.GetLatestSequenceNumber();
  const std::uint64_t min_sequence = ingested_mark_.read_sequence();
  if (sequence >= min_sequence) return;
  check_status(rocksdb::Status::Corruption(
      fmt::format("the manifest ends at sequence number {}, expected at least {}", sequence, min_sequence)));
}

Store::Lookup RocksDatabase::try_get(std::string_view key, std::string& value) const {
  NonblockingReadScope scope;
  const rocksdb::Status status = database_->Get({}, key, &value);
  if (scope.has_missed()) return Store::Lookup::needs_io;
  if (status.ok()) return Store::Lookup::found;
  // The blocking retry reports an error, on a thread that may write the damage marker.
  return status.IsNotFound() ? Store::Lookup::absent : Store::Lookup::needs_io;
}

std::optional<std::string> RocksDatabase::get(std::string_view key,
                                              const rocksdb::ReadOptions& options) const {
  std::string value;
  const rocksdb::Status status = database_->Get(options, key, &value);
  if (status.IsNotFound()) return std::nullopt;
  check_status(status);
  return value;
}

void RocksDatabase::scan(std::string_view begin, std::string_view end, PairVisitor visit,
                         rocksdb::ReadOptions options) const {
  check(!scan_until_gap(begin, end, visit, std::move(options)),
        "a scan without a limit of skipped keys is complete");
}

std::optional<std::string> RocksDatabase::scan_until_gap(std::string_view begin, std::string_view end,
                                                         PairVisitor visit,
                                                         rocksdb::ReadOptions options) const {
  if (begin >= end) return std::nullopt;
  if (mode_ == Mode::salvage) options.readahead_size = 0;
  const auto own_snapshot = options.snapshot == nullptr ? take_snapshot() : nullptr;
  if (own_snapshot) options.snapshot = own_snapshot.get();
  std::optional<std::string> resume_key;
  check_status(scan_range(*database_, std::move(options), begin, end, visit, resume_key));
  return resume_key;
}

// Damage that silently ends a forward scan hides the later pairs, which a backward scan reaches first.
void RocksDatabase::verify_pair_count(std::string_view begin, std::string_view end,
                                      std::uint64_t expected_count, rocksdb::ReadOptions options) const {
  const rocksdb::Slice lower_bound{begin};
  const rocksdb::Slice upper_bound{end};
  if (mode_ == Mode::salvage) options.readahead_size = 0;
  options.iterate_lower_bound = &lower_bound;
  options.iterate_upper_bound = &upper_bound;
  const std::unique_ptr<rocksdb::Iterator> pairs{database_->NewIterator(options)};
  std::uint64_t pair_count = 0;
  for (pairs->SeekToLast(); pairs->Valid(); pairs->Prev()) ++pair_count;
  check_status(pairs->status());
  check_status(take_table_read_error());
  if (pair_count == expected_count) return;
  check_status(rocksdb::Status::Corruption(
      fmt::format("a forward scan found {} pairs, and a backward scan {}", expected_count, pair_count)));
}

std::uint64_t RocksDatabase::estimate_stored_bytes(std::string_view begin, std::string_view end) const {
  const rocksdb::Range range{begin, end};
  std::uint64_t byte_count = 0;
  check_status(database_->GetApproximateSizes(&range, 1, &byte_count));
  return byte_count;
}

std::shared_ptr<const rocksdb::Snapshot> RocksDatabase::take_snapshot() const {
  return {database_->GetSnapshot(),
          [this](const rocksdb::Snapshot* snapshot) { database_->ReleaseSnapshot(snapshot); }};
}

std::string RocksDatabase::make_staging_path() {
  return directory_ / staging_directory_name / fmt::format("{}.sst", ++staging_file_count_);
}

void RocksDatabase::ingest_files(const std::vector<std::string>& paths) {
  const std::shared_lock lock{ingestion_mutex_};
  ingest_files_while_locked(paths);
}

bool RocksDatabase::ingest_files_if(const std::vector<std::string>& paths,
                                    absl::FunctionRef<bool()> condition) {
  const std::unique_lock lock{ingestion_mutex_};
  if (!condition()) return false;
  ingest_files_while_locked(paths);
  return true;
}

rocksdb::Status ingest_newest_files(rocksdb::DB& database, const std::vector<std::string>& paths) {
  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.write_global_seqno = false;
  const std::uint64_t previous_sequence = database.GetLatestSequenceNumber();
  rocksdb::Status status = database.IngestExternalFile(paths, options);
  check(!status.ok() || database.GetLatestSequenceNumber() > previous_sequence,
        "ingested files get a new sequence number");
  return status;
}

void RocksDatabase::ingest_files_while_locked(const std::vector<std::string>& paths) {
  // Reads are correct only with this snapshot; see ingest_newest_files. It also saves reading every sorted
  // run in search of a lower level.
  const auto snapshot = take_snapshot();
  ingesting_file_count_ += paths.size();
  adjust_compaction_readahead();
  check_status(ingest_newest_files(*database_, paths));
  ingesting_file_count_ -= paths.size();
  ingested_mark_.write_sequence(get_sequence());
  ingested_mark_.sync_sequence();
}

void RocksDatabase::adjust_compaction_readahead() {
  std::string file_count;
  check(database_->GetProperty(rocksdb::DB::Properties::kNumFilesAtLevelPrefix + "0", &file_count),
        "RocksDB has the property kNumFilesAtLevelPrefix");
  const std::size_t byte_count =
      get_compaction_readahead_bytes(std::stoull(file_count) + ingesting_file_count_);
  if (byte_count != database_->GetDBOptions().compaction_readahead_size)
    check_status(database_->SetDBOptions({{"compaction_readahead_size", std::to_string(byte_count)}}));
}

std::uint64_t RocksDatabase::get_oldest_visible_sequence() const {
  const std::uint64_t latest_sequence = get_sequence();
  std::uint64_t sequence = 0;
  check(database_->GetIntProperty(rocksdb::DB::Properties::kOldestSnapshotSequence, &sequence),
        "RocksDB has the property kOldestSnapshotSequence");
  return sequence == 0 ? latest_sequence : sequence;
}

std::vector<rocksdb::LiveFileMetaData> RocksDatabase::list_tables_within(std::string_view begin,
                                                                         std::string_view end) const {
  std::vector<rocksdb::LiveFileMetaData> tables;
  database_->GetLiveFilesMetaData(&tables);
  std::erase_if(tables, [&](const rocksdb::LiveFileMetaData& table) {
    return table.level == 0 || table.smallestkey < begin || table.largestkey >= end;
  });
  return tables;
}

void RocksDatabase::delete_tables_within(std::string_view begin, std::string_view end) {
  const rocksdb::Slice begin_key{begin};
  const rocksdb::Slice end_key{end};
  check_status(rocksdb::DeleteFilesInRange(database_.get(), database_->DefaultColumnFamily(), &begin_key,
                                           &end_key,
                                           /*include_end=*/false));
}

std::uint64_t RocksDatabase::get_live_bytes() const {
  std::uint64_t byte_count = 0;
  check(database_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &byte_count),
        "RocksDB has the property kLiveSstFilesSize");
  return byte_count;
}

RocksDatabase::KeyCounts RocksDatabase::count_keys() const {
  rocksdb::TablePropertiesCollection tables;
  check_status(database_->GetPropertiesOfAllTables(&tables));
  KeyCounts counts;
  for (const auto& [path, table] : tables) {
    counts.entry_count += table->num_entries;
    counts.tombstone_count += table->num_deletions;
  }
  return counts;
}

bool RocksDatabase::compact_all_tables() {
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.allow_write_stall = true;
  const rocksdb::Status status = database_->CompactRange(options, nullptr, nullptr);
  if (!status.IsNoSpace() && !status.IsManualCompactionPaused()) check_status(status);
  return status.ok();
}

void RocksDatabase::merge_small_tables(std::uint64_t max_byte_count) {
  constexpr std::size_t min_table_count = 8;
  rocksdb::ColumnFamilyMetaData metadata;
  database_->GetColumnFamilyMetaData(&metadata);
  std::vector<std::string> names;
  std::uint64_t byte_count = 0;
  // The newest table is first. One that is far larger than the newer ones would be rewritten too often.
  for (const rocksdb::SstFileMetaData& table : metadata.levels.front().files) {
    if (table.being_compacted || byte_count + table.size > max_byte_count ||
        table.size > (2 * byte_count) + small_table_bytes)
      break;
    names.push_back(table.name);
    byte_count += table.size;
  }
  if (names.size() < min_table_count) return;
  rocksdb::CompactionOptions options;
  options.compression = options_.compression;
  const rocksdb::Status status = database_->CompactFiles(options, names, /*output_level=*/0);
  // An automatic compaction that was already scheduled may have taken the tables.
  if (!status.IsAborted() && !status.IsInvalidArgument() && !status.IsNoSpace() &&
      !status.IsManualCompactionPaused())
    check_status(status);
}

void RocksDatabase::set_automatic_compaction(bool is_enabled) {
  if (has_automatic_compaction_.exchange(is_enabled) == is_enabled) return;
  check_status(database_->SetOptions({{"disable_auto_compactions", is_enabled ? "false" : "true"}}));
}

void RocksDatabase::begin_shutdown() {
  is_shutting_down_ = true;
  database_->DisableManualCompaction();
}

void RocksDatabase::check_status(const rocksdb::Status& status) const {
  throw_if_failed(directory_, status, mode_ == Mode::normal);
}

void RocksDatabase::wait_for_compaction() const {
  // RocksDB's own write stalls do not apply to ingestion.
  constexpr std::chrono::milliseconds poll_interval{10};
  while (has_automatic_compaction_ && !is_shutting_down_ &&
         count_level0_checkpoints() >= max_level0_file_count)
    std::this_thread::sleep_for(poll_interval);
}

// A lookup skips a table of a snapshot by its key range, and a server that catches up receives hundreds. A
// checkpoint ends with positions, so its range includes nearly every key. A compaction of the whole store can
// take an hour, so its inputs must not hold up checkpoints either.
int RocksDatabase::count_level0_checkpoints() const {
  rocksdb::ColumnFamilyMetaData metadata;
  database_->GetColumnFamilyMetaData(&metadata);
  return static_cast<int>(std::ranges::count_if(metadata.levels.front().files, [](const auto& file) {
    return !file.being_compacted && file.smallestkey < position_key_prefix &&
           file.largestkey >= position_key_prefix;
  }));
}

}  // namespace fieldlock

#if __has_feature(thread_sanitizer)
/// Debian's RocksDB is not instrumented, so ThreadSanitizer misses its atomic reference counts and the guards
/// of its function-local statics. A report with a RocksDB frame is thus unreliable: it pairs a read with the
/// later release of a table file, for example. One such static is a std::unordered_set of strings, a type
/// that Fieldlock does not use. count_keys reads table properties under such a reference, whose last release
/// has no symbol of RocksDB on its stack.
extern "C" const char* __tsan_default_suppressions() {  // NOLINT(readability-identifier-naming)
  return "race:^rocksdb::\n"
         "race:^fieldlock::RocksDatabase::count_keys\n"
         "race:^std::_Sp_counted_ptr_inplace<rocksdb::\n"
         "race:^std::_Hashtable<std::__cxx11::basic_string*std::__detail::_Identity\n";
}
#endif
