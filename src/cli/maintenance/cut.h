#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "cli/maintenance/commit_evidence.h"
#include "cli/maintenance/maintenance_session.h"

namespace fieldlock {

/// The client's side of a cut: the logs of all shards as they were at one instant, which is the state that a
/// power loss at that instant would leave. It stays readable while one of each shard's replicas runs.
class Cut {
 public:
  explicit Cut(MaintenanceSession& session) : session_(session), id_(CutId{session.draw_id()}) {}

  /// Takes the cut, runs `work`, and closes the cut.
  Task<OrError<>> run_with_cut(std::function<Task<OrError<>>()> work);
  /// Makes the later queries see the tree as the recovery from that power loss would. Fails during a restore.
  Task<OrError<>> resolve_transactions();
  /// Tells the servers which totals are still on their way. Follows resolve_transactions.
  Task<OrError<>> mark_unreported_parts();
  /// Tells the images which quotas exist, and which inodes the usage by owner includes.
  Task<OrError<>> mark_counted_usage();

  [[nodiscard]] MaintenanceSession& get_session() const { return session_; }
  [[nodiscard]] CutId get_id() const { return id_; }
  [[nodiscard]] const CutNotes& get_notes() const { return notes_; }
  [[nodiscard]] std::size_t get_shard_count() const { return positions_.size(); }
  [[nodiscard]] const CutPosition& get_position(ShardId shard) const {
    return positions_.at(std::to_underlying(shard));
  }
  /// Returns the servers that can still read `shard`, its leader first.
  [[nodiscard]] std::vector<ServerId> get_replicas(ShardId shard) const;
  /// Returns the longest time for which a server paused its writes, over all attempts.
  [[nodiscard]] Duration get_longest_pause() const { return longest_pause_; }

  /// Queries one replica as its log has it. A server that fails leaves the cut, unless only that copy is
  /// unreadable.
  template <class Query>
  Task<Result<typename Query::Result>> query_replica(ServerId server, ShardId shard, Query query,
                                                     bool is_resolved = false) {
    if constexpr (requires { query.range; })
      query.range.max_row_count = session_.limit_page_size(query.range.max_row_count);
    auto result = co_await session_.call<typename Query::Result>(
        server, ImageRequest{id_, shard, is_resolved, std::move(query)}, session_.get_options().timeout);
    if (!result) {
      drop_replica(server, shard, result.error());
    } else if constexpr (requires { result->row_count; }) {
      co_await session_.pace_rows(result->row_count);
    } else if constexpr (requires { result->block; }) {
      co_await session_.pace_rows(result->block.row_count);
    }
    co_return result;
  }

  /// Queries the first replica that answers.
  template <class Query>
  Task<OrError<typename Query::Result>> query_shard(ShardId shard, Query query) {
    for (std::vector<ServerId> servers; !(servers = get_replicas(shard)).empty();) {
      auto result = co_await query_replica(servers.front(), shard, query, is_resolved_);
      if (result) co_return std::move(*result);
    }
    co_return make_failure("no replica of shard {} is left; {}", std::to_underlying(shard), last_failure_);
  }

  /// Passes each page of query.range to `on_page`, which returns OrError<>.
  template <class Query, class Callback>
  Task<OrError<>> read_pages(ShardId shard, Query query, Callback on_page) {
    while (true) {
      auto page = co_await query_shard(shard, query);
      if (!page) co_return std::unexpected(std::move(page.error()));
      const OrError<> result = on_page(*page);
      if (!result || !page->next_key) co_return result;
      query.range.begin = std::move(*page->next_key);
    }
  }

  /// Visits the rows of `kind` in all shards, in no particular order.
  Task<OrError<>> read_rows(RowKind kind, std::function<void(ShardId, const KeyValue&)> visit);

 private:
  using StagedUnlink = CommitEvidence::StagedUnlink;

  Task<OrError<>> take_cut();
  Task<Result<void>> attempt_cut();
  /// Sends `request` to the servers of the cut, drops those that fail, and returns the others' replies.
  template <class Request>
  Task<std::map<ServerId, typename Request::Result>> call_servers(Request request);
  Task<Result<void>> choose_positions();
  Task<Result<void>> seal_images();
  /// Notes those of `unlinks` as committed whose link `shard`, their last agent, has removed.
  Task<OrError<>> add_committed_unlinks(ShardId shard, std::span<const StagedUnlink> unlinks,
                                        CommitEvidence& evidence);
  Task<OrError<>> send_notes();
  Task<> renew_periodically();
  void drop_server(ServerId server, const Error& error);
  void drop_replica(ServerId server, ShardId shard, const Error& error);

  MaintenanceSession& session_;
  CutId id_;
  std::vector<ServerId> servers_;
  std::vector<CutPosition> positions_;
  std::vector<std::vector<ServerId>> replicas_;  ///< Indexed by shard.
  CutNotes notes_;
  bool is_resolved_ = false;
  Duration longest_pause_{};
  std::string last_failure_;
};

}  // namespace fieldlock
