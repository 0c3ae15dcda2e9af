#include "server/maintenance/image_queries.h"

#include <xxhash.h>

#include <bitset>
#include <map>

#include "common/base/codec.h"
#include "server/maintenance/shard_image.h"

namespace fieldlock {
namespace {

/// Keeps a page well below the frame limit.
constexpr std::size_t max_page_balance_count = 8192;

/// Visits the rows of a page, until `visit` returns false for its last one. Returns the next page's key.
std::optional<std::string> scan_page(const PairSource& rows, const RowRange& range,
                                     PairSource::Visitor visit) {
  std::optional<std::string> next_key;
  std::uint32_t row_count = 0;
  bool is_full = false;
  rows.scan(range.begin, range.end, [&](std::string_view key, std::string_view value) {
    if (is_full) {
      next_key.emplace(key);
      return false;
    }
    is_full = !visit(key, value) || ++row_count >= std::min(range.max_row_count, RowRange{}.max_row_count);
    return true;
  });
  return next_key;
}

std::uint64_t hash_row(std::string_view key, std::string_view value) {
  return XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size()));
}

struct QueryEvaluation {
  const PairSource& rows;
  const ImageContext& context;

  RowsQuery::Result operator()(const RowsQuery& query) const {
    RowBlockBuilder builder;
    std::uint64_t digest = 0;
    auto next_key = scan_page(rows, query.range, [&](std::string_view key, std::string_view value) {
      builder.add_row(key, value);
      digest += hash_row(key, value);
      return !builder.is_full();
    });
    return {std::move(next_key), builder.compress_rows(), digest};
  }

  LookupQuery::Result operator()(const LookupQuery& query) const {
    LookupQuery::Result values;
    for (const std::string& key : query.keys) {
      if (values.size() < LookupQuery::max_key_count) values.push_back(find_value(rows, key));
    }
    return values;
  }

  FindQuery::Result operator()(const FindQuery& query) const {
    return find_entries(query, rows, context.shard);
  }
  MatchQuery::Result operator()(const MatchQuery& query) const { return match_inodes(query, rows); }

  DigestQuery::Result operator()(const DigestQuery& query) const {
    DigestQuery::Result page;
    page.next_key = scan_page(rows, query.range, [&](std::string_view key, std::string_view value) {
      page.digest += hash_row(key, value);
      page.last_key.assign(key);
      ++page.row_count;
      return true;
    });
    return page;
  }

  SketchQuery::Result operator()(const SketchQuery& query) const {
    SketchQuery::Result page{.sums = std::vector<std::uint64_t>(sketch_bucket_count)};
    const auto add_summand = [&](const Summand& summand) {
      const std::uint64_t key_hash = hash_equation_key(summand.key);
      page.sums[get_sketch_bucket(key_hash)] += compute_sketch_term(key_hash, summand);
      if (summand.key.kind == EquationKind::direct_totals && summand.side == EquationSide::counted)
        page.counts.add(summand.amount);
    };
    page.next_key = scan_page(rows, query.range, [&](std::string_view key, std::string_view value) {
      for_each_summand(key, value, context, add_summand);
      ++page.row_count;
      return true;
    });
    if (page.row_count == 0) page.sums.clear();
    return page;
  }

  BalanceQuery::Result operator()(const BalanceQuery& query) const {
    std::bitset<sketch_bucket_count> is_selected;
    for (const std::uint32_t bucket : query.buckets) is_selected.set(bucket % sketch_bucket_count);
    std::map<EquationKey, EquationBalance> balances;
    const auto add_summand = [&](const Summand& summand) {
      if (is_selected[get_sketch_bucket(hash_equation_key(summand.key))])
        balances[summand.key].add(make_balance(summand));
    };
    BalanceQuery::Result page;
    page.next_key = scan_page(rows, query.range, [&](std::string_view key, std::string_view value) {
      for_each_summand(key, value, context, add_summand);
      ++page.row_count;
      return balances.size() < max_page_balance_count;
    });
    for (auto& [key, balance] : balances) page.balances.push_back(std::move(balance));
    return page;
  }
};

}  // namespace

std::string evaluate_query(const ImageQuery& query, const PairSource& rows, const ImageContext& context) {
  return std::visit([&](const auto& typed) { return encode(QueryEvaluation{rows, context}(typed)); }, query);
}

}  // namespace fieldlock
