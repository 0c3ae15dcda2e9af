#pragma once

#include <mutex>
#include <thread>

#include "cluster/support/batch_process.h"
#include "cluster/support/scenario.h"
#include "common/net/connection.h"
#include "common/protocol/client_messages.h"

namespace fieldlock {

/// Repeats a stat of the ownership of `location` until the cache of `client` answers it.
void cache_ownership(Client& client, const Location& location);

/// Repeats a read until the cache of its session answers it, and returns that reply.
nlohmann::json call_until_cached(BatchProcess& process, const nlohmann::json& request);

[[nodiscard]] nlohmann::json make_ownership_request(const std::string& path, std::size_t session = 0);

/// Sends SIGSTOP, and waits until the process has stopped.
void pause_process(const ChildProcess& process);

/// A faulty client that renews its lease but never acknowledges a revoke. It speaks the wire protocol, so it
/// knows exactly until when a client could answer from its cache.
class UnresponsiveHolder {
 public:
  UnresponsiveHolder(const std::filesystem::path& config_path, std::uint32_t server);
  UnresponsiveHolder(const UnresponsiveHolder&) = delete;
  UnresponsiveHolder& operator=(const UnresponsiveHolder&) = delete;
  ~UnresponsiveHolder() { loop_.stop(); }

  /// Reads the ownership of `inode` until it gets a grant, and returns the mode.
  std::uint32_t acquire_grant(InodeId inode);
  /// Returns when the latest grant ends or ended.
  [[nodiscard]] TimePoint get_grant_end_time();

 private:
  void renew_lease();
  void receive_frame(std::string_view frame);
  void apply_update(const LeaseUpdate& update);

  EventLoop loop_;
  Connection connection_;
  Timer renewal_timer_;
  std::uint64_t call_count_ = 0;

  std::mutex mutex_;
  std::uint64_t lease_epoch_ = 0;
  TimePoint lease_end_time_;
  TimePoint grant_end_time_;
  std::optional<ReadResult> result_;

  std::jthread thread_;
};

}  // namespace fieldlock
