#pragma once

// Every redundancy of the namespace, as an equation. Rows contribute summands to the two sides of a key, and
// the namespace is consistent if both sides of every key have the same sum. Sums can be added in any order,
// so no row is ever looked up.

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

/// The comments give EquationKey's details, then the counted side and the stored side.
enum class EquationKind : std::uint8_t {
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
  /// shard, hash of an ObjectId: the lengths of the extents that name it; the object's live bytes. For a
  /// pack, the key's inode is zero.
  live_bytes,
  owner_usage,  ///< shard, uid and gid: the inodes and their sizes; the shard's row. The key's inode is zero.
  quota_usage,  ///< quota: the counters of its tagged parts; the shards' rows
  quota_tags,   ///< quota: the subdirectories of its tagged parts; the tagged directories beneath its own
  object_work,  ///< shard, hash of the row's key: an object's pending work; the row for that
  malformed_row,  ///< shard, row kind: a row that is undecodable or under a wrong key; nothing
  last = malformed_row,
};

enum class EquationSide : std::uint8_t { counted, stored };

struct EquationKey {
  InodeId inode{};
  EquationKind kind = EquationKind::link_count;
  std::uint64_t first_detail = 0;
  std::uint64_t second_detail = 0;
  auto operator<=>(const EquationKey&) const = default;
};

struct Summand {
  EquationKey key;
  EquationSide side = EquationSide::counted;
  Counts amount{.file_count = 1};  ///< A plain number is a file_count.
  /// Where the inode is, for reports, if the row says so. The name may be unknown.
  InodeId parent{};
  std::string_view name;
};

/// The sums of the summands with one key.
struct EquationBalance {
  EquationKey key;
  Counts counted;
  Counts stored;
  InodeId parent{};
  std::string name;

  void add(const EquationBalance& other);
};

[[nodiscard]] EquationBalance make_balance(const Summand& summand);

struct ImageContext;

/// Calls `visit` for each summand of one row.
void for_each_summand(std::string_view key, std::string_view value, const ImageContext& context,
                      absl::FunctionRef<void(const Summand&)> visit);

// A sketch has one sum for each bucket of keys. The terms of a balanced key cancel, and those of other keys
// cancel with a probability near 2^-64.
inline constexpr std::uint32_t sketch_bucket_count = 16384;

[[nodiscard]] std::uint64_t hash_equation_key(const EquationKey& key);
[[nodiscard]] std::uint64_t compute_sketch_term(std::uint64_t key_hash, const Summand& summand);
[[nodiscard]] constexpr std::uint32_t get_sketch_bucket(std::uint64_t key_hash) {
  return (key_hash >> 32U) % sketch_bucket_count;
}

}  // namespace fieldlock
