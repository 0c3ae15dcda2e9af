#pragma once

#include <gmock/gmock.h>

#include "cli/maintenance/store_administration.h"
#include "client/content_calls.h"
#include "contents/format/extent_arithmetic.h"
#include "contents/format/object_names.h"
#include "contents/format/pieces.h"
#include "simulation/maintenance/operated_cluster.h"
#include "support/memory_object_store.h"

namespace fieldlock::simulation {

/// The bytes of files, by path.
using FileContents = std::map<std::string, std::string>;

inline std::string make_bytes(std::uint64_t seed, std::size_t size) {
  std::mt19937_64 engine{seed};
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, [&] { return static_cast<char>(engine()); });
  return bytes;
}

/// Returns the objects whose names start with `prefix`. Only a prefix of theirs selects markers.
inline std::map<std::string, std::string> select_objects(const MemoryBucket& bucket,
                                                         const std::string& prefix = "objects/") {
  std::map<std::string, std::string> objects;
  for (const auto& object : bucket.objects) {
    if (object.first.starts_with(prefix) &&
        object.first.starts_with(marker_prefix) == prefix.starts_with(marker_prefix))
      objects.insert(object);
  }
  return objects;
}

/// Returns the message of an error, which is empty on success.
template <class Value>
std::string get_error(const OrError<Value>& result) {
  return result ? "" : result.error();
}

struct StoreClusterOptions {
  std::uint32_t server_count = 3;
  std::uint32_t shard_count = 2;
  std::uint32_t moved_server_count = 0;  ///< The first servers have another location.
  Duration sweep_interval = CollectionOptions{}.sweep_interval;
  std::vector<SimulatedDisk> disks;  ///< Of a copy.
};

/// A simulated cluster with a content store, and a minimal writer and reader of files.
class StoreCluster : public OperatedCluster {
 public:
  static constexpr Duration pass_interval = 1s;
  /// Covers the retention of a removed file, a new leader's wait for the token, and some passes.
  static constexpr Duration collection_time = 12s;

  StoreCluster(std::uint64_t seed, MemoryBucket& shared_bucket, const StoreClusterOptions& options = {})
      : OperatedCluster(
            seed, make_store_configuration(options),
            [&](NodeOptions& node) {
              node.authority.collection.server_location =
                  std::to_underlying(node.server) < options.moved_server_count ? 2 : 1;
            },
            [&](ServerProcess& server) {
              server.set_content_store(shared_bucket);
              if (!options.disks.empty())
                server.get_disk() = options.disks.at(std::to_underlying(server.get_id()));
            }),
        bucket(shared_bucket),
        epoch(get_store_status().epoch) {}

  /// Calls `start(calls, callback)` in the client's loop until the result is definite.
  template <class Reply>
  Result<Reply> call_contents(const std::function<void(ContentCalls&, Callback<Reply>)>& start) {
    ClientProcess& client = clients.front();
    for (int attempt_count = 0; attempt_count < 100; ++attempt_count) {
      std::optional<Result<Reply>> result;
      client.run_after(0s, [&] {
        start(client.get_core().get_content_calls(), [&](Result<Reply> reply) { result = std::move(reply); });
      });
      world.run_until([&] { return result.has_value(); }, 120s);
      if (result.value() ||
          (result->error().status != Status::retry && result->error().status != Status::unknown))
        return *result;
    }
    throw std::runtime_error{"a call on contents has no definite result after 100 attempts"};
  }

  Result<std::uint64_t> change_contents(InodeId inode, const ContentStep& step) {
    return call_contents<std::uint64_t>([&](ContentCalls& calls, Callback<std::uint64_t> callback) {
      calls.change_contents(inode, step, {{}, 10s}, std::move(callback));
    });
  }

  /// Creates the file if it does not exist.
  InodeId open_file(const std::string& path) {
    while (true) {
      if (const auto found = execute(Stat{path})) return std::get<StatReply>(*found).attributes.inode;
      std::ignore = execute(Create{.location = path, .file_creation = FileCreation::unleased});
    }
  }

