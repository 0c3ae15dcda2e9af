#include "cli/maintenance/cut.h"

#include <algorithm>
#include <map>
#include <set>

#include "client/errors.h"
#include "server/namespace/state/row_batch.h"
#include "server/namespace/usage_rows.h"

namespace fieldlock {
namespace {

constexpr Duration renewal_interval = cut_idle_timeout / 6;

std::unexpected<Error> make_shard_error(std::size_t shard, std::string_view reason) {
  return client::make_error(Status::retry, fmt::format("shard {} {}", shard, reason));
}

}  // namespace

template <class Request>
Task<std::map<ServerId, typename Request::Result>> Cut::call_servers(Request request) {
  const std::vector<ServerId> servers = servers_;
  auto results = co_await session_.broadcast(servers, std::move(request));
  std::map<ServerId, typename Request::Result> replies;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (results[index]) {
      replies.emplace(servers[index], std::move(*results[index]));
    } else {
      drop_server(servers[index], results[index].error());
    }
  }
  co_return replies;
}

void Cut::drop_server(ServerId server, const Error& error) {
  std::erase(servers_, server);
  last_failure_ = error.message;
}

void Cut::drop_replica(ServerId server, ShardId shard, const Error& error) {
  if (error.status != Status::not_found) return drop_server(server, error);
  std::erase(replicas_.at(std::to_underlying(shard)), server);
  last_failure_ = error.message;
}

std::vector<ServerId> Cut::get_replicas(ShardId shard) const {
  std::vector<ServerId> servers = replicas_.at(std::to_underlying(shard));
  std::erase_if(servers, [&](ServerId server) { return !std::ranges::binary_search(servers_, server); });
  return servers;
}

Task<OrError<>> Cut::run_with_cut(std::function<Task<OrError<>>()> work) {
  OrError<> result = co_await take_cut();
  if (result) {
    TaskScope renewal;
    renewal.spawn(renew_periodically());
    result = co_await work();
  }
  co_await call_servers(CloseCutRequest{id_});
  co_return result;
}

Task<> Cut::renew_periodically() {
  while (true) {
    co_await sleep_for(session_.get_scheduler(), renewal_interval);
    // A server that is merely slow stays in the cut.
    co_await session_.broadcast(servers_, RenewCutRequest{id_});
  }
}

Task<OrError<>> Cut::take_cut() {
  Scheduler& scheduler = session_.get_scheduler();
  const TimePoint deadline = scheduler.get_time() + session_.get_options().timeout;
  while (true) {
    last_failure_.clear();
    const Result<void> attempt = co_await attempt_cut();
    if (attempt) co_return {};
    const Error& error = attempt.error();
    if (error.status == Status::access_denied) co_return std::unexpected(error.message);
    if (scheduler.get_time() >= deadline) {
      co_return make_failure("cannot take a consistent cut: {}{}{}", error.message,
                             last_failure_.empty() ? "" : "; ", last_failure_);
    }
    // Writes run for most of the time, however many attempts fail.
    co_await sleep_for(scheduler, MaintenanceSession::retry_delay + (4 * longest_pause_));
  }
}

Task<Result<void>> Cut::attempt_cut() {
  Result<std::vector<ServerId>> servers = co_await session_.find_servers();
  if (!servers) co_return std::unexpected(std::move(servers.error()));
  servers_ = std::move(*servers);
  co_await call_servers(OpenCutRequest{id_});
  const Result<void> chosen = co_await choose_positions();
  co_return chosen ? co_await seal_images() : chosen;
}

// Every log is read twice, and the second round starts after the first has ended. If no log has changed, all
// ended at these positions between the rounds. Safety needs no pause, which only makes that likely.
Task<Result<void>> Cut::choose_positions() {
  const auto paused = co_await call_servers(PauseRequest{id_, session_.get_options().max_pause});
  const auto resumed = co_await call_servers(ResumeRequest{id_});
  const std::size_t shard_count = session_.get_cluster_map().shard_count;
  positions_.assign(shard_count, {});
  replicas_.assign(shard_count, {});
  for (const auto& [server, reply] : resumed) {
    longest_pause_ = std::max(longest_pause_, reply.pause_duration);
    for (const CutPosition& position : reply.positions) {
      const std::size_t shard = std::to_underlying(position.shard);
      if (shard >= shard_count || std::ranges::count(paused.at(server).positions, position) == 0) continue;
      positions_[shard] = position;
      replicas_[shard] = {server};
    }
  }
  for (std::size_t shard = 0; shard < shard_count; ++shard) {
    if (replicas_[shard].empty())
      co_return make_shard_error(shard, "has no leader, or wrote again before all servers had paused");
  }
  co_return {};
}

