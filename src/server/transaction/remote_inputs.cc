#include "server/transaction/remote_inputs.h"

#include <algorithm>

#include "server/transaction/ownership_conditions.h"

namespace fieldlock {
namespace {

/// Between fetches of a layout whose change has not reached all of its shards.
constexpr Duration layout_retry_delay = 2ms;
constexpr std::size_t max_parent_guess_count = 16'384;
constexpr std::size_t max_replacement_directory_count = 16'384;

}  // namespace

const AnyFact* RemoteInputs::find_fact(ShardId shard, const Query& query, bool has_guess) {
  if (!facts_.empty()) {
    if (const auto fact = facts_.find({shard, query}); fact != facts_.end()) return &fact->second;
  }
  const NameQuery* name = get_destination_query(query);
  if (!has_guess || (name != nullptr && environment_.replacement_directories.contains(name->directory)))
    missing_facts_[shard].push_back(query);
  return nullptr;
}

void RemoteInputs::learn(ShardId shard, const std::vector<Query>& queries, Facts facts) {
  for (std::size_t index = 0; index < facts.values.size(); ++index) {
    if (const auto* query = std::get_if<ParentQuery>(&queries.at(index))) {
      if (environment_.parent_guesses.size() >= max_parent_guess_count) environment_.parent_guesses.clear();
      environment_.parent_guesses[query->directory] = std::get<InodeId>(facts.values[index]);
    }
    if (const NameQuery* name = get_destination_query(queries.at(index))) {
      auto& directories = environment_.replacement_directories;
      if (directories.size() >= max_replacement_directory_count) directories.clear();
      if (std::get<NameQuery::Fact>(facts.values[index]).entry) {
        directories.insert(name->directory);
      } else {
        directories.erase(name->directory);
      }
    }
    facts_[{shard, queries.at(index)}] = std::move(facts.values[index]);
  }
}

std::optional<InodeId> RemoteInputs::find_parent_guess(InodeId directory) const {
  const auto guess = environment_.parent_guesses.find(directory);
  return guess != environment_.parent_guesses.end() ? std::optional{guess->second} : std::nullopt;
}

std::optional<ShardId> RemoteInputs::find_name_shard(InodeId directory, std::uint64_t name_hash) {
  if (!name_shard_) name_shard_ = environment_.router.find_shard({directory, name_hash});
  if (!name_shard_) missing_layout_ = directory;
  return name_shard_;
}

void RemoteInputs::invalidate_layout(InodeId directory) { missing_layout_ = directory; }

PlanInputs::CacheLookup RemoteInputs::find_cached_ownership(InodeId directory) {
  if (std::ranges::count(uncacheable_directories_, directory) != 0) return {.is_unavailable = true};
  for (const auto& [used_directory, ownership] : used_ownerships_) {
    if (used_directory == directory) return {ownership};
  }
  if (environment_.cache.is_cached_non_directory(directory)) return {.is_unavailable = true};
  std::optional<OwnershipGroup> ownership = environment_.cache.find_ownership(directory);
  if (!ownership && !needs_exact_ownership_) {
    ownership = environment_.cache.find_ownership_lower_bound(directory);
    if (ownership) bounded_directory_ = directory;
  }
  if (ownership) {
    used_ownerships_.emplace_back(directory, *ownership);
  } else {
    missing_ownership_ = directory;
  }
  return {ownership};
}

std::vector<OwnershipCondition> RemoteInputs::make_conditions(const Credentials& credentials) const {
  std::vector<OwnershipCondition> conditions;
  for (const auto& [directory, ownership] : used_ownerships_)
    conditions.push_back(make_ownership_condition(directory, ownership, credentials));
  return conditions;
}

void RemoteInputs::require_exact_ownership() {
  if (!bounded_directory_) return;
  environment_.context.counters.record("txn.denied_by_lower_bound");
  needs_exact_ownership_ = true;
  missing_ownership_ = bounded_directory_;
}

std::uint64_t RemoteInputs::get_allocated_number() {
  if (!allocated_number_) allocated_number_.emplace(environment_.space.numbers);
  return allocated_number_->get();
}

void RemoteInputs::begin_run() {
  missing_facts_.clear();
  used_ownerships_.clear();
  missing_ownership_.reset();
  bounded_directory_.reset();
  missing_layout_.reset();
}

Task<> RemoteInputs::fetch_layout(InodeId directory) {
  if (layout_fetch_count_++ != 0) co_await sleep_for(environment_.context.scheduler, layout_retry_delay);
  const ShardLayoutResult result = co_await environment_.router.refresh_layout(directory);
  facts_.clear();
  // Without a layout, the home shard explains why.
  name_shard_ = result.status == Status::ok ? std::nullopt : std::optional{get_home_shard(directory)};
}

Task<> RemoteInputs::fetch_ancestors(InodeId directory, TransactionId transaction) {
  const auto make_fact_key = [](InodeId inode) {
    return std::pair{get_home_shard(inode), Query{ParentQuery{inode}}};
  };
  while (true) {
    directory = std::get<InodeId>(facts_.at(make_fact_key(directory)));
    if (directory == root_inode || directory == InodeId{} || facts_.contains(make_fact_key(directory)) ||
        find_parent_guess(directory)) {
      co_return;
    }
    const AcquireRequest request{.transaction = transaction, .queries = {ParentQuery{directory}}};
    const ShardId shard = get_home_shard(directory);
    learn(shard, request.queries, co_await environment_.router.call(shard, request));
  }
}

Task<> RemoteInputs::fetch_missing(TransactionId transaction) {
  if (missing_layout_) {
    co_await fetch_layout(*missing_layout_);
    co_return;
  }
  std::vector<Router::Pending<Facts>> calls;
  for (const auto& [shard, queries] : missing_facts_) {
    calls.push_back(
        environment_.router.call(shard, AcquireRequest{.transaction = transaction, .queries = queries}));
  }
  if (const std::optional<InodeId> directory = missing_ownership_) {
    // Otherwise, the grant of one directory could keep lapsing during the fetch of another.
    const bool is_first_fetch = std::ranges::count(fetched_directories_, *directory) == 0;
    if (is_first_fetch) {
      fetched_directories_.push_back(*directory);
      co_await environment_.cache.fetch_ownership(*directory);
    }
    if (!is_first_fetch || !environment_.cache.find_ownership(*directory)) {
      environment_.context.counters.record("txn.replica_unavailable");
      uncacheable_directories_.push_back(*directory);
    }
  }
  auto call = calls.begin();
  for (const auto& [shard, queries] : missing_facts_) learn(shard, queries, co_await *call++);
  for (const auto& [shard, queries] : missing_facts_) {
    for (const Query& query : queries) {
      if (const auto* parent_query = std::get_if<ParentQuery>(&query))
        co_await fetch_ancestors(parent_query->directory, transaction);
    }
  }
}

}  // namespace fieldlock
