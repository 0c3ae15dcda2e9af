#include "cli/maintenance/backup_verifier.h"

#include <utility>

namespace fieldlock {

OrError<> BackupVerifier::add_copied_page(ShardId shard, RowKind kind, const RowsQuery::Result& page) {
  ShardSums& sums = shards_.at(std::to_underlying(shard));
  sums.copied_row_count += page.block.row_count;
  sums.copied_digest += page.digest;
  if (kind == RowKind::entry) sums.copied_entry_count += page.block.row_count;
  if (kind != RowKind::part) return {};
  const std::optional<std::vector<KeyValue>> rows = decompress_rows(page.block);
  if (!rows) return make_failure("shard {} sent malformed rows", std::to_underlying(shard));
  for (const KeyValue& row : *rows) {
    const PartRow part = decode<PartRow>(row.value).value_or(PartRow{});
    for (const PartRow::OwnedFragment& fragment : part.fragments)
      sums.fragment_entry_count += fragment.entry_count;
  }
  return {};
}

Task<OrError<>> BackupVerifier::read_reference(ShardId shard, RowKind kind) {
  ShardSums& sums = shards_.at(std::to_underlying(shard));
  DigestQuery query{RowRange::for_kind(kind)};
  // The backup copies from the first replica, and one that fails leaves the list.
  for (std::vector<ServerId> servers; (servers = cut_.get_replicas(shard)).size() > 1;) {
    auto page = co_await cut_.query_replica(servers.back(), shard, query, /*is_resolved=*/true);
    if (!page) continue;
    sums.reference_row_count += page->row_count;
    sums.reference_digest += page->digest;
    if (!page->next_key) co_return {};
    query.range.begin = std::move(*page->next_key);
  }
  sums.has_reference = false;
  co_return {};
}

OrError<> BackupVerifier::check_completeness() const {
  for (std::size_t shard = 0; shard < shards_.size(); ++shard) {
    const ShardSums& sums = shards_[shard];
    if (sums.has_reference && sums.copied_digest != sums.reference_digest) {
      return make_failure(
          "the {} copied rows of shard {} differ from the {} rows of another replica; run `fieldlock scrub`",
          sums.copied_row_count, shard, sums.reference_row_count);
    }
    if (!sums.has_reference && sums.copied_entry_count != sums.fragment_entry_count) {
      return make_failure("shard {} returned {} names, but its directories count {}; run `fieldlock scrub`",
                          shard, sums.copied_entry_count, sums.fragment_entry_count);
    }
  }
  return {};
}

}  // namespace fieldlock