Task<Result<void>> Cut::seal_images() {
  const std::vector<std::vector<ServerId>> leaders = std::exchange(replicas_, {});
  replicas_.resize(leaders.size());
  for (const auto& [server, shards] : co_await call_servers(SealCutRequest{id_, positions_})) {
    for (const ShardId shard : shards) {
      const std::size_t index = std::to_underlying(shard);
      std::vector<ServerId>& replicas = replicas_.at(index);
      replicas.insert(server == leaders[index].front() ? replicas.begin() : replicas.end(), server);
    }
  }
  for (std::size_t shard = 0; shard < replicas_.size(); ++shard) {
    if (replicas_[shard].empty()) co_return make_shard_error(shard, "did not commit its last entry");
  }
  co_return {};
}

Task<OrError<>> Cut::read_rows(RowKind kind, std::function<void(ShardId, const KeyValue&)> visit) {
  co_return co_await session_.run_tasks(
      get_shard_count(), session_.get_concurrency(), [&](std::size_t index) {
        const auto shard = static_cast<ShardId>(index);
        return read_pages(shard, RowsQuery{RowRange::for_kind(kind)},
                          [&, shard](const auto& page) -> OrError<> {
                            const std::optional<std::vector<KeyValue>> rows = decompress_rows(page.block);
                            if (!rows)
                              return make_failure("shard {} sent malformed rows", std::to_underlying(shard));
                            for (const KeyValue& row : *rows) visit(shard, row);
                            return {};
                          });
      });
}

Task<OrError<>> Cut::send_notes() {
  if (encode(notes_).size() > max_client_frame_bytes * 3 / 4) {
    co_return make_failure("{} transactions and {} totals are in flight; repeat the command under less load",
                           notes_.committed_transactions.size(), notes_.unreported_parts.size());
  }
  co_await call_servers(AnnotateCutRequest{id_, notes_});
  co_return {};
}

Task<OrError<>> Cut::add_committed_unlinks(ShardId shard, std::span<const StagedUnlink> unlinks,
                                           CommitEvidence& evidence) {
  while (!unlinks.empty()) {
    const auto batch = unlinks.first(std::min(unlinks.size(), LookupQuery::max_key_count));
    unlinks = unlinks.subspan(batch.size());
    LookupQuery query;
    for (const StagedUnlink& unlink : batch) query.keys.push_back(make_key(RowKind::inode, unlink.inode));
    const auto values = co_await query_shard(shard, std::move(query));
    if (!values) co_return std::unexpected(values.error());
    if (values->size() != batch.size())
      co_return make_failure("shard {} sent malformed rows", std::to_underlying(shard));
    for (std::size_t index = 0; index < batch.size(); ++index) {
      if (!has_first_link((*values)[index].transform(decode_row<InodeRow>)))
        evidence.add_committed(batch[index].transaction);
    }
  }
  co_return {};
}

// A decision stays until every participant has durably applied it, and follows their durable votes. A staged
// transaction may have no decision yet, and is committed if its CommitCondition holds.
Task<OrError<>> Cut::resolve_transactions() {
  bool is_restoring = false;
  OrError<> result =
      co_await read_rows(RowKind::restore, [&](ShardId, const KeyValue&) { is_restoring = true; });
  if (!result) co_return result;
  if (is_restoring) co_return make_failure("the cluster holds an unfinished restore");
  CommitEvidence evidence;
  result = co_await read_rows(RowKind::decision, [&](ShardId /*shard*/, const KeyValue& row) {
    evidence.add_committed(parse_transaction_key(row.key));
  });
  if (!result) co_return result;
  result = co_await read_rows(RowKind::prepared, [&](ShardId shard, const KeyValue& row) {
    evidence.add_prepared_row(shard, row.key, row.value);
  });
  if (!result) co_return result;
  for (const auto& [shard, unlinks] : evidence.get_staged_unlinks()) {
    result = co_await add_committed_unlinks(shard, unlinks, evidence);
    if (!result) co_return result;
  }
  notes_.committed_transactions = evidence.list_committed();
  is_resolved_ = true;
  co_return co_await send_notes();
}

Task<OrError<>> Cut::mark_counted_usage() {
  notes_.counted_inode_ends.assign(get_shard_count(), {});
  const OrError<> result = co_await read_rows(RowKind::usage, [&](ShardId shard, const KeyValue& row) {
    const UsageRowKind kind = parse_usage_row_kind(row.key);
    if (kind == UsageRowKind::counted_end)
      notes_.counted_inode_ends[std::to_underlying(shard)] = decode<InodeId>(row.value).value_or(InodeId{});
    const auto quota = kind == UsageRowKind::definition ? decode<QuotaDefinition>(row.value) : std::nullopt;
    if (quota && quota->state != QuotaState::removed) notes_.quotas.push_back(*quota);
  });
  if (!result) co_return result;
  std::ranges::sort(notes_.quotas, {}, &QuotaDefinition::id);
  co_return co_await send_notes();
}

Task<OrError<>> Cut::mark_unreported_parts() {
  const OrError<> result = co_await read_rows(RowKind::unreported, [&](ShardId shard, const KeyValue& row) {
    notes_.unreported_parts.push_back({parse_inode_key(row.key), shard});
  });
  if (!result) co_return result;
  std::ranges::sort(notes_.unreported_parts);
  co_return co_await send_notes();
}

}  // namespace fieldlock
