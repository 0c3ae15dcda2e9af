#pragma once

#include <functional>
#include <vector>

#include "cli/maintenance/rate_limiter.h"
#include "client/direct_caller.h"
#include "common/net/or_error.h"
#include "server/maintenance/maintenance_messages.h"

namespace fieldlock {

struct MaintenanceOptions {
  /// Of one request, and of the attempts to take a cut or to find a leader.
  Duration timeout = 30s;
  /// The longest pause of writes in one attempt to take a cut.
  Duration max_pause = 100ms;
  std::uint32_t max_entries_per_second = 0;  ///< 0 is no limit.
  /// Receives the number of directory entries that have been processed.
  std::function<void(std::uint64_t)> on_progress = [](std::uint64_t /*entry_count*/) {};
};

/// Typed maintenance requests to the servers of one cluster.
class MaintenanceSession {
 public:
  /// Of the requests that do no bulk work.
  static constexpr Duration control_timeout = 5s;
  static constexpr Duration retry_delay = 100ms;
  using IndexedTask = std::function<Task<OrError<>>(std::size_t index)>;

  /// `server_count` is the number of servers that the transport knows at first.
  MaintenanceSession(client::DirectCaller& caller, std::uint32_t server_count, MaintenanceOptions options)
      : caller_(caller), server_count_(server_count), options_(std::move(options)) {}

  [[nodiscard]] Scheduler& get_scheduler() const { return caller_.get_scheduler(); }
  [[nodiscard]] const MaintenanceOptions& get_options() const { return options_; }
  [[nodiscard]] const ClusterMap& get_cluster_map() const { return cluster_map_; }
  [[nodiscard]] std::uint64_t draw_id() { return caller_.draw_id(); }
  /// Returns enough requests in flight to occupy the scan threads of every server.
  [[nodiscard]] std::size_t get_concurrency() const { return 4 * cluster_map_.get_members().size(); }

  /// Learns the newest cluster map, and returns the members that answered.
  Task<Result<std::vector<ServerId>>> find_servers();

  void add_progress(std::uint64_t entry_count) { options_.on_progress(entry_count_ += entry_count); }

  /// Starts to apply max_entries_per_second to a command that reads `rows_per_entry` rows for each entry.
  void limit_row_rate(std::size_t rows_per_entry) {
    row_limiter_ = RateLimiter{options_.max_entries_per_second * rows_per_entry};
  }
  /// Returns a page size of at most `row_count`, with which all requests in flight are half a second of work.
  [[nodiscard]] std::uint32_t limit_page_size(std::uint32_t row_count) const;
  /// Pauses for as long as the rate limit allots to `row_count` rows.
  Task<> pace_rows(std::uint64_t row_count);

  /// The message of an error names the server.
  template <class Reply>
  Task<Result<Reply>> call(ServerId server, MaintenanceRequest request, Duration timeout) {
    const Result<std::string> bytes = co_await exchange(server, encode(request), timeout);
    if (!bytes) co_return std::unexpected(bytes.error());
    std::optional<Reply> reply = decode<Reply>(*bytes);
    if (!reply) co_return make_server_error(server, Status::invalid_argument, "the reply is malformed");
    co_return std::move(*reply);
  }

  /// Sends `request` to all `servers` at once. The results are in the same order.
  template <class Request>
  Task<std::vector<Result<typename Request::Result>>> broadcast(std::vector<ServerId> servers,
                                                                Request request) {
    using Reply = typename Request::Result;
    std::vector<Result<Reply>> results(servers.size());
    std::ignore =
        co_await run_tasks(servers.size(), servers.size(), [&](std::size_t index) -> Task<OrError<>> {
          results[index] = co_await call<Reply>(servers[index], request, control_timeout);
          co_return {};
        });
    co_return results;
  }

  /// Tries the members in turn until one answers, or the timeout ends. Follows find_servers.
  template <class Request>
  Task<OrError<typename Request::Result>> call_any_server(Request request) {
    const TimePoint deadline = get_scheduler().get_time() + options_.timeout;
    while (true) {
      const std::vector<ServerId> members = cluster_map_.get_members();
      const std::size_t index = member_index_;
      auto result = co_await call<typename Request::Result>(members[index % members.size()], request,
                                                            get_attempt_timeout());
      if (result) co_return std::move(*result);
      const Status status = result.error().status;
      if ((status != Status::retry && status != Status::unknown) || get_scheduler().get_time() >= deadline)
        co_return std::unexpected(std::move(result.error().message));
      member_index_ = index + 1;
      co_await sleep_for(get_scheduler(), retry_delay);
    }
  }

  /// Sends a request of a CollectionCall to the authority of `shard`.
  template <class Request>
  Task<OrError<typename Request::Reply>> call_shard(ShardId shard, Request request) {
    OrError<CollectionResult> result = co_await call_any_server(
        CollectionRequest{shard, {std::move(request)}, get_attempt_timeout() * 9 / 10});
    if (!result) co_return std::unexpected(std::move(result.error()));
    if (!result->error.empty()) co_return std::unexpected(std::move(result->error));
    auto* reply = std::get_if<typename Request::Reply>(&result->reply);
    if (reply == nullptr)
      co_return make_failure("shard {} sent an unexpected reply", std::to_underlying(shard));
    co_return std::move(*reply);
  }

  /// Finds the servers, and returns whether the cluster has a content store.
  Task<OrError<bool>> query_store_presence();

  /// Runs `make_task` for the indexes below `task_count`, `concurrency` at a time. The first error cancels
  /// the other tasks.
  Task<OrError<>> run_tasks(std::size_t task_count, std::size_t concurrency, IndexedTask make_task);

 private:
  /// A silent server leaves time to try others.
  [[nodiscard]] Duration get_attempt_timeout() const { return options_.timeout / 3; }
  static std::unexpected<Error> make_server_error(ServerId server, Status status, std::string_view message);
  Task<Result<std::string>> exchange(ServerId server, std::string request, Duration timeout);

  client::DirectCaller& caller_;
  std::uint32_t server_count_;
  MaintenanceOptions options_;
  ClusterMap cluster_map_;
  std::uint64_t entry_count_ = 0;
  RateLimiter row_limiter_;
  std::size_t member_index_ = 0;  ///< Of the member that call_any_server tries first.
};

}  // namespace fieldlock
