#pragma once

#include "common/protocol/mutation.h"
#include "simulation/client_process.h"
#include "simulation/request_generator.h"

namespace fieldlock::simulation {

/// A timeout that no call may reach on a healthy cluster.
inline constexpr std::chrono::milliseconds long_timeout = 30s;

/// Drives the clients. It knows nothing about faults, except that they end.
class Workload {
 public:
  /// Returns whether the servers may have erased the result of `mutation`.
  using ExpiryPredicate = std::function<bool(const ClientProcess& client, const Mutation& mutation)>;

  Workload(World& world, std::uint64_t seed, std::vector<ClientProcess*> clients, std::uint32_t server_count);

  /// Before `start`. `reader` polls inodes by handle, while the first client denies and allows the search of
  /// their ancestors.
  void add_handle_workers(ClientProcess& reader);
  // All before `start`.
  void add_acl_requests() { generator_.add_acl_factories(); }
  void add_publish_requests() { generator_.add_publish_factory(); }
  void add_quota_requests() { generator_.add_quota_factories(); }
  /// Builds the initial tree, and then starts the workers.
  void start();
  /// Without a predicate, every call that reports an expired result is a failure.
  void set_expiry_predicate(ExpiryPredicate predicate) { is_expiry_explained_ = std::move(predicate); }
  [[nodiscard]] bool is_started() const { return is_started_; }

  /// Replaces the session of client `index`, which gets no chance to clean up.
  void restart_client(std::size_t index);

  /// No worker begins a new step for `duration`.
  void suspend(Duration duration) { resume_time_ = world_.get_time() + duration; }

  /// Each worker resends its `unknown` mutations, makes a few more calls and stops. All must get an answer.
  void finish();
  [[nodiscard]] bool is_finished() const;
  /// Returns the calls after `finish` that got no answer, and the unexplained expired results.
  [[nodiscard]] const std::vector<std::string>& get_failures() const { return failures_; }

 private:
  enum class Role : std::uint8_t {
    mixed,
    cached_reader,
    locker,
    polled_reader,
    polled_writer,
    replacer,
    cleaner,
    handle_reader,
    ancestor_writer
  };

  struct Worker {
    ClientProcess* client = nullptr;
    Role role = Role::mixed;
    std::uint32_t remaining_call_count = 0;  ///< After `finish`.
    bool is_stopped = false;
    std::vector<HistoryRecord> unknown_calls;
  };

  using Continuation = ClientProcess::Continuation;

  void run_setup(std::vector<AnyRequest> requests, std::size_t index);
  void start_worker(Worker& worker);
  void schedule_step(Worker& worker);
  void run_step(Worker& worker);
  void run_request(Worker& worker, AnyRequest request, const Credentials& credentials);
  /// Creates a file and renames it onto the name that all replacers share.
  void run_replacement(Worker& worker);
  /// Creates a file, renames it and unlinks it. Its name and its inode are then often on different shards.
  void run_cleanup(Worker& worker);
  /// Removes the search permission of a directory, and restores it after a delay.
  void run_search_denial(Worker& worker);
  // `locks` are those that the worker has requested and not released.
  void acquire_lock(Worker& worker, std::vector<Lock> locks);
  void run_locked_writes(Worker& worker, const std::vector<Lock>& locks, std::uint64_t write_count);
  void release_lock(Worker& worker, std::vector<Lock> locks);
  void resend_unknown_call(Worker& worker, std::function<void()> resume);

  void execute(Worker& worker, AnyRequest request, const Credentials& credentials, Continuation continuation);
  Continuation track_result(Worker& worker, Continuation continuation);
  void add_failure(Worker& worker, std::string_view description, const HistoryRecord& record);
  std::chrono::milliseconds draw_timeout();
  Duration draw_think_time(Role role);

  World& world_;
  Random random_;
  RequestGenerator generator_;
  std::vector<ClientProcess*> clients_;
  std::uint32_t server_count_;
  Duration burst_interval_;
  std::uint32_t abandon_percent_;
  std::deque<Worker> workers_;
  std::vector<InodeId> initial_inodes_;
  std::uint64_t last_lock_scope_ = 0;
  bool is_started_ = false;
  Duration resume_time_{};
  ExpiryPredicate is_expiry_explained_;
  bool is_finishing_ = false;
  std::vector<std::string> failures_;
};

}  // namespace fieldlock::simulation
