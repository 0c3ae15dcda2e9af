#pragma once

// What a client can compute on the image of one replica: the rows of its shard at a cut.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/protocol/quota_messages.h"
#include "server/maintenance/equations.h"
#include "server/maintenance/row_block.h"
#include "server/maintenance/tree_queries.h"
#include "server/namespace/rows.h"

namespace fieldlock {

/// What one shard's image must know about the others. The lists are sorted.
struct CutNotes {
  std::vector<TransactionId> committed_transactions;
  std::vector<PartId> unreported_parts;
  std::vector<QuotaDefinition> quotas;      ///< Without removed ones.
  std::vector<InodeId> counted_inode_ends;  ///< By shard. See UsageRowKind::counted_end.
};

/// The first `max_row_count` rows with begin <= key < end. A page's next_key is absent if no row follows.
struct RowRange {
  std::string begin;
  std::string end;
  std::uint32_t max_row_count = 256 * 1024;

  [[nodiscard]] static RowRange for_kind(RowKind kind) {
    return {make_key(kind), make_key(static_cast<RowKind>(std::to_underlying(kind) + 1))};
  }
};

/// Returns the rows themselves. The page also ends at row_block_target_bytes.
struct RowsQuery {
  struct Result {
    std::optional<std::string> next_key;
    RowBlock block;
    std::uint64_t digest = 0;  ///< As in DigestQuery. The digests of pages add up.
  };
  RowRange range;
};

struct LookupQuery {
  using Result = std::vector<std::optional<std::string>>;
  static constexpr std::size_t max_key_count = 4096;
  std::vector<std::string> keys;
};

struct DigestQuery {
  struct Result {
    std::optional<std::string> next_key;
    std::string last_key;
    std::uint32_t row_count = 0;
    std::uint64_t digest = 0;
    bool operator==(const Result&) const = default;
  };
  RowRange range;
};

/// Sums the summands of the rows by bucket.
struct SketchQuery {
  struct Result {
    std::optional<std::string> next_key;
    std::uint32_t row_count = 0;
    Counts counts;                    ///< The names and the file sizes.
    std::vector<std::uint64_t> sums;  ///< Indexed by bucket; empty without rows.
  };
  RowRange range;
};

/// Sums the summands of the rows by key, for the keys in `buckets`.
struct BalanceQuery {
  struct Result {
    std::optional<std::string> next_key;
    std::uint32_t row_count = 0;
    std::vector<EquationBalance> balances;
  };
  RowRange range;
  std::vector<std::uint32_t> buckets;
};

using ImageQuery =
    std::variant<RowsQuery, LookupQuery, DigestQuery, SketchQuery, BalanceQuery, FindQuery, MatchQuery>;

/// The arguments of a query beside the rows.
struct ImageContext {
  ShardId shard{};
  const ClusterMap& cluster_map;
  const CutNotes& notes;
};

class PairSource;

/// Returns the encoded Result of `query`. Blocks.
[[nodiscard]] std::string evaluate_query(const ImageQuery& query, const PairSource& rows,
                                         const ImageContext& context);

}  // namespace fieldlock
