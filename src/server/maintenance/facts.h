#pragma once

// Every redundancy of the namespace, as an equation. Rows contribute facts to the two sides of a key, and the
// namespace is consistent if both sides of every key have the same sum. Sums can be added in any order, so no
// row is ever looked up.

#include <absl/functional/function_ref.h>

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/protocol/totals.h"

namespace fieldlock {

struct PartId {
  InodeId directory{};
  ShardId shard{};
  auto operator<=>(const PartId&) const = default;
};

/// The comments give FactKey's details, then the counted side and the stored side.
enum class FactKind : std::uint8_t {
  link_count,           ///< type: names; the inode's link count
  link,                 ///< link id, parent: a name; the inode's record of it
  direct_totals,        ///< names and file sizes; the counters of the directory's parts
  nested_totals,        ///< the totals in the entries of subdirectories; the counters of the parts
  direct_contribution,  ///< shard: a reported part; its copy at the directory's home
  nested_contribution,  ///< shard: likewise
  recursive_totals,     ///< the contributions of a reported directory; the totals in its entry
  entry_count,          ///< shard: names; the sizes of the part's fragments
  fragment,             ///< shard, hash range: a fragment of the part; of the layout
  contributor,          ///< shard: a reported part; its registration at the directory's home
  directory_row,        ///< row kind: a directory's inode; its directory row or layout
  directory_name,       ///< name hash: a directory's entry; its own copy of the name
  xattr_count,          ///< extended attributes; the inode's count
  report_index,         ///< shard: an unreported part; its row in the index of those
  malformed_row,        ///< shard, row kind: a row that is undecodable or under a wrong key; nothing
  last = malformed_row,
};

enum class FactSide : std::uint8_t { counted, stored };

struct FactKey {
  InodeId inode{};
  FactKind kind = FactKind::link_count;
  std::uint64_t first_detail = 0;
  std::uint64_t second_detail = 0;
  auto operator<=>(const FactKey&) const = default;
};

struct Fact {
  FactKey key;
  FactSide side = FactSide::counted;
  Counts amount{.file_count = 1};  ///< A plain number is a file_count.
  /// Where the inode is, for reports, if the row says so. The name may be unknown.
  InodeId parent{};
  std::string_view name;
};

/// The sums of the facts with one key.
struct FactBalance {
  FactKey key;
  Counts counted;
  Counts stored;
  InodeId parent{};
  std::string name;

  void add(const FactBalance& other);
};

[[nodiscard]] FactBalance make_balance(const Fact& fact);

struct ImageContext;

/// Calls `visit` for each fact of one row.
void for_each_fact(std::string_view key, std::string_view value, const ImageContext& context,
                   absl::FunctionRef<void(const Fact&)> visit);

// A sketch has one sum for each bucket of keys. The terms of a balanced key cancel, and those of other keys
// cancel with a probability near 2^-64.
inline constexpr std::uint32_t sketch_bucket_count = 16384;

[[nodiscard]] std::uint64_t hash_fact_key(const FactKey& key);
[[nodiscard]] std::uint64_t compute_sketch_term(std::uint64_t key_hash, const Fact& fact);
[[nodiscard]] constexpr std::uint32_t get_sketch_bucket(std::uint64_t key_hash) {
  return (key_hash >> 32U) % sketch_bucket_count;
}

}  // namespace fieldlock
