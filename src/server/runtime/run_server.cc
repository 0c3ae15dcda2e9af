#include "server/runtime/run_server.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "common/base/check.h"
#include "common/base/prefaulted_heap.h"
#include "common/base/thread_placement.h"
#include "common/config/files.h"
#include "common/config/first_start_marker.h"
#include "common/config/membership_file.h"
#include "common/config/server_lock.h"
#include "common/net/local_socket.h"
#include "server/runtime/cpu_capacity.h"
#include "server/runtime/disk_supervisor.h"
#include "server/runtime/metrics/metrics_service.h"
#include "server/runtime/node_host.h"
#include "server/runtime/server_credentials.h"
#include "server/runtime/storage_recovery.h"
#include "server/runtime/thread_plan.h"

namespace fieldlock {
namespace {

sigset_t block_signals(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

/// Calls `on_reload` after each SIGHUP. It reads a file and verifies keys, which would stall the event loop.
std::jthread start_reload_thread(Action on_reload) {
  return std::jthread{[signals = block_signals({SIGHUP}),
                       on_reload = std::move(on_reload)](const std::stop_token& stop_token) mutable {
    const std::stop_callback wake_up{stop_token, [thread = pthread_self()] { pthread_kill(thread, SIGHUP); }};
    for (int signal_number = 0; sigwait(&signals, &signal_number) == 0 && !stop_token.stop_requested();)
      on_reload();
  }};
}

/// Stops a loop on SIGTERM or SIGINT: after a handover, or at once at the second signal. Threads that start
/// later inherit its signal mask.
class SignalWatcher final : public Watcher {
 public:
  explicit SignalWatcher(EventLoop& loop) : loop_(loop) {
    const sigset_t signals = block_signals({SIGTERM, SIGINT});
    descriptor_ = Descriptor{signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK)};
    check(loop.add_watcher(descriptor_.get(), EPOLLIN, *this), "epoll accepts a signalfd");
  }

  /// Precedes EventLoop::run.
  void set_host(NodeHost& host) { host_ = &host; }
  /// Returns an empty string unless the handover has yielded a record.
  [[nodiscard]] const std::string& get_stop_record() const { return stop_record_; }

  void deliver_input() override {
    // Above the timeouts of the handover, which does not end while a loop is stalled.
    constexpr Duration stop_timeout = 4s;
    signalfd_siginfo signal{};
    if (read(descriptor_.get(), &signal, sizeof(signal)) != sizeof(signal)) return;
    if (stop_timer_.is_pending()) return loop_.stop();
    log_info("handing over shards and sessions");
    stop_timer_ = {loop_.get_scheduler(), stop_timeout, [this] { loop_.stop(); }};
    host_->prepare_stop([this](std::string stop_record) {
      stop_record_ = std::move(stop_record);
      loop_.stop();
    });
  }

 private:
  EventLoop& loop_;
  Descriptor descriptor_;
  NodeHost* host_ = nullptr;
  Timer stop_timer_;
  std::string stop_record_;
};

OrError<ListeningSocket> open_address_sockets(const Address& address, bool uses_unix_sockets) {
  auto tcp = open_listening_socket(address);
  if (!tcp) return std::unexpected(tcp.error());
  auto local = uses_unix_sockets ? open_local_listening_socket(address) : Descriptor{};
  if (!local) return std::unexpected(local.error());
  return ListeningSocket{std::move(*tcp), std::move(*local)};
}

OrError<ListeningSockets> open_listening_sockets(const ServerConfig& config) {
  auto client = open_address_sockets(config.client_listen_address, config.uses_unix_sockets);
  if (!client) return std::unexpected(client.error());
  auto peer = open_address_sockets(config.peer_listen_address, config.uses_unix_sockets);
  if (!peer) return std::unexpected(peer.error());
  auto metrics =
      config.metrics_listen_address ? open_listening_socket(*config.metrics_listen_address) : Descriptor{};
  if (!metrics) return std::unexpected(metrics.error());
  return ListeningSockets{std::move(*client), std::move(*peer), std::move(*metrics)};
}

/// A killed predecessor can release its lock before its ports.
OrError<ListeningSockets> wait_for_listening_sockets(const ServerConfig& config) {
  for (const TimePoint deadline = BootClock::now() + 1s;; std::this_thread::sleep_for(20ms)) {
    auto sockets = open_listening_sockets(config);
    if (sockets || BootClock::now() >= deadline) return sockets;
  }
}

OrError<> write_pid_file(const std::filesystem::path& path) {
  const std::string contents = fmt::format("{}\n", getpid());
  const OrError<> replaced = replace_file(path, contents, public_file_mode);
  if (replaced) return replaced;
  // A full disk has no block for a new file.
  const Descriptor file{open(path.c_str(), O_WRONLY | O_CLOEXEC)};
  if (write(file.get(), contents.data(), contents.size()) != std::ssize(contents) ||
      ftruncate(file.get(), std::ssize(contents)) != 0)
    return replaced;
  return {};
}

OrError<> run_node(const ServerConfig& config, const StoredMap& stored_map, const TlsContext& tls,
                   ListeningSockets sockets, const DataDirectory& data_directory, StorageRecovery& recovery,
                   Action on_reload) {
  const LoopOptions loop_options = plan_loops(config, read_cpu_capacity(list_allowed_cpus()));
  set_up_thread_placement(config, loop_options);
  EventLoop loop;
  const auto signal_watcher = std::make_shared<SignalWatcher>(loop);
  const std::jthread reload_thread = start_reload_thread(std::move(on_reload));
  std::optional<MetricsService> metrics;
  if (sockets.metrics.is_open()) metrics.emplace(std::move(sockets.metrics), stored_map.data_directory);
  auto storage = data_directory.open_storage(std::bind_front(&EventLoop::post, &loop),
                                             has_first_start_marker(stored_map.server_directory));
  if (!storage) return std::unexpected(storage.error());
  if (auto deleted = delete_first_start_marker(stored_map.server_directory); !deleted) return deleted;
  // The node counts its wait after a restart from this time, and opening the storage may have taken long.
  loop.get_scheduler().set_time(BootClock::now(), read_wall_time_ns());
  const bool is_rebuilding = storage->is_rebuilding;
  set_allowed_cpus(config.loop_cpus);
  NodeHost host{loop, config, loop_options, stored_map, tls, std::move(sockets), std::move(*storage)};
  DiskSupervisor supervisor{loop.get_scheduler(), data_directory, is_rebuilding, [&host] {
                              return DiskSupervisor::Status{
                                  .storage = host.get_status().storage,
                                  .is_confirmed = host.is_confirmed(),
                                  .has_leaderless_shard = host.has_leaderless_shard()};
                            }};
  const auto metrics_timer =
      metrics ? metrics->start_publishing(loop.get_scheduler(),
                                          std::bind_front(&NodeHost::collect_metrics, &host),
                                          host.list_loop_clocks())
              : nullptr;
  signal_watcher->set_host(host);
  use_prefaulted_heap();
  place_thread(ThreadRole::event_loop);
  loop.run();
  recovery.begin_shutdown();
  place_thread(ThreadRole::worker);
  log_info("stopping");
  if (const auto written = data_directory.write_stop_record(signal_watcher->get_stop_record()); !written)
    log_warning(written.error());
  return {};
}

}  // namespace

OrError<> run_server(const std::filesystem::path& config_path) {
  const auto config = read_server_config(config_path);
  if (!config) return std::unexpected(config.error());
  const auto tls = create_server_tls_context(*config);
  if (!tls) return make_failure("{}: {}", config_path.string(), tls.error());
  if (const auto cpus = check_loop_cpus(*config); !cpus)
    return make_failure("{}: {}", config_path.string(), cpus.error());

  // The order of these steps lets each usual mistake fail before a file is created.
  const std::filesystem::path directory = std::filesystem::absolute(config_path).parent_path();
  if (auto unlocked = wait_for_unlocked_directory(directory); !unlocked) return unlocked;
  const auto cluster_map = read_current_map(directory, *config);
  if (!cluster_map) return std::unexpected(cluster_map.error());
  auto sockets = wait_for_listening_sockets(*config);
  if (!sockets) return std::unexpected(sockets.error());
  auto data_directory = DataDirectory::lock_directory(directory / config->data_directory, *config);
  if (!data_directory) return std::unexpected(data_directory.error());
  const auto lock = lock_server_directory(directory);
  if (!lock) return std::unexpected(lock.error());
  if (auto written = write_pid_file(directory / "pid"); !written) return written;
  const auto stored_map =
      reconcile_membership_files({*cluster_map, directory, directory / config->data_directory}, *config,
                                 data_directory->is_from_earlier_release());
  if (!stored_map) return std::unexpected(stored_map.error());
  data_directory->set_failure_tolerance(stored_map->cluster_map.failure_tolerance);

  log_info(fmt::format("starting server {} of {} with pid {}; clients on {}, peers on {}",
                       std::to_underlying(config->server), describe_cluster(*config), getpid(),
                       format_address(config->client_listen_address),
                       format_address(config->peer_listen_address)));
  StorageRecovery recovery{config_path};
  std::atomic<bool> has_new_store = false;
  OrError<> result =
      run_node(*config, *stored_map, *tls, std::move(*sockets), *data_directory, recovery, [&] {
        if (const auto changed = read_server_config(config_path);
            !changed || !changed->store || config->store)
          return reload_credentials(changed, *config, *tls);
        if (has_new_store.exchange(true)) return;
        log_info("restarting with the new content store");
        // After a clean stop, the shards need no server that is down.
        kill(getpid(), SIGTERM);
      });
  if (result && has_new_store) recovery.restart_process();
  return result;
}

}  // namespace fieldlock
