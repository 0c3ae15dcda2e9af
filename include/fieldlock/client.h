#pragma once

#include <chrono>
#include <cstdint>
#include <expected>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "fieldlock/file_lock_types.h"
#include "fieldlock/limits.h"
#include "fieldlock/monitoring.h"
#include "fieldlock/requests.h"
#include "fieldlock/status.h"
#include "fieldlock/types.h"

namespace fieldlock {

/// A mutation whose outcome is unknown. While it exists, the servers keep the mutation's result, for about
/// 15 minutes at most.
class PendingMutation;

struct Error {
  Status status = Status::unknown;
  bool is_cached = false;                    ///< The call sent no message.
  std::string message;                       ///< Detail for people; empty when the status says it all.
  std::shared_ptr<PendingMutation> pending;  ///< With Status::unknown: the argument of Client::resend.
};

template <class Value>
using Result = std::expected<Value, Error>;

/// Runs exactly once: on the calling thread if the call needs no message, else on an I/O thread. It may start
/// asynchronous calls and must not block. During ~Client, only the first 262,144 calls that callbacks start
/// run theirs.
template <class Value>
using Callback = std::move_only_function<void(Result<Value>)>;

struct CallOptions {
  Credentials credentials;
  std::chrono::milliseconds timeout{30'000};
  /// A mutation fails with Status::no_locks if one of these has lost a file lock. See FileLocks.
  std::vector<LockFence> lock_fences{};
  /// Of a read that root makes on behalf of a user: that user, for `fieldlock top` and the fair shares.
  std::optional<std::uint32_t> accounted_uid{};
  /// The name under which `fieldlock top` counts the call. Servers keep its last 128 bytes.
  std::shared_ptr<const std::string> job{};
  /// Of a create, a mkdir, a symlink, or a change of an inode's attributes: the reply also caches that inode
  /// and its new name for about 2 s, which saves the round trip of a stat that follows.
  bool should_cache_result = false;
};

struct ClusterOptions {
  std::uint32_t io_thread_count = 1;  ///< Shared by all sessions.
};

struct SessionOptions {
  std::optional<std::uint32_t> session_server;  ///< Left only if it fails. By default, sessions are balanced.
  std::size_t max_cached_grant_count = 65'536;
};

/// A drained or removed server holds no shard and serves no client, whether or not it runs.
enum class ServerState : std::uint8_t { up, catching_up, down, drained, removed };

struct ServerReport {
  std::uint32_t id = 0;
  std::string address;
  ServerState state = ServerState::down;
  std::uint32_t led_shard_count = 0;        ///< Shards that the server leads and serves.
  std::uint32_t preferred_shard_count = 0;  ///< Those among them whose preferred leader it is.
  std::vector<std::pair<std::string, std::uint64_t>> counters;  ///< Cumulative since the server started.
  std::string build_version;                                    ///< Empty if the server did not answer.
  bool is_stalled = false;  ///< It accepted the TCP connection and did not answer, so its process exists.
  bool is_at_connection_limit = false;  ///< It refuses new sessions, because it lacks file descriptors.
  bool is_disk_low = false;             ///< Further growth would leave it no room to compact its store.
  bool is_disk_full = false;            ///< Its writes wait for disk space, or are about to.
  bool is_out_of_space = false;  ///< It refuses growth with ENOSPC, because too few servers have disk space.
  bool is_rebuilding = false;    ///< It has discarded damaged data, and has not yet copied all its shards.
  /// Why it hands its shards and sessions to other servers: slow_round_trips, slow_reads, slow_syncs,
  /// store_unwritable, demoted or stopping. Empty if it does not.
  std::string degradation;
  std::uint32_t protocol_version = 0;  ///< The latest that its build has; 0 if it did not answer.

  [[nodiscard]] bool is_member() const {
    return state != ServerState::drained && state != ServerState::removed;
  }
};

/// If no server answered, shard_count is 0 and only `servers` is known.
struct ClusterStatus {
  std::uint32_t lease_ms = 0;
  std::uint32_t failure_tolerance = 0;
  std::uint32_t shard_count = 0;
  std::uint64_t membership_version = 0;
  bool is_membership_changing = false;
  std::vector<ServerReport> servers;
  std::vector<std::uint32_t> awaited_servers;    ///< Servers that a recovery election is waiting for.
  std::uint32_t shard_count_without_quorum = 0;  ///< Shards of which no majority of voters answered.

  [[nodiscard]] std::uint32_t get_serving_shard_count() const {
    std::uint32_t serving_shard_count = 0;
    for (const ServerReport& server : servers) serving_shard_count += server.led_shard_count;
    return serving_shard_count;
  }
  /// Pairs of servers that reach each other only through other servers, with the lower id first.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> failed_links;
  /// Why the content store keeps objects that no file needs, such as an incomplete backup.
  std::vector<std::string> store_warnings;
  /// The pairs of servers that avoid their link because it is slow or loses packets.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> slow_links;
  std::vector<std::string> critical_racks;  ///< The loss of any one of them leaves a shard without a quorum.
  std::uint32_t active_version = 0;         ///< The protocol version that the cluster runs.
  std::uint32_t min_client_version = 0;     ///< The cluster refuses clients that lack it.
};

/// One session: a connection, a lease and a grant cache. It connects on first use, and resends and fails over
/// by itself until a call's timeout. All methods are thread-safe. The destructor completes unfinished calls
/// with `retry` or `unknown`, and releases the session's grants and locks.
class Client {
 public:
  class Session;
  explicit Client(std::shared_ptr<Session> session);
  Client(Client&&) noexcept;
  Client& operator=(Client&&) noexcept;
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  ~Client();

