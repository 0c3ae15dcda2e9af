#include "server/runtime/data_directory.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <sys/file.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <ctime>
#include <ranges>
#include <sstream>
#include <vector>

#include "common/config/files.h"
#include "server/replication/log_recovery.h"
#include "server/runtime/log.h"
#include "server/storage/disk_reserve.h"
#include "server/storage/sequence_mark.h"
#include "server/storage/storage_exception.h"
#include "server/storage/store_repair.h"
#include "server/storage/store_salvage.h"

namespace fieldlock {
namespace {

constexpr const char* identity_name = "identity";
constexpr const char* journal_name = "journal";
constexpr const char* store_name = "store";
constexpr const char* salvage_name = "salvage";
constexpr const char* retained_log_name = "retained-log";
constexpr const char* stop_record_name = "clean-stop";
constexpr const char* rebuilding_marker_name = "rebuilding";
constexpr const char* replaced_marker_name = "replaced";
constexpr std::string_view damaged_prefix = "damaged-";
/// A server proposes no entries above a backlog of 4 checkpoints, and the journal also holds an unused
/// segment.
constexpr std::uint64_t margin_checkpoint_count = 5;

std::string describe_identity(const ServerConfig& config) {
  return fmt::format("server {} of {}", std::to_underlying(config.server), describe_cluster(config));
}

/// The checksum tells a damaged file from that of another server.
std::string format_identity_file(std::string_view identity) {
  return fmt::format("{}\n{:016x}\n", identity, XXH3_64bits(identity.data(), identity.size()));
}

/// Returns nothing if the file is absent or damaged.
OrError<std::optional<std::string>> read_identity_file(const std::filesystem::path& path) {
  if (!is_present(path)) return std::nullopt;
  const auto contents = read_file(path);
  if (!contents && errno == EIO) return std::nullopt;
  if (!contents) return std::unexpected(contents.error());
  std::string identity = contents->substr(0, contents->find('\n'));
  if (*contents != format_identity_file(identity)) return std::nullopt;
  return identity;
}

/// The identity file does not count as contents.
bool is_absent_or_empty(const std::filesystem::path& directory) {
  if (!is_present(directory)) return true;
  std::error_code error;
  std::filesystem::directory_iterator entries{directory, error};
  return !error && std::ranges::all_of(
                       entries, [](const auto& entry) { return entry.path().filename() == identity_name; });
}

std::vector<std::filesystem::path> list_damaged_directories(const std::filesystem::path& data_directory) {
  std::vector<std::filesystem::path> directories;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator{data_directory, error}) {
    if (entry.path().filename().string().starts_with(damaged_prefix)) directories.push_back(entry.path());
  }
  return directories;
}

void delete_damaged_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::remove_all(directory, error);
  log_warning(error ? fmt::format("cannot delete {}: {}", directory.string(), error.message())
                    : fmt::format("deleted {}, because disk space is low", directory.string()));
}

/// Returns the directories that have an identity file, in the order in which these are written.
std::array<std::filesystem::path, 3> list_identified_directories(
    const std::filesystem::path& data_directory) {
  return {data_directory / journal_name, data_directory / store_name, data_directory};
}

std::string format_shards(const std::set<ShardId>& shards) {
  return fmt::to_string(fmt::join(
      shards | std::views::transform([](ShardId shard) { return std::to_underlying(shard); }), " "));
}

/// Links the files of `source` into the new directory `destination`.
void link_files(const std::filesystem::path& source, const std::filesystem::path& destination) {
  std::error_code ignored;  // No server reads these files.
  std::filesystem::create_directory(destination, ignored);
  for (const auto& entry : std::filesystem::directory_iterator{source, ignored})
    std::filesystem::create_hard_link(entry.path(), destination / entry.path().filename(), ignored);
}

}  // namespace

DataDirectory::DataDirectory(std::filesystem::path path, const ServerConfig& config)
    : path_(std::move(path)),
      identity_(describe_identity(config)),
      has_replicas_(config.cluster_map.failure_tolerance > 0),
      store_options_{.cache_byte_count = std::size_t{config.cache_mib} << 20U,
                     .checkpoint_part_bytes = (std::size_t{config.checkpoint_mib} << 20U) * 5 / 9,
                     .stagger_index = std::to_underlying(config.server),
                     .margin_bytes = std::max(RocksStoreOptions{}.margin_bytes,
                                              (margin_checkpoint_count * config.checkpoint_mib) << 20U),
                     .reserve_path = path_ / disk_reserve_name} {}

