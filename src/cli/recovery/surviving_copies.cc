#include "cli/recovery/surviving_copies.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>

#include "cli/maintenance/commit_evidence.h"
#include "cli/recovery/scratch_database.h"
#include "common/config/files.h"
#include "common/config/membership_file.h"
#include "common/net/descriptor.h"
#include "server/maintenance/transaction_resolver.h"
#include "server/replication/log_recovery.h"
#include "server/storage/file_journal.h"
#include "server/storage/rocks_tuning.h"
#include "server/storage/stored_shards.h"

namespace fieldlock {
namespace {

constexpr std::size_t cache_byte_count = std::size_t{64} << 20U;

template <class Value>
Value take_value(OrError<Value> result) {
  if (!result) throw std::runtime_error{result.error()};
  return std::move(*result);
}

class NoRows final : public PairSource {
 public:
  void scan(std::string_view /*begin*/, std::string_view /*end*/, Visitor /*visit*/) const override {}
};

/// A server holds the same lock while it runs.
Descriptor lock_data_directory(const std::filesystem::path& path) {
  Descriptor descriptor{open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (!descriptor.is_open()) throw std::runtime_error{make_file_failure("open", path).error()};
  if (flock(descriptor.get(), LOCK_EX | LOCK_NB) == 0) return descriptor;
  if (errno != EWOULDBLOCK) throw std::runtime_error{make_file_failure("lock", path).error()};
  throw std::runtime_error{"its server is running, or it is listed twice"};
}

}  // namespace

void scan_rows(const PairSource& rows, RowKind kind,
               absl::FunctionRef<void(std::string_view key, std::string_view value)> visit) {
  const RowRange range = RowRange::for_kind(kind);
  rows.scan(range.begin, range.end, [&](std::string_view key, std::string_view value) {
    visit(key, value);
    return true;
  });
}

/// The pairs of one server's store, whose keys start with their shards.
class SurvivingCopies::Server final : public PairSource {
 public:
  explicit Server(const std::filesystem::path& directory)
      : config_(take_value(read_server_config(directory / "server.toml"))),
        data_path_(directory / config_.data_directory),
        lock_(lock_data_directory(data_path_)),
        database_(data_path_ / "store", make_rocks_options(cache_byte_count), RocksDatabase::Mode::salvage) {}

  [[nodiscard]] const ServerConfig& get_config() const { return config_; }

  [[nodiscard]] std::map<ShardId, RaftState> read_logs() const {
    auto opened = FileJournal::open(data_path_ / "journal", [](Action /*action*/) {});
    if (!opened) throw std::runtime_error{opened.error().message};
    return recover_raft_states(std::move(opened->recovered), read_positions(database_)).states;
  }

  void scan(std::string_view begin, std::string_view end, Visitor visit) const override {
    database_.scan(begin, end, visit);
  }