  /// Blocking call: `client.call(Chmod{"/out/a.bam", 0640})`.
  template <class Request>
  [[nodiscard]] Result<typename Request::Reply> call(Request request, const CallOptions& options = {}) {
    return narrow<typename Request::Reply>(execute(std::move(request), options));
  }

  /// Asynchronous call. Calls in flight together may apply in any order.
  template <class Request>
  void call_async(Request request, const CallOptions& options, Callback<typename Request::Reply> callback) {
    execute_async(std::move(request), options,
                  [callback = std::move(callback)](Result<AnyReply> result) mutable {
                    callback(narrow<typename Request::Reply>(std::move(result)));
                  });
  }

  /// Equals call(Stat{location, groups}), and allocates nothing on a cache hit.
  [[nodiscard]] Result<StatReply> stat(const Location& location, Groups groups = Groups::all,
                                       const CallOptions& options = {});

  /// The forms of call and call_async for requests whose type is chosen at run time.
  [[nodiscard]] Result<AnyReply> execute(AnyRequest request, const CallOptions& options = {});
  void execute_async(AnyRequest request, const CallOptions& options, Callback<AnyReply> callback);

  /// Sends a mutation that ended with Status::unknown again. It applies once and returns its first result.
  [[nodiscard]] Result<AnyReply> resend(const std::shared_ptr<PendingMutation>& pending,
                                        std::chrono::milliseconds timeout = std::chrono::seconds{30});

  /// Makes the handle `inode` of a file act as an open descriptor, for all sessions of the cluster, until the
  /// result is destroyed. Under a restricted certificate, it then outlives the closing of an ancestor, and a
  /// call that asserts an open file keeps the access that this client has had to it. It sends no message.
  [[nodiscard]] std::shared_ptr<void> retain_handle(InodeId inode) const;

  /// Returns a value for Lock::scope that no other call in this process returns.
  [[nodiscard]] static LockScope make_lock_scope();

  /// Returns the credentials that a call acts under if it asserts `credentials`. The role of the certificate
  /// can squash root, or fix the user.
  [[nodiscard]] Credentials get_effective_credentials(Credentials credentials) const;

 private:
  friend class FileLocks;
  friend class SessionContentCalls;
  friend class SessionHandover;

  template <class Reply>
  static Result<Reply> narrow(Result<AnyReply> result) {
    if (!result) return std::unexpected(std::move(result.error()));
    return std::get<Reply>(std::move(*result));
  }

  std::shared_ptr<Session> session_;
};

/// The addresses and credentials of a cluster, and the I/O threads of its sessions. Thread-safe. Copies share
/// the threads, which run until the last copy and the last Client are destroyed.
class Cluster {
 public:
  class Runtime;

  /// Reads a client.toml. It contacts no server.
  [[nodiscard]] static Result<Cluster> open(const std::filesystem::path& config_path,
                                            const ClusterOptions& options = {});

  [[nodiscard]] Result<Client> open_session(const SessionOptions& options = {}) const;
  [[nodiscard]] std::uint32_t get_server_count() const;

  /// Asks every server directly, so it works without a quorum. A server that misses `timeout` is down.
  [[nodiscard]] Result<ClusterStatus> get_status(std::chrono::milliseconds timeout = std::chrono::seconds{
                                                     2}) const;

  /// Lets recovery elections proceed without `servers`, which must be down. Fails with `retry` if a shard has
  /// no quorum without them; the declaration then holds only if it can help another shard.
  [[nodiscard]] Result<void> declare_lost(const std::vector<std::uint32_t>& servers) const;

  /// Makes `server` hand over its shards and sessions, until it restarts or `is_demoted` is false. Fails with
  /// `busy` if failure_tolerance other servers are demoted.
  [[nodiscard]] Result<void> set_demoted(std::uint32_t server, bool is_demoted) const;

  // The monitoring calls need an admin certificate, and no quorum. docs/guide/monitoring.md describes them.

  [[nodiscard]] Result<ClusterReport<std::vector<SessionReport>>> list_sessions() const;
  /// Closes and returns the sessions of `client`. The servers that answer reject it for `duration`. Its
  /// grants still last until its lease expires.
  [[nodiscard]] Result<ClusterReport<std::vector<SessionReport>>> evict_client(
      std::uint64_t client, std::chrono::seconds duration) const;
  /// The same for every present and later client whose ClientProcess has `host`.
  [[nodiscard]] Result<ClusterReport<std::vector<SessionReport>>> evict_host(
      const std::string& host, std::chrono::seconds duration) const;
  /// Blocks for `interval`, which is at most a minute.
  [[nodiscard]] Result<ClusterReport<Activity>> sample_activity(std::chrono::milliseconds interval) const;
  [[nodiscard]] Result<ClusterReport<std::vector<LockReport>>> inspect_locks(
      const LockSelection& selection) const;
  /// Returns the latest entries of each server's log of slow operations, oldest first.
  [[nodiscard]] Result<ClusterReport<std::vector<SlowOperation>>> list_slow_operations() const;

 private:
  explicit Cluster(std::shared_ptr<Runtime> runtime);
  std::shared_ptr<Runtime> runtime_;
};

}  // namespace fieldlock
