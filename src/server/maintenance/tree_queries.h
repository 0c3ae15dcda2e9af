#pragma once

// The queries by which a client walks a subtree of a cut. docs/design/scans.md describes the walk.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/ids.h"
#include "server/maintenance/entry_filter.h"

namespace fieldlock {

class PairSource;

struct ScannedEntry {
  enum class Verdict : std::uint8_t {
    matches,
    differs,    ///< It is listed only because it is a directory.
    undecided,  ///< It needs a MatchQuery: its inode is on another shard, or far from the page's others.
    last = undecided
  };
  std::uint32_t directory_index = 0;  ///< In FindQuery::directories.
  std::string name;
  InodeId inode{};
  FileType type = FileType::file;
  Verdict verdict = Verdict::matches;
  std::optional<FoundAttributes> attributes;
};

/// Returns the subdirectories and the matches among one shard's names in `directories`.
struct FindQuery {
  static constexpr std::uint32_t max_page_row_count = 128 * 1024;

  struct RemotePart {
    std::uint32_t directory_index = 0;
    ShardId shard{};
  };
  struct Result {
    std::optional<std::string> next_key;
    std::uint32_t row_count = 0;  ///< The names that this page covers.
    std::vector<ScannedEntry> entries;
    /// In the first page: the other shards that have names of the directories whose home this shard is.
    std::vector<RemotePart> remote_parts;
  };
  std::vector<InodeId> directories;  ///< Sorted.
  std::string begin;                 ///< The previous page's next_key.
  std::uint32_t max_row_count = max_page_row_count;
  EntryFilter filter;
  bool with_attributes = false;
};

/// Returns the attributes of those of one shard's `inodes` that exist and meet
/// EntryFilter::matches_attributes.
struct MatchQuery {
  using Result = std::vector<std::optional<FoundAttributes>>;
  static constexpr std::size_t max_inode_count = 16 * 1024;
  std::vector<InodeId> inodes;  ///< Sorted. They may repeat.
  EntryFilter filter;
};

// These block.
[[nodiscard]] FindQuery::Result find_entries(const FindQuery& query, const PairSource& rows, ShardId shard);
[[nodiscard]] MatchQuery::Result match_inodes(const MatchQuery& query, const PairSource& rows);

}  // namespace fieldlock