 private:
  ServerConfig config_;
  std::filesystem::path data_path_;
  Descriptor lock_;
  RocksDatabase database_;
};

struct SurvivingCopies::Shard {
  std::vector<ServerId> servers;  ///< Those with a copy.
  LogPosition position;           ///< Of the newest copy.
  std::unique_ptr<PairSource> stored_rows = std::make_unique<NoRows>();
  ChangeSet log_changes;
  ChangeSet transaction_changes;
  std::optional<ChangedRows> logged_rows;
  std::optional<ChangedRows> resolved_rows;
};

SurvivingCopies::SurvivingCopies(const std::vector<std::filesystem::path>& server_directories) {
  for (const std::filesystem::path& directory : server_directories) {
    try {
      add_server(directory);
    } catch (const std::runtime_error& error) {
      throw std::runtime_error{fmt::format("cannot use {:?}: {}", directory.string(), error.what())};
    }
  }
  for (const std::unique_ptr<Shard>& shard : shards_) {
    shard->logged_rows.emplace(*shard->stored_rows, shard->log_changes);
    shard->resolved_rows.emplace(*shard->logged_rows, shard->transaction_changes);
  }
  apply_committed_transactions();
}

SurvivingCopies::~SurvivingCopies() = default;

void SurvivingCopies::add_server(const std::filesystem::path& directory) {
  const Server& server = *servers_.emplace_back(std::make_unique<Server>(directory));
  const ServerConfig& config = server.get_config();
  if (describe_cluster(config) != describe_cluster(servers_.front()->get_config()))
    throw std::runtime_error{"it belongs to another cluster than the first directory"};
  const ClusterMap cluster_map = take_value(read_current_map(directory, config));
  if (shards_.empty() || cluster_map.membership.version > cluster_map_.membership.version)
    cluster_map_ = cluster_map;
  while (shards_.size() < cluster_map_.shard_count) shards_.push_back(std::make_unique<Shard>());
  for (const auto& [id, state] : server.read_logs()) {
    const RaftLog& log = state.log;
    if (id == cluster_map_.get_membership_group() || log.get_last_index() == 0) continue;
    Shard& shard = *shards_.at(std::to_underlying(id));
    shard.servers.push_back(config.server);
    if (log.get_last_position() <= shard.position) continue;
    shard.position = log.get_last_position();
    shard.stored_rows = std::make_unique<PrefixedRows>(server, make_data_key(id));
    // A follower cannot tell which of its last entries were acknowledged.
    shard.log_changes = ChangeSet{log.get_payloads(log.get_base().index, log.get_last_index())};
  }
}

void SurvivingCopies::apply_committed_transactions() {
  CommitEvidence evidence;
  for (const ShardId shard : list_shards()) {
    if (find_value(get_rows(shard), make_key(RowKind::restore)))
      throw std::runtime_error{"the cluster holds an unfinished restore; restore that backup again instead"};
    scan_rows(get_rows(shard), RowKind::decision, [&](std::string_view key, std::string_view /*value*/) {
      evidence.add_committed(parse_transaction_key(key));
    });
    scan_rows(get_rows(shard), RowKind::prepared, [&](std::string_view key, std::string_view value) {
      evidence.add_prepared_row(shard, key, value);
    });
  }
  for (const auto& [shard, unlinks] : evidence.get_staged_unlinks()) {
    for (const auto& [transaction, inode] : unlinks) {
      if (!has_first_link(read_row<InodeRow>(shard, make_key(RowKind::inode, inode))))
        evidence.add_committed(transaction);
    }
  }
  const CutNotes notes{.committed_transactions = evidence.list_committed()};
  for (const ShardId shard : list_shards()) {
    shards_[std::to_underlying(shard)]->transaction_changes =
        ChangeSet{resolve_transactions(get_rows(shard), {shard, cluster_map_, notes})};
  }
}

const std::optional<StoreConfig>& SurvivingCopies::get_store_config() const {
  return servers_.front()->get_config().store;
}

std::vector<ShardId> SurvivingCopies::list_shards() const {
  std::vector<ShardId> shards;
  shards.reserve(shards_.size());
  for (std::size_t index = 0; index < shards_.size(); ++index) shards.push_back(static_cast<ShardId>(index));
  return shards;
}

CopyStatus SurvivingCopies::get_status(ShardId shard) const {
  const std::vector<ServerId>& servers = shards_[std::to_underlying(shard)]->servers;
  if (servers.empty()) return CopyStatus::lost;
  const std::vector<ServerId> voters = cluster_map_.get_voters(shard);
  const auto copy_count =
      std::ranges::count_if(voters, [&](ServerId voter) { return std::ranges::count(servers, voter) != 0; });
  return 2 * copy_count > std::ssize(voters) ? CopyStatus::complete : CopyStatus::uncertain;
}

const PairSource& SurvivingCopies::get_rows(ShardId shard) const {
  return shards_.at(std::to_underlying(shard))->resolved_rows.value();
}

}  // namespace fieldlock