OrError<DataDirectory> DataDirectory::lock_directory(const std::filesystem::path& path,
                                                     const ServerConfig& config) {
  if (auto created = create_directory_tree(path); !created) return std::unexpected(created.error());
  DataDirectory directory{path, config};
  directory.lock_ = Descriptor{open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (!directory.lock_.is_open()) return make_file_failure("open", path);
  if (flock(directory.lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_file_failure("lock", path);
    return make_failure("data_directory {} is in use by another process", path.string());
  }
  if (auto checked = directory.check_identity(); !checked) return std::unexpected(checked.error());
  release_disk_reserve_for_start(path / disk_reserve_name);
  return directory;
}

OrError<> DataDirectory::check_identity() const {
  for (const std::filesystem::path& directory : list_identified_directories(path_) | std::views::reverse) {
    const auto stored = read_identity_file(directory / identity_name);
    if (!stored) return std::unexpected(stored.error());
    if (stored->value_or(identity_) == identity_) continue;
    return make_failure("{}{} belongs to {}, but the configuration describes {}",
                        directory == path_ ? "data_directory " : "", directory.string(), **stored, identity_);
  }
  return {};
}

bool DataDirectory::is_from_earlier_release() const {
  return is_present(path_ / identity_name) && !is_present(path_ / journal_name / identity_name) &&
         !is_present(path_ / store_name / identity_name);
}

OrError<> DataDirectory::write_missing_identity_files() const {
  for (const std::filesystem::path& directory : list_identified_directories(path_)) {
    const auto stored = read_identity_file(directory / identity_name);
    if (!stored) return std::unexpected(stored.error());
    if (stored->has_value()) continue;
    auto written = replace_file(directory / identity_name, format_identity_file(identity_), public_file_mode);
    if (!written) return written;
  }
  return {};
}

// The marker lists the lost shards in the format of an identity file. Any other contents stand for all
// shards.
OrError<> DataDirectory::write_rebuilding_marker(const std::optional<std::set<ShardId>>& lost_shards) const {
  return replace_file(path_ / rebuilding_marker_name,
                      lost_shards ? format_identity_file(format_shards(*lost_shards)) : "", public_file_mode);
}

std::optional<std::set<ShardId>> DataDirectory::read_lost_shards() const {
  const std::optional<std::string> text =
      read_identity_file(path_ / rebuilding_marker_name).value_or(std::nullopt);
  if (!text) return std::nullopt;
  std::set<ShardId> shards;
  std::istringstream stream{*text};
  for (unsigned number = 0; stream >> number;) shards.insert(static_cast<ShardId>(number));
  return shards;
}

OrError<OpenedStorage> DataDirectory::open_storage(const CompletionPoster& poster,
                                                   bool is_first_start) const {
  remove_salvage_directory();
  // It first frees the space of an earlier process's files.
  auto spill_directory = std::make_unique<SpillDirectory>(path_ / retained_log_name, poster);
  auto storage = open_existing_files(poster, is_first_start);
  const auto is_damaged = [&] { return !storage && storage.error().error.kind == OpenError::Kind::damaged; };
  const auto is_damaged_in = [&](std::string_view name) {
    return is_damaged() && storage.error().directory_name == name;
  };
  const auto describe_damage = [&] {
    return fmt::format("{} is damaged: {}", path_.string(), storage.error().error.message);
  };
  const auto try_remedy = [&](std::string_view action,
                              OrError<RemedyOutcome> (DataDirectory::*remedy)() const) {
    log_warning(fmt::format("{}; {}", describe_damage(), action));
    const OrError<RemedyOutcome> outcome = (this->*remedy)();
    const auto describe_failure = [&](std::string_view reason) {
      return fmt::format("{} has failed: {}", action, reason);
    };
    if (!outcome) {
      // The later remedies discard more data, and the next start may succeed with this one.
      storage = std::unexpected(OpenFailure{{OpenError::Kind::io, describe_failure(outcome.error())}});
    } else if (outcome->is_successful) {
      log_warning(outcome->message);
      storage = open_existing_files(poster, false);
    } else {
      log_warning(describe_failure(outcome->message));
    }
  };
  if (has_replicas_ && is_damaged_in(journal_name))
    try_remedy("replacing the journal", &DataDirectory::replace_damaged_journal);
  if (is_damaged_in(store_name)) try_remedy("repairing the store", &DataDirectory::repair_damaged_store);
  if (is_damaged_in(store_name) && is_damage_recorded(path_ / store_name))
    try_remedy("copying the intact shards", &DataDirectory::replace_damaged_store);
  if (is_damaged() && !has_replicas_)
    return make_failure("{}; failure_tolerance is 0, so no other server has a copy", describe_damage());
  if (is_damaged()) {
    const auto destination = move_damaged_files();
    if (!destination) return std::unexpected(destination.error());
    log_warning(
        fmt::format("{}; moved its files to {}, starting empty", describe_damage(), destination->string()));
    storage = open_existing_files(poster, false);
  }
  if (!storage) return make_failure("cannot open {}: {}", path_.string(), storage.error().error.message);
  storage->spill_directory = std::move(spill_directory);
  if (const auto text = read_identity_file(path_ / stop_record_name).value_or(std::nullopt))
    storage->stop_record = absl::HexStringToBytes(*text);
  std::error_code ignored;  // A record that remains is outdated, which the next process detects.
  std::filesystem::remove(path_ / stop_record_name, ignored);
  return std::move(*storage);
}

std::expected<OpenedStorage, DataDirectory::OpenFailure> DataDirectory::open_existing_files(
    const CompletionPoster& poster, bool is_first_start) const {
  using enum OpenError::Kind;
  const auto make_open_error = [](OpenError::Kind kind, std::string message,
                                  std::string_view directory_name = {}) {
    return std::unexpected(OpenFailure{{kind, std::move(message)}, directory_name});
  };
  const auto has_own_identity = [&](const char* name) {
    return read_identity_file(path_ / name / identity_name).value_or(std::nullopt).has_value();
  };
  const auto identity = read_identity_file(path_ / identity_name);
  if (!identity) return make_open_error(io, identity.error());
  const bool is_initialized =
      identity->has_value() || (has_own_identity(journal_name) && has_own_identity(store_name));
  for (const char* name : {journal_name, store_name}) {
    if (is_initialized && is_absent_or_empty(path_ / name)) {
      return make_open_error(damaged, fmt::format("the {} is missing", name), name);
    }
    // Nothing else would reveal a lost end of the only copy. Earlier releases did not sync the file.
    if (has_replicas_ || !is_present(path_ / name / identity_name)) continue;
    const auto is_intact = catch_open_error([&] { return SequenceMark::is_intact(path_ / name); });
    if (!is_intact) return std::unexpected(OpenFailure{is_intact.error()});
    if (!*is_intact) {
      return make_open_error(damaged, fmt::format("{0}/SEQUENCE is corrupt or missing, so the {0} may be "
                                                  "incomplete (to accept that, delete {0}/identity)",
                                                  name));
    }
  }
  auto journal = FileJournal::open(path_ / journal_name, poster);
  if (!journal) return std::unexpected(OpenFailure{journal.error(), journal_name});
  if (is_from_earlier_release()) {
    if (const auto accepted = accept_store_without_checksums(path_ / store_name); !accepted)
      return std::unexpected(OpenFailure{accepted.error()});
  }
  auto store = RocksStore::open(path_ / store_name, poster, store_options_);
  if (!store) return std::unexpected(OpenFailure{store.error(), store_name});
  if (!is_initialized) {
    if (!journal->recovered.records.empty() || !store->recovered.empty()) {
      return make_open_error(damaged, "the identity file is missing or corrupt");
    }
    if (!is_first_start && (!is_present(path_ / rebuilding_marker_name) || read_lost_shards())) {
      if (const auto marked = write_rebuilding_marker(); !marked) return make_open_error(io, marked.error());
      log_warning(fmt::format(
          "{} has no data, and the file first-start is absent; this server's shards need copies on other "
          "servers. If its disk is not mounted, stop the server and mount it. If the cluster is new, or the "
          "shards should be empty, delete {} and restart the server",
          path_.string(), (path_ / rebuilding_marker_name).string()));
    }
  }
  // With replicas, the server counts as one with an old disk.
  if (!has_replicas_ && !recover_raft_states(journal->recovered, store->recovered).mismatched_shards.empty())
    return make_open_error(damaged, "the journal and the store are from different times");
  if (const auto written = write_missing_identity_files(); !written)
    return make_open_error(io, written.error());
  return OpenedStorage{std::move(*journal), std::move(*store), is_present(path_ / rebuilding_marker_name),
                       read_lost_shards()};
}

OrError<std::filesystem::path> DataDirectory::create_damaged_directory() const {
  std::string directory = path_ / fmt::format("{}{}-XXXXXX", damaged_prefix, std::time(nullptr));
  if (mkdtemp(directory.data()) == nullptr) return make_file_failure("create", directory);
  return directory;
}

void DataDirectory::remove_salvage_directory() const {
  const std::filesystem::path salvage_path = path_ / salvage_name;
  // After the exchange it holds the damaged store, and before it a copy that may be incomplete.
  if (is_damage_recorded(salvage_path)) {
    const auto destination = create_damaged_directory();
    if (destination && rename(salvage_path.c_str(), (*destination / store_name).c_str()) == 0)
      log_warning(fmt::format("moved the damaged store to {}", destination->string()));
  }
  std::error_code ignored;  // Opening the next copy reports what remains.
  std::filesystem::remove_all(salvage_path, ignored);
}

OrError<> DataDirectory::add_lost_shards(std::set<ShardId> lost_shards) const {
  // An earlier rebuild may be unfinished.
  auto all_lost_shards =
      is_present(path_ / rebuilding_marker_name) ? read_lost_shards() : std::set<ShardId>{};
  if (all_lost_shards) all_lost_shards->merge(lost_shards);
  return write_rebuilding_marker(all_lost_shards);
}

OrError<DataDirectory::RemedyOutcome> DataDirectory::classify_remedy_error(const OpenError& error) {
  if (error.kind != OpenError::Kind::damaged) return std::unexpected(error.message);
  return RemedyOutcome{.is_successful = false, .message = error.message};
}

// Any shard may have lost entries. The store is then that of an old disk, which the leaders continue.
OrError<DataDirectory::RemedyOutcome> DataDirectory::replace_damaged_journal() const {
  const std::filesystem::path journal_path = path_ / journal_name;
  if (is_absent_or_empty(path_ / store_name))
    return RemedyOutcome{.is_successful = false, .message = "the store is missing too"};
  if (auto marked = write_rebuilding_marker(); !marked) return std::unexpected(marked.error());
  const auto destination = create_damaged_directory();
  if (!destination) return std::unexpected(destination.error());
  if (rename(journal_path.c_str(), (*destination / journal_name).c_str()) != 0 && errno != ENOENT)
    return make_file_failure("move", journal_path);
  const auto created = catch_open_error([&] {
    create_durable_directory(journal_path);
    const SequenceMark mark{journal_path};
  });
  if (!created) return std::unexpected(created.error().message);
  return RemedyOutcome{.message = fmt::format("moved the journal to {}, starting with the store alone",
                                              destination->string())};
}

OrError<DataDirectory::RemedyOutcome> DataDirectory::repair_damaged_store() const {
  const std::filesystem::path store_path = path_ / store_name;
  if (is_absent_or_empty(store_path))
    return RemedyOutcome{.is_successful = false, .message = "it has no files"};
  const auto lost_shards = repair_store(store_path, has_replicas_);
  if (!lost_shards) return classify_remedy_error(lost_shards.error());
  std::string outcome = "repaired the store without loss";
  if (!lost_shards->empty()) {
    if (auto marked = add_lost_shards(*lost_shards); !marked) return std::unexpected(marked.error());
    outcome = fmt::format("repaired the store, which lacks {} shards: {}", lost_shards->size(),
                          format_shards(*lost_shards));
    // The other rows of these shards stay available to an operator, in case no intact copy exists.
    if (const auto destination = create_damaged_directory()) {
      link_files(store_path, *destination / store_name);
      outcome += fmt::format("; linked its files into {}", destination->string());
    }
  }
  if (const auto finished = finish_store_repair(store_path); !finished)
    return std::unexpected(finished.error().message);
  return RemedyOutcome{.message = outcome};
}

OrError<DataDirectory::RemedyOutcome> DataDirectory::replace_damaged_store() const {
  const std::filesystem::path store_path = path_ / store_name;
  const std::filesystem::path copy_path = path_ / salvage_name;
  const absl::Cleanup cleanup{[this] { remove_salvage_directory(); }};
  const auto lost_shards = salvage_store(store_path, copy_path);
  if (!lost_shards) return classify_remedy_error(lost_shards.error());
  if (has_replicas_) {
    if (auto marked = add_lost_shards(*lost_shards); !marked) return std::unexpected(marked.error());
  } else if (!lost_shards->empty()) {
    return RemedyOutcome{.is_successful = false,
                         .message = fmt::format("the copy would lack {} shards: {}", lost_shards->size(),
                                                format_shards(*lost_shards))};
  }
  const auto destination = create_damaged_directory();
  if (!destination) return std::unexpected(destination.error());
  // A crash between two renames would leave no store.
  if (renameat2(AT_FDCWD, copy_path.c_str(), AT_FDCWD, store_path.c_str(), RENAME_EXCHANGE) != 0) {
    if (errno != EINVAL) return make_file_failure("replace", store_path);
    return RemedyOutcome{.is_successful = false, .message = "the file system lacks RENAME_EXCHANGE"};
  }
  if (rename(copy_path.c_str(), (*destination / store_name).c_str()) != 0)
    return make_file_failure("move", copy_path);
  if (auto synced = sync_parent_directory(store_path); !synced) return std::unexpected(synced.error());
  return RemedyOutcome{
      .message = fmt::format("moved the store to {}, starting with a copy that lacks {} shards: {}",
                             destination->string(), lost_shards->size(), format_shards(*lost_shards))};
}

OrError<std::filesystem::path> DataDirectory::move_damaged_files() const {
  if (auto marked = write_rebuilding_marker(); !marked) return std::unexpected(marked.error());
  auto destination = create_damaged_directory();
  if (!destination) return destination;
  // A crash between the renames leaves files that count as damaged again.
  for (const char* name : {journal_name, store_name, identity_name}) {
    const std::filesystem::path source = path_ / name;
    if (rename(source.c_str(), (*destination / name).c_str()) != 0 && errno != ENOENT) {
      return make_file_failure("move", source);
    }
  }
  if (auto synced = sync_parent_directory(*destination); !synced) return std::unexpected(synced.error());
  return destination;
}

// The file has the format of an identity file.
OrError<> DataDirectory::write_stop_record(std::string_view record) const {
  if (record.empty()) return {};
  return replace_file(path_ / stop_record_name,
                      format_identity_file(absl::BytesToHexString({record.data(), record.size()})),
                      public_file_mode);
}

OrError<> DataDirectory::finish_rebuild() const {
  const std::filesystem::path marker_path = path_ / rebuilding_marker_name;
  if (!is_present(marker_path)) return {};
  for (const std::filesystem::path& directory : list_damaged_directories(path_)) {
    if (auto marked = replace_file(directory / replaced_marker_name, "", public_file_mode); !marked)
      return marked;
  }
  if (unlink(marker_path.c_str()) != 0) return make_file_failure("delete", marker_path);
  return sync_parent_directory(marker_path);
}

void DataDirectory::delete_replaced_files() const {
  for (const std::filesystem::path& directory : list_damaged_directories(path_)) {
    if (is_present(directory / replaced_marker_name)) delete_damaged_directory(directory);
  }
}

void DataDirectory::delete_damaged_files_for_rebuild() const {
  if (is_present(path_ / rebuilding_marker_name))
    std::ranges::for_each(list_damaged_directories(path_), delete_damaged_directory);
}

}  // namespace fieldlock
