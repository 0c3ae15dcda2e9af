#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "client/content_calls.h"
#include "contents/format/extent_arithmetic.h"
#include "contents/format/object_names.h"
#include "contents/format/pieces.h"
#include "simulation/client_process.h"
#include "simulation/server_process.h"

namespace fieldlock::simulation {

inline constexpr Duration lease_duration = ClusterMap{}.lease_duration;
inline constexpr Duration retention = AuthorityOptions{}.content_retention;

/// The result of a call, once it has ended.
template <class Value>
using Outcome = std::shared_ptr<std::optional<Result<Value>>>;

template <class Value>
Status get_status(const Result<Value>& result) {
  return result ? Status::ok : result.error().status;
}

/// Returns `size` bytes without a zero, which depend on `seed`.
inline std::string make_bytes(std::size_t size, std::size_t seed = 0) {
  std::string bytes(size, '\0');
  for (std::size_t index = 0; index < size; ++index)
    bytes[index] = static_cast<char>(1 + ((index + seed) % 251));
  return bytes;
}

/// A client that sends the protocol's calls one by one, without the file logic.
struct RawClient {
  RawClient(World& world, Network& network, History& history, std::uint64_t seed)
      : process(world, network, history, seed, {.server_count = 3, .first_server = ServerId{1}}) {}

  ClientProcess process;
  CallOptions options{.timeout = 10min};
  std::vector<LeaseRecall> recalls;
};

/// A write lease, as its holder knows it.
struct HeldLease {
  RawClient* client = nullptr;
  InodeId inode{};
  std::uint64_t generation = 1;
  std::uint64_t last_number = 0;

  Publication make_publication() { return {.generation = generation, .number = ++last_number}; }
  Publication make_write(std::uint64_t offset, std::string_view bytes, bool should_release = false) {
    Publication publication = make_publication();
    publication.payload_pieces = {{offset, bytes.size()}};
    append_piece(publication.payload, inode, offset, bytes);
    publication.mtime_ns = 1000;
    publication.should_release = should_release;
    return publication;
  }
  Publication make_truncation(std::uint64_t size) {
    Publication publication = make_publication();
    publication.new_size = size;
    return publication;
  }
};

/// Three real servers with a content store in memory. Server 0 leads shard 0.
class ContentCluster : public testing::Test {
 protected:
  void start_cluster(NodeOptions options = {}, std::uint32_t shard_count = 1) {
    options.cluster_map = {3, shard_count, 1};
    for (std::uint32_t index = 0; index < 3; ++index) {
      options.server = static_cast<ServerId>(index);
      servers.emplace_back(world, network, index + 1, options, SimulatedDiskOptions{})
          .set_content_store(bucket);
    }
    for (ServerProcess& server : servers) server.start();
    ASSERT_TRUE(world.run_until([&] { return std::ranges::all_of(servers, &ServerProcess::is_up); }, 30s));
    admin = &add_client();
    ASSERT_TRUE(execute(*admin, Chmod{"/", 0777}));
    epoch = call(*admin, StoreQuery{}).value().epoch;
    world.run_for(4s);
  }

  void TearDown() override {
    for (RawClient& client : clients_) client.process.crash();
    for (ServerProcess& server : servers) server.crash(true);
  }

  RawClient& add_client(std::optional<Principal> principal = std::nullopt) {
    RawClient& client = clients_.emplace_back(world, network, history_, clients_.size() + 100);
    if (principal) {
      client.options.credentials = principal->user;
      for (ServerProcess& server : servers)
        server.set_client_principal(client.process.get_host(), *principal);
    }
    client.process.start();
    return client;
  }

  /// It records recalls, answers them as alive, and sends reports.
  RawClient& add_mount() {
    RawClient& client = add_client();
    run_in_loop(client, [&client](ContentCalls& calls) {
      calls.set_recall_handler([&client](const LeaseRecall& recall) { client.recalls.push_back(recall); });
    });
    return client;
  }

  static void run_in_loop(RawClient& client, auto action) {
    client.process.run_after(0s, [&client, action = std::move(action)]() mutable {
      action(client.process.get_core().get_content_calls());
    });
  }

  template <class Value>
  static Outcome<Value> start_call(RawClient& client, auto start) {
    auto outcome = std::make_shared<std::optional<Result<Value>>>();
    run_in_loop(client, [outcome, start = std::move(start)](ContentCalls& calls) mutable {
      start(calls, [outcome](Result<Value> result) { *outcome = std::move(result); });
    });
    return outcome;
  }
  static Outcome<AnyReply> start_request(RawClient& client, AnyRequest request) {
    return start_call<AnyReply>(client,
                                [&client, request = std::move(request)](ContentCalls& /*calls*/, auto done) {
                                  client.process.get_core().execute(request, client.options, std::move(done));
                                });
  }
  static Outcome<std::uint64_t> start_step(RawClient& client, InodeId inode, ContentStep step) {
    return start_call<std::uint64_t>(client, [=, options = client.options](ContentCalls& calls, auto done) {
      calls.change_contents(inode, step, options, std::move(done));
    });
  }
  template <class Request>
  static auto start_file_call(RawClient& client, Request request) {
    return start_call<typename Request::Reply>(client,
                                               [=, options = client.options](ContentCalls& calls, auto done) {
                                                 calls.call_async(request, options, std::move(done));
                                               });
  }

  /// It polls often enough to measure latencies.
  bool wait_until(const auto& is_done) {
    const Duration deadline = world.get_time() + 1min;
    while (!is_done() && world.get_time() < deadline) world.run_for(200us);
    return is_done();
  }

