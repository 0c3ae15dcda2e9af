#pragma once

// What a transaction asks of a participant: queries, whose answers (facts) it validates under locks, and
// steps, which it applies to its state as it is when the transaction commits.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/protocol/layout.h"
#include "common/protocol/mutation.h"
#include "common/protocol/totals.h"

namespace fieldlock {

struct EntryRow {
  InodeId inode{};
  FileType type = FileType::file;
  std::uint64_t link_id = 0;                 ///< Unique among the inode's links; 0 for its first.
  std::optional<VersionedTotals> accounted;  ///< A subdirectory's last report.
};

struct NamedEntry {
  std::string name;
  EntryRow entry;
};

struct ResultRow {
  std::uint64_t sequence_floor = 0;
  std::uint32_t epoch = 0;
  InodeId directory{};  ///< Unused. Version 0.1.0 stored the directory of a name.
  MutationResult result;
};

/// A shard that may store results of mutations on names which it no longer decides.
struct ResultSource {
  ShardId shard{};
  std::uint32_t latest_epoch = 0;         ///< No such mutation has a later request epoch.
  std::uint32_t latest_resent_epoch = 0;  ///< The same bound for those executed as a resent copy.
};

/// The results in an InstallResultsStep.
struct ResultHandover {
  struct Record {
    ClientId client{};
    std::uint64_t sequence = 0;  ///< 0: only the floor and the epoch count.
    ResultRow row;
  };
  std::uint32_t expired_epoch = 0;
  std::vector<Record> records;
};

struct NameQuery {
  struct Fact {
    enum class Placement : std::uint8_t { no_inode, not_directory, elsewhere, here, last = here };
    Placement placement = Placement::no_inode;
    std::optional<EntryRow> entry;
  };
  InodeId directory{};
  std::string name;
};

struct OwnershipQuery {
  struct Fact {
    std::optional<FileType> type;  ///< Absent if the inode does not exist.
    OwnershipGroup ownership;
  };
  InodeId inode{};
};

struct LinkTargetQuery {
  struct Fact {
    std::optional<FileType> type;  ///< Absent if the inode does not exist.
    bool is_full = false;
  };
  InodeId inode{};
};

/// Whether removing a link may remove the inode, if the earlier holders of its link lock all remove one too.
struct LastLinkQuery {
  using Fact = bool;
  InodeId inode{};
};

/// The parent of a directory; zero if it does not exist.
struct ParentQuery {
  using Fact = InodeId;
  InodeId directory{};
};

/// The directory's layout; without fragments if it does not exist.
struct LayoutQuery {
  using Fact = Layout;
  InodeId directory{};
};

/// The shards that contribute to a directory, its home first; none if it does not exist.
struct ContributorsQuery {
  using Fact = std::vector<ShardId>;
  InodeId directory{};
};

struct HasPartQuery {
  using Fact = bool;
  InodeId directory{};
};

struct PartRemovalQuery {
  struct Fact {
    bool has_entries = false;
    std::vector<ResultSource> result_sources;  ///< Empty if there are entries, and on the home shard.
  };
  InodeId directory{};
};

struct MtimeVersionQuery {
  using Fact = std::uint64_t;
  InodeId directory{};
};

/// Whether the client still holds `group` under `token`.
struct FenceQuery {
  using Fact = bool;
  InodeId inode{};
  Groups group = Groups::none;
  ClientId client{};
  FencingToken token{};
};

using Query =
    std::variant<NameQuery, OwnershipQuery, LinkTargetQuery, LastLinkQuery, ParentQuery, LayoutQuery,
                 ContributorsQuery, HasPartQuery, PartRemovalQuery, MtimeVersionQuery, FenceQuery>;

/// Binds a name, in place of any earlier binding.
struct PutEntryStep {
  InodeId directory{};
  std::string name;
  EntryRow entry;
  bool is_counted = true;  ///< False for both halves of a rename within the directory.
  bool is_replacement = false;
};
struct EraseEntryStep {
  InodeId directory{};
  std::string name;
  bool is_counted = true;
};

struct CreateDirectoryStep {
  InodeId directory{};
  Target name;
  OwnershipGroup ownership;
  Layout layout;
};
struct MoveDirectoryStep {
  InodeId directory{};
  Target name;
};
struct EraseDirectoryStep {
  InodeId directory{};
};

struct AddLinkStep {
  InodeId inode{};
  std::uint64_t link_id = 0;
  InodeId parent{};
};
struct MoveLinkStep {
  InodeId inode{};
  std::uint64_t link_id = 0;
  InodeId parent{};
};
/// Erases the inode with its last link.
struct RemoveLinkStep {
  InodeId inode{};
  std::uint64_t link_id = 0;
};

/// Creates the shard's part of a directory, unless it exists, and adds `ranges`. `entries` belong
/// to the last range.
struct ExtendPartStep {
  InodeId directory{};
  std::vector<HashRange> ranges;
  std::vector<NamedEntry> entries;
  bool merges_with_sibling = false;
};
struct ErasePartStep {
  InodeId directory{};
};
struct AddContributorStep {
  InodeId directory{};
  ShardId contributor{};
};
struct SetLayoutStep {
  InodeId directory{};
  Layout layout;
};
struct AddResultSourcesStep {
  InodeId directory{};
  std::vector<ResultSource> sources;
};
/// Occurs only in transactions that version 0.1.0 prepared.
struct InstallResultsStep {
  ResultHandover results;
};

using Step =
    std::variant<PutEntryStep, EraseEntryStep, CreateDirectoryStep, MoveDirectoryStep, EraseDirectoryStep,
                 AddLinkStep, MoveLinkStep, RemoveLinkStep, ExtendPartStep, ErasePartStep, AddContributorStep,
                 SetLayoutStep, InstallResultsStep, AddResultSourcesStep>;

}  // namespace fieldlock
