#include "cli/cluster/store_addition.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "cli/cluster/cluster_files.h"
#include "cli/cluster/server_process.h"
#include "cli/cluster/store_check.h"
#include "common/config/files.h"
#include "common/config/store_config.h"
#include "contents/store/backends/directory_backend.h"
#include "fieldlock/client.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;

/// A server that is paused for longer restarts when it continues.
constexpr Duration restart_timeout = 20s;

/// Each start of a server writes that file.
fs::file_time_type read_start_time(const fs::path& server_directory) {
  std::error_code error;
  return fs::last_write_time(server_directory / "pid", error);
}

OrError<> append_store_table(const fs::path& config_path, const StoreConfig& store) {
  const OrError<std::string> text = read_file(config_path);
  if (!text) return std::unexpected(text.error());
  return replace_file(config_path, *text + '\n' + format_store_table(store), private_file_mode);
}

/// A server that already has its store only reloads its certificate. They restart one at a time, because
/// after a simultaneous restart they would wait for any server that is down.
OrError<> restart_servers(const fs::path& cluster_directory, const std::vector<ServerConfig>& servers,
                          Duration timeout) {
  auto cluster = Cluster::open(get_client_config_path(cluster_directory));
  if (!cluster) return std::unexpected(cluster.error().message);
  for (const ServerConfig& config : servers) {
    const auto server = std::to_underlying(config.server);
    const fs::path directory = get_server_directory(cluster_directory, server);
    const std::optional<ServerProcess> process = ServerProcess::find_server(directory);
    if (!process) continue;
    const fs::file_time_type start_time = read_start_time(directory);
    if (OrError<> sent = process->send_signal(SIGHUP); !sent) return sent;
    const auto has_restarted = [&] {
      if (read_start_time(directory) == start_time) return false;
      const auto status = cluster->get_status();
      return status && status->servers.at(server).state == ServerState::up;
    };
    for (const TimePoint deadline = BootClock::now() + timeout;
         BootClock::now() < deadline && !has_restarted();)
      std::this_thread::sleep_for(20ms);
  }
  return {};
}

}  // namespace

OrError<> add_directory_store(const fs::path& cluster_directory, const fs::path& store_directory,
                              const std::function<void(uid_t)>& prepare_directory) {
  const OrError<Descriptor> lock = lock_cluster_directory(cluster_directory);
  if (!lock) return std::unexpected(lock.error());
  const OrError<ClusterConfigs> configs = read_local_cluster(cluster_directory);
  if (!configs) return std::unexpected(configs.error());
  const auto get_config_path = [&](const ServerConfig& config) {
    return get_server_config_path(get_server_directory(cluster_directory, std::to_underlying(config.server)));
  };
  // An interrupted or concurrent call has chosen the store if any file names one.
  const auto configured = std::ranges::find_if(
      configs->servers, [](const ServerConfig& config) { return config.store.has_value(); });
  const StoreConfig store =
      configured != configs->servers.end() ? *configured->store : StoreConfig{{store_directory}};
  if (configured == configs->servers.end()) {
    struct stat owner{};
    if (const fs::path path = get_config_path(configs->servers.front()); ::stat(path.c_str(), &owner) != 0)
      return make_file_failure("examine", path);
    prepare_directory(owner.st_uid);
    const fs::path object_directory = get_object_directory(store_directory);
    const bool is_new = !is_present(object_directory);
    if (OrError<> prepared = prepare_store(store); !prepared) return prepared;
    if (is_new && owner.st_uid != 0 && ::chown(object_directory.c_str(), owner.st_uid, owner.st_gid) != 0)
      return make_file_failure("give the servers' user", object_directory);
  }
  bool has_changed = false;
  for (const ServerConfig& config : configs->servers) {
    if (config.store) continue;
    if (OrError<> appended = append_store_table(get_config_path(config), store); !appended) return appended;
    has_changed = true;
  }
  return restart_servers(cluster_directory, configs->servers, has_changed ? restart_timeout : Duration{});
}

}  // namespace fieldlock