  /// Acquires the write lease, and uploads `bytes` as a block unless they fit in the request.
  Publication prepare_write(InodeId inode, std::uint64_t offset, const std::string& bytes) {
    Publication publication{.generation = change_contents(inode, AcquireLease{}).value(), .number = 1};
    publication.should_release = true;
    const FileRange range{offset, bytes.size()};
    std::string piece;
    append_piece(piece, inode, offset, bytes);
    if (bytes.size() <= max_payload_bytes) {
      publication.payload_pieces = {range};
      publication.payload = std::move(piece);
    } else {
      bucket.objects[make_object_name(inode, {epoch, publication.generation, 1, 0})] = std::move(piece);
      publication.blocks = {{0, {range}}};
    }
    return publication;
  }

  void write_file(const std::string& path, std::uint64_t offset, const std::string& bytes) {
    const InodeId inode = open_file(path);
    ASSERT_TRUE(change_contents(inode, prepare_write(inode, offset, bytes))) << path;
    std::string& expected = files[path];
    expected.resize(std::max(expected.size(), offset + bytes.size()));
    expected.replace(offset, bytes.size(), bytes);
  }

  /// Writes a block and a pack under `prefix`.
  void write_files(const std::string& prefix) {
    write_file(prefix + "-block", 0, make_bytes(random.draw_seed(), 100'000));
    write_file(prefix + "-pack", 0, make_bytes(random.draw_seed(), 3000));
  }

  /// Sends the publications of `count` new files at once, so that they share packs.
  void write_packed_files(const std::string& prefix, std::size_t count) {
    std::vector<std::pair<InodeId, Publication>> publications;
    for (std::size_t index = 0; index < count; ++index) {
      const std::string path = prefix + std::to_string(index);
      const InodeId inode = open_file(path);
      publications.emplace_back(inode,
                                prepare_write(inode, 0, files[path] = make_bytes(random.draw_seed(), 4000)));
    }
    const auto finished_count = std::make_shared<std::size_t>();
    clients.front().run_after(0s, [&] {
      for (const auto& [inode, publication] : publications) {
        clients.front().get_core().get_content_calls().change_contents(
            inode, publication, {{}, 10s},
            [=](const Result<std::uint64_t>& /*result*/) { ++*finished_count; });
      }
    });
    ASSERT_TRUE(world.run_until([&] { return *finished_count == count; }, 120s));
    for (const auto& [inode, publication] : publications) ASSERT_TRUE(change_contents(inode, publication));
  }

  void remove_file(const std::string& path) {
    for (Result<AnyReply> result = execute(Unlink{path});
         !result && result.error().status != Status::not_found;)
      result = execute(Unlink{path});
    files.erase(path);
  }

  void remove_all_files() {
    while (!files.empty()) remove_file(std::string{files.begin()->first});
  }

  /// Returns nothing if an object is missing or damaged.
  std::optional<std::string> read_file(const std::string& path) {
    const InodeId inode = open_file(path);
    std::string bytes;
    for (std::uint64_t offset = 0;;) {
      const MapPage page = call_contents<MapPage>([&](ContentCalls& calls, Callback<MapPage> callback) {
                             calls.call_async(MapRead{inode, {offset, max_block_bytes}, true, false},
                                              {{}, 10s}, std::move(callback));
                           }).value();
      bytes.resize(page.size.size);
      if (page.range.length == 0) return bytes;
      for (const auto& [extent, signature, is_object_signed] : page.extents) {
        const std::optional<std::string> extent_bytes = read_extent(inode, extent);
        if (!extent_bytes) return std::nullopt;
        bytes.replace(extent.range.offset, extent_bytes->size(), *extent_bytes);
      }
      offset = page.range.get_end();
    }
  }

  void expect_files() {
    for (const auto& [path, bytes] : files) EXPECT_TRUE(read_file(path) == bytes) << path;
  }

  /// Lets removed files expire, and the leaders make their passes.
  void run_collection(Duration duration = collection_time) {
    for (const Duration end = world.get_time() + duration; world.get_time() < end;) {
      // A retention advances only while some client reports.
      std::ignore = call_contents<std::monostate>([](ContentCalls& calls, Callback<std::monostate> callback) {
        // An empty report has no list as its reply.
        calls.call_async(RetentionReport{}, {{}, 10s},
                         [callback = std::move(callback)](const auto& /*reply*/) mutable { callback({}); });
      });
      world.run_for(200ms);
    }
  }

  struct Backup {
    BackupId id{};
    std::string bytes;
    FileContents files;
  };

  Backup take_backup() {
    std::string bytes = run_backup().value();
    std::istringstream input{bytes};
    const BackupReader reader = BackupReader::open(input, [](std::uint64_t /*entry_count*/) {}).value();
    return {BackupId{reader.get_summary().header.backup_id}, std::move(bytes), files};
  }

  std::string restore_backup(const Backup& backup) {
    const OrError<RestoreReport> report = run_restore(backup.bytes);
    if (report) files = backup.files;
    return get_error(report);
  }
  std::string release_backup(const Backup& backup) {
    return get_error(run_command<BackupListing>(
        [&](MaintenanceSession& session) { return release_owned_backup(session, backup.id); }));
  }
  std::string forget_cluster(const Backup& backup, NamespaceEpoch dependent) {
    return get_error(run_command<BackupListing>([&](MaintenanceSession& session) {
      return forget_dependent(session, backup.id, name_dependent(dependent));
    }));
  }
  std::string adopt_cluster(NamespaceEpoch source, bool may_release_later_backups = false) {
    return get_error(run_command<AdoptionReport>([&](MaintenanceSession& session) {
      return adopt_epoch(session, source, may_release_later_backups);
    }));
  }
  std::string run_sweep() { return get_error(run_command<SweepPage>(sweep_store)); }

  StoreStatus get_store_status() { return run_command<StoreStatus>(read_store_status).value(); }
  std::vector<BackupListing> list_backups() {
    return run_command<std::vector<BackupListing>>(list_owned_backups).value();
  }

  /// Returns the kinds of the problems that `scrub --objects` finds.
  std::vector<std::string> find_problems() {
    ScrubReport report = run_scrub().value();
    const OrError<> verified =
        run_command<void>([&](MaintenanceSession& session) { return verify_objects(session, report); });
    EXPECT_TRUE(verified) << verified.error();
    return get_kinds(report);
  }

  [[nodiscard]] std::map<std::string, std::string> get_own_objects() const {
    return select_objects(bucket, fmt::format("objects/{}/", format_id(epoch)));
  }

  /// Returns what a simultaneous power loss of all servers leaves. They then start again.
  std::vector<SimulatedDisk> copy_disks() {
    std::vector<SimulatedDisk> disks;
    for (ServerProcess& server : servers) server.crash(true);
    for (ServerProcess& server : servers) disks.push_back(server.get_disk());
    for (ServerProcess& server : servers) server.start();
    return disks;
  }

  /// Each cluster has its own time, so it is as if stopped while another runs. This lets `other`, which must
  /// outlive this cluster's last step, run alongside while `is_running_peer` is set.
  void run_alongside(StoreCluster& other) {
    world.schedule(50ms, [this, &other] {
      if (!is_running_peer) return;
      other.world.run_for(50ms);
      run_alongside(other);
    });
  }

  MemoryBucket& bucket;
  NamespaceEpoch epoch;
  FileContents files;  ///< What they must hold.
  bool is_running_peer = true;

 private:
  static Configuration make_store_configuration(const StoreClusterOptions& options) {
    Configuration configuration = make_configuration(options.server_count, options.shard_count);
    AuthorityOptions& authority = configuration.node.authority;
    authority.content_retention = 2s;
    authority.collection.pass_interval = pass_interval;
    authority.collection.sweep_interval = options.sweep_interval;
    return configuration;
  }

  [[nodiscard]] std::optional<std::string> read_extent(InodeId inode, const Extent& extent) const {
    if (const auto* source = std::get_if<InlineSource>(&extent.source)) return source->bytes;
    const auto object =
        bucket.objects.find(make_object_name(inode, std::get<PieceSource>(extent.source).object));
    if (object == bucket.objects.end()) return std::nullopt;
    const FileRange stored = get_stored_range(extent);
    return decode_extent(inode, extent,
                         std::string_view{object->second}.substr(stored.offset, stored.length));
  }
};

}  // namespace fieldlock::simulation
