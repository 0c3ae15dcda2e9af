#pragma once

// What a transaction asks of a participant: queries, whose answers (facts) it validates under locks, and
// steps, which it applies to its state as it is when the transaction commits.

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/protocol/layout.h"
#include "common/protocol/mutation.h"
#include "common/protocol/totals.h"
#include "common/protocol/usage.h"

namespace fieldlock {

struct EntryRow {
  InodeId inode{};
  FileType type = FileType::file;
  std::uint64_t link_id = 0;                 ///< Unique among the inode's links; 0 for its first.
  std::optional<VersionedTotals> accounted;  ///< A subdirectory's last report.
  bool operator==(const EntryRow&) const = default;
};

struct NamedEntry {
  std::string name;
  EntryRow entry;
  bool operator==(const NamedEntry&) const = default;
};

struct ResultRow {
  std::uint64_t sequence_floor = 0;
  std::uint32_t epoch = 0;
  InodeId directory{};  ///< Unused. Version 0.1.0 stored the directory of a name.
  MutationResult result;
  bool operator==(const ResultRow&) const = default;
};

/// A shard that may store results of mutations on names which it no longer decides.
struct ResultSource {
  ShardId shard{};
  std::uint32_t latest_epoch = 0;         ///< No such mutation has a later request epoch.
  std::uint32_t latest_resent_epoch = 0;  ///< The same bound for those executed as a resent copy.
  bool operator==(const ResultSource&) const = default;
};

/// The results in an InstallResultsStep.
struct ResultHandover {
  struct Record {
    ClientId client{};
    std::uint64_t sequence = 0;  ///< 0: only the floor and the epoch count.
    ResultRow row;
    bool operator==(const Record&) const = default;
  };
  std::uint32_t expired_epoch = 0;
  std::vector<Record> records;
  bool operator==(const ResultHandover&) const = default;
};

struct NameQuery {
  struct Fact {
    enum class Placement : std::uint8_t { no_inode, not_directory, elsewhere, here, last = here };
    Placement placement = Placement::no_inode;
    std::optional<EntryRow> entry;
    bool operator==(const Fact&) const = default;
  };
  InodeId directory{};
  std::string name;
  auto operator<=>(const NameQuery&) const = default;
};

struct OwnershipQuery {
  struct Fact {
    std::optional<FileType> type;  ///< Absent if the inode does not exist.
    OwnershipGroup ownership;
    bool operator==(const Fact&) const = default;
  };
  InodeId inode{};
  auto operator<=>(const OwnershipQuery&) const = default;
};

struct LinkTargetQuery {
  struct Fact {
    std::optional<FileType> type;  ///< Absent if the inode does not exist.
    bool is_full = false;
    bool operator==(const Fact&) const = default;
  };
  InodeId inode{};
  auto operator<=>(const LinkTargetQuery&) const = default;
};

/// Whether removing a link may remove the inode, if the earlier holders of its link lock all remove one too.
struct LastLinkQuery {
  using Fact = bool;
  InodeId inode{};
  auto operator<=>(const LastLinkQuery&) const = default;
};

/// Whether the link is the oldest of the inode, and so counts its bytes.
struct OldestLinkQuery {
  using Fact = bool;
  InodeId inode{};
  std::uint64_t link_id = 0;
  auto operator<=>(const OldestLinkQuery&) const = default;
};

/// Whether the inode of `condition` exists and meets it.
struct UnchangedInodeQuery {
  using Fact = bool;
  UnlinkCondition condition;
  auto operator<=>(const UnchangedInodeQuery&) const = default;
};

/// The parent of a directory; zero if it does not exist.
struct ParentQuery {
  using Fact = InodeId;
  InodeId directory{};
  auto operator<=>(const ParentQuery&) const = default;
};

/// The directory's layout; without fragments if it does not exist.
struct LayoutQuery {
  using Fact = Layout;
  InodeId directory{};
  auto operator<=>(const LayoutQuery&) const = default;
};

/// The shards that contribute to a directory, its home first; none if it does not exist.
struct ContributorsQuery {
  using Fact = std::vector<ShardId>;
  InodeId directory{};
  auto operator<=>(const ContributorsQuery&) const = default;
};

struct HasPartQuery {
  using Fact = bool;
  InodeId directory{};
  auto operator<=>(const HasPartQuery&) const = default;
};

struct PartRemovalQuery {
  struct Fact {
    bool has_entries = false;
    std::vector<ResultSource> result_sources;  ///< Empty if there are entries, and on the home shard.
    bool operator==(const Fact&) const = default;
  };
  InodeId directory{};
  auto operator<=>(const PartRemovalQuery&) const = default;
};

struct MtimeVersionQuery {
  using Fact = std::uint64_t;
  InodeId directory{};
  auto operator<=>(const MtimeVersionQuery&) const = default;
};

/// The quotas that the shard's part of `directory` counts in.
struct QuotasQuery {
  using Fact = QuotaIds;
  InodeId directory{};
  auto operator<=>(const QuotasQuery&) const = default;
};

/// The shard's share of the count, modulo 2^64.
struct SubdirectoryCountQuery {
  using Fact = std::uint64_t;
  InodeId directory{};
  auto operator<=>(const SubdirectoryCountQuery&) const = default;
};

/// What a regular file brings to a directory with `quotas`, by a new link or by a move between quotas.
struct FileEntryQuery {
  struct Fact {
    /// The file would have links in different quotas, so a removal could move its bytes into one.
    bool is_refused = false;
    std::uint64_t byte_count = 0;
    bool operator==(const Fact&) const = default;
  };
  InodeId inode{};
  QuotaIds quotas;  ///< Unused for a move.
  bool is_move = false;
  auto operator<=>(const FileEntryQuery&) const = default;
};

/// Whether the client still holds `group` under `token`.
struct FenceQuery {
  using Fact = bool;
  InodeId inode{};
  Groups group = Groups::none;
  ClientId client{};
  FencingToken token{};
  auto operator<=>(const FenceQuery&) const = default;
};

/// Whether the lock lease has lost none of its file locks.
struct LockFenceQuery {
  using Fact = bool;
  std::uint64_t lease = 0;
  auto operator<=>(const LockFenceQuery&) const = default;
};

/// Whether the shard still awaits the execution of a DelegatedRename, and nothing there delays it.
struct DelegationQuery {
  using Fact = bool;
  ClientId client{};
  std::uint64_t sequence = 0;
  auto operator<=>(const DelegationQuery&) const = default;
};

using Query = std::variant<NameQuery, OwnershipQuery, QuotasQuery, SubdirectoryCountQuery, FileEntryQuery,
                           LinkTargetQuery, LastLinkQuery, ParentQuery, LayoutQuery, ContributorsQuery,
                           HasPartQuery, PartRemovalQuery, MtimeVersionQuery, FenceQuery, DelegationQuery,
                           LockFenceQuery, OldestLinkQuery, UnchangedInodeQuery>;
using AnyFact = std::variant<bool, std::uint64_t, InodeId, Layout, std::vector<ShardId>, NameQuery::Fact,
                             OwnershipQuery::Fact, LinkTargetQuery::Fact, PartRemovalQuery::Fact, QuotaIds,
                             FileEntryQuery::Fact>;

/// Binds a name, in place of any earlier binding.
struct PutEntryStep {
  InodeId directory{};
  std::string name;
  EntryRow entry;
  bool is_counted = true;  ///< False for both halves of a rename within the directory.
  bool is_replacement = false;
  bool operator==(const PutEntryStep&) const = default;
};
struct EraseEntryStep {
  InodeId directory{};
  std::string name;
  bool is_counted = true;
  bool operator==(const EraseEntryStep&) const = default;
};

struct CreateDirectoryStep {
  InodeId directory{};
  Target name;
  OwnershipGroup ownership;
  Layout layout;
  bool operator==(const CreateDirectoryStep&) const = default;
};
struct MoveDirectoryStep {
  InodeId directory{};
  Target name;
  bool operator==(const MoveDirectoryStep&) const = default;
};
struct EraseDirectoryStep {
  InodeId directory{};
  bool operator==(const EraseDirectoryStep&) const = default;
};

struct AddLinkStep {
  InodeId inode{};
  std::uint64_t link_id = 0;
  InodeId parent{};
  bool operator==(const AddLinkStep&) const = default;
};
struct MoveLinkStep {
  InodeId inode{};
  std::uint64_t link_id = 0;
  InodeId parent{};
  bool operator==(const MoveLinkStep&) const = default;
};
/// Erases the inode with its last link.
struct RemoveLinkStep {
  InodeId inode{};
  std::uint64_t link_id = 0;
  bool operator==(const RemoveLinkStep&) const = default;
};

/// Creates the shard's part of a directory, unless it exists, and adds `ranges`. `entries` belong
/// to the last range.
struct ExtendPartStep {
  InodeId directory{};
  std::vector<HashRange> ranges;
  std::vector<NamedEntry> entries;
  std::uint8_t merge_count = 0;  ///< How often the last range then merges with its sibling.
  bool operator==(const ExtendPartStep&) const = default;
};
struct ErasePartStep {
  InodeId directory{};
  bool operator==(const ErasePartStep&) const = default;
};
struct AddContributorStep {
  InodeId directory{};
  ShardId contributor{};
  bool operator==(const AddContributorStep&) const = default;
};
struct SetLayoutStep {
  InodeId directory{};
  Layout layout;
  bool operator==(const SetLayoutStep&) const = default;
};
struct AddResultSourcesStep {
  InodeId directory{};
  std::vector<ResultSource> sources;
  bool operator==(const AddResultSourcesStep&) const = default;
};
/// Occurs only in transactions that version 0.1.0 prepared.
struct InstallResultsStep {
  ResultHandover results;
  bool operator==(const InstallResultsStep&) const = default;
};

/// Stores the result of a mutation on the shard that its resent copies reach. See Mutation for the fields.
struct RecordResultStep {
  ClientId client{};
  std::uint64_t sequence = 0;
  std::uint64_t sequence_floor = 0;
  std::vector<SequenceRange> retained_sequences;
  std::uint32_t epoch = 0;  ///< The later of the mutation's and the one at its execution.
  bool is_resent = false;
  MutationResult result;
  bool operator==(const RecordResultStep&) const = default;
};

/// Lets the shard's part of a directory count in `quotas` too. It creates the part unless that exists.
struct TagPartStep {
  InodeId directory{};
  QuotaIds quotas;
  bool operator==(const TagPartStep&) const = default;
};
/// Adds to the shard's share of a quota's usage. The amounts in one transaction add up to zero.
struct ShiftUsageStep {
  QuotaId quota{};
  Usage amount;
  bool operator==(const ShiftUsageStep&) const = default;
};

using Step = std::variant<PutEntryStep, EraseEntryStep, CreateDirectoryStep, MoveDirectoryStep,
                          EraseDirectoryStep, AddLinkStep, MoveLinkStep, RemoveLinkStep, ExtendPartStep,
                          ErasePartStep, AddContributorStep, SetLayoutStep, InstallResultsStep,
                          AddResultSourcesStep, RecordResultStep, TagPartStep, ShiftUsageStep>;

}  // namespace fieldlock
