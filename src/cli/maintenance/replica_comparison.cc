#include "cli/maintenance/replica_comparison.h"

#include <algorithm>

#include "cli/maintenance/problem_text.h"

namespace fieldlock {
namespace {

struct ReplicaPage {
  ServerId server{};
  DigestQuery::Result page;
};

/// Returns the pages of those of `servers` that answer, in the same order.
Task<std::vector<ReplicaPage>> read_digests(Cut& cut, ShardId shard, std::vector<ServerId> servers,
                                            RowRange range) {
  std::vector<Result<DigestQuery::Result>> results(servers.size());
  std::ignore = co_await cut.get_session().run_tasks(
      servers.size(), servers.size(), [&](std::size_t index) -> Task<OrError<>> {
        results[index] = co_await cut.query_replica(servers[index], shard, DigestQuery{range});
        co_return {};
      });
  std::vector<ReplicaPage> pages;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (results[index]) pages.push_back({servers[index], std::move(*results[index])});
  }
  co_return pages;
}

/// Bisects a page on which two replicas differ. Returns nothing if one of them fails meanwhile.
Task<std::optional<std::string>> find_first_difference(Cut& cut, ShardId shard, std::vector<ServerId> servers,
                                                       RowRange range) {
  std::optional<std::string> key;
  for (std::uint32_t low = 1, high = range.max_row_count; low <= high;) {
    range.max_row_count = low + ((high - low) / 2);
    const std::vector<ReplicaPage> pages = co_await read_digests(cut, shard, servers, range);
    if (pages.size() < 2) co_return std::nullopt;
    const DigestQuery::Result& left = pages[0].page;
    const DigestQuery::Result& right = pages[1].page;
    if (left == right) {
      low = range.max_row_count + 1;
      continue;
    }
    high = range.max_row_count - 1;
    if (left.digest == right.digest) {
      key = std::min(left.next_key.value_or("\xff"), right.next_key.value_or("\xff"));
    } else {
      const bool has_equal_counts = left.row_count == right.row_count;
      key = has_equal_counts ? std::min(left.last_key, right.last_key)
                             : std::max(left.last_key, right.last_key);
    }
  }
  co_return key;
}

Task<ScrubProblem> describe_divergence(Cut& cut, ShardId shard, ServerId server, std::vector<ServerId> others,
                                       RowRange range) {
  const std::optional<std::string> key =
      co_await find_first_difference(cut, shard, {server, others.front()}, std::move(range));
  std::ranges::sort(others);
  std::vector<std::uint32_t> other_ids;
  for (const ServerId other : others) other_ids.push_back(std::to_underlying(other));
  ScrubProblem problem{.kind = "diverged_replica", .replica = ReplicaId{shard, server}};
  problem.message =
      fmt::format("shard {} on server {} differs from server{} {}", std::to_underlying(shard),
                  std::to_underlying(server), others.size() == 1 ? "" : "s", fmt::join(other_ids, ", "));
  if (key) problem.message += ", first in " + describe_row(*key);
  co_return problem;
}

}  // namespace

Task<OrError<>> compare_replicas(Cut& cut, ShardId shard, ScrubReport& report) {
  std::vector<ServerId> agreeing_servers = cut.get_replicas(shard);
  std::vector<ServerId> compared_servers;
  for (std::optional<std::string> begin = ""; begin && !agreeing_servers.empty();) {
    const RowRange range{*begin, "\xff"};
    const std::vector<ReplicaPage> pages =
        co_await read_digests(cut, shard, std::exchange(agreeing_servers, {}), range);
    // The leader, which is first, breaks a tie.
    const auto majority = std::ranges::max_element(pages, {}, [&](const ReplicaPage& candidate) {
      return std::ranges::count(pages, candidate.page, &ReplicaPage::page);
    });
    for (const auto& [server, page] : pages) {
      if (page == majority->page) agreeing_servers.push_back(server);
    }
    for (const auto& [server, page] : pages) {
      if (page == majority->page) continue;
      ScrubProblem problem = co_await describe_divergence(cut, shard, server, agreeing_servers, range);
      report.problems.push_back(std::move(problem));
      compared_servers.push_back(server);
    }
    if (!pages.empty()) begin = majority->page.next_key;
  }
  compared_servers.insert(compared_servers.end(), agreeing_servers.begin(), agreeing_servers.end());
  report.compared_replica_count += compared_servers.size();
  for (const ServerId voter : cut.get_session().get_cluster_map().get_voters(shard)) {
    if (std::ranges::count(compared_servers, voter) == 0) report.skipped_replicas.push_back({shard, voter});
  }
  co_return {};
}

}  // namespace fieldlock