  template <class Value>
  Result<Value> wait_for_result(const Outcome<Value>& outcome) {
    EXPECT_TRUE(wait_until([&] { return outcome->has_value(); }));
    return outcome->value_or(std::unexpected(Error{}));
  }

  template <class Request>
  Result<typename Request::Reply> execute(RawClient& client, Request request) {
    const Result<AnyReply> result = wait_for_result(start_request(client, std::move(request)));
    if (!result) return std::unexpected(result.error());
    return std::get<typename Request::Reply>(*result);
  }
  template <class Request>
  Result<typename Request::Reply> call(RawClient& client, Request request) {
    return wait_for_result(start_file_call(client, std::move(request)));
  }
  Status send_step(const HeldLease& lease, ContentStep step) {
    return get_status(wait_for_result(start_step(*lease.client, lease.inode, std::move(step))));
  }

  HeldLease create_file(RawClient& client, const std::string& path,
                        FileCreation creation = FileCreation::leased) {
    return {&client, execute(client, Create{.location = path, .file_creation = creation}).value().inode};
  }
  HeldLease acquire_lease(RawClient& client, InodeId inode) {
    return {&client, inode, wait_for_result(start_step(client, inode, AcquireLease{})).value()};
  }
  InodeId write_file(RawClient& client, const std::string& path, std::string_view bytes) {
    HeldLease lease = create_file(client, path);
    EXPECT_EQ(send_step(lease, lease.make_write(0, bytes, true)), Status::ok);
    return lease.inode;
  }

  /// Returns a publication of one block, which is in the store.
  Publication upload_block(HeldLease& lease, std::uint64_t offset, std::string_view bytes) {
    Publication publication = lease.make_publication();
    publication.blocks = {{0, {{offset, bytes.size()}}}};
    const ObjectId block{epoch, lease.generation, publication.number, 0};
    append_piece(bucket.objects[make_object_name(lease.inode, block)], lease.inode, offset, bytes);
    return publication;
  }

  Attributes get_attributes(const Location& location) {
    return execute(*admin, Stat{location}).value().attributes;
  }
  SizeGroup get_size_group(InodeId inode) { return get_attributes(inode).size.value(); }
  std::uint64_t get_directory_bytes(const char* path) {
    return get_attributes(path).dirstat.value().byte_count;
  }
  std::uint64_t get_probe_count(const char* name) { return world.get_counters().get(name); }

  /// Counts blocks and packs.
  std::size_t count_objects() {
    return std::ranges::count_if(bucket.objects, [&](const auto& object) {
      return object.first.starts_with(make_shard_prefix(epoch, ShardId{0}));
    });
  }

  /// Sends a request to the store as a client without the key.
  template <class Value>
  StoreResult<Value> request_store(auto send) {
    Scheduler scheduler;
    scheduler.set_time({}, admin->process.get_scheduler().get_wall_time_ns());
    MemoryObjectStore store{scheduler, bucket, false};
    std::optional<StoreResult<Value>> result;
    const auto run = [&]() -> Task<> { result = co_await send(store); };
    TaskScope tasks;
    tasks.spawn(run());
    while (!result) {
      scheduler.set_time(scheduler.get_time() + 1ms, scheduler.get_wall_time_ns());
      scheduler.run_ready();
    }
    return *result;
  }

  /// Returns what the signature of `mapped` yields.
  StoreResult<std::string> fetch_stored_bytes(InodeId inode, const MappedExtent& mapped) {
    const FileRange range = get_stored_range(mapped.extent);
    const std::string name = make_object_name(inode, std::get<PieceSource>(mapped.extent.source).object);
    return request_store<std::string>([&](ObjectStore& store) {
      return store.get_object({name, range.offset, range.length, mapped.signature, mapped.is_object_signed});
    });
  }

  /// An unreadable byte is '?'.
  std::string read_file(RawClient& client, InodeId inode, FileRange range = {0, std::uint64_t{1} << 26U}) {
    std::string bytes;
    while (range.length != 0) {
      const MapPage page = call(client, MapRead{inode, range}).value();
      if (page.range.length == 0) break;
      std::string part(page.range.length, '\0');
      for (const MappedExtent& mapped : page.extents) {
        const Extent& extent = mapped.extent;
        std::string whole(extent.range.length, '?');
        if (const auto* source = std::get_if<InlineSource>(&extent.source)) whole = source->bytes;
        if (std::holds_alternative<PieceSource>(extent.source))
          whole =
              decode_extent(inode, extent, fetch_stored_bytes(inode, mapped).value_or("")).value_or(whole);
        const FileRange overlap = intersect_ranges(extent.range, page.range);
        part.replace(overlap.offset - page.range.offset, overlap.length, whole,
                     overlap.offset - extent.range.offset, overlap.length);
      }
      bytes += part;
      range = {page.range.get_end(), range.length - page.range.length};
    }
    return bytes;
  }

  void cut_off_client(const RawClient& client) {
    for (Network::Host server = 0; server < servers.size(); ++server) {
      network.block(client.process.get_host(), server);
      network.block(server, client.process.get_host());
    }
  }

  World world{false};
  Network network{world, 1, 500us};
  MemoryBucket bucket;
  std::deque<ServerProcess> servers;
  RawClient* admin = nullptr;
  NamespaceEpoch epoch{};

 private:
  History history_;
  std::deque<RawClient> clients_;
};

}  // namespace fieldlock::simulation
