#pragma once

// The stored form of the namespace. Each key starts with a RowKind; its numbers are big-endian, so that keys
// sort like them. Values use base/codec.h, so a change to a row changes the store's format version.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/protocol/content_rows.h"
#include "common/protocol/reads.h"
#include "common/protocol/steps.h"
#include "common/protocol/transaction_messages.h"

namespace fieldlock {

enum class RowKind : std::uint8_t {
  xattrs = 'A',     ///< inode: std::vector<Xattr>
  chunk = 'C',      ///< inode, chunk index: ChunkRow
  directory = 'D',  ///< directory: DirectoryRow
  entry = 'E',      ///< directory, name hash, name: EntryRow
  part = 'F',       ///< directory: PartRow
  inode = 'I',      ///< inode: InodeRow
  link = 'L',       ///< inode, link id: LinkRow
  /// root: NamespaceIdentity; root, 'f': DirectoryFingerprint; root, 't': DirectoryToken; root, 's', on any
  /// shard: unused since format 5
  identity = 'N',
  object = 'O',          ///< ObjectKey: ObjectRow
  removal = 'R',         ///< inode, generation: StoredRemoval
  final_xattrs = 'S',    ///< inode: unused since format 5, and erased with its removal record
  pending_work = 'W',    ///< See WorkKind.
  explicit_locks = 'X',  ///< inode: std::vector<ExplicitHold>
  layout = 'Y',          ///< directory: Layout
  // A new authority reads all rows of the following kinds. Nothing reads them later.
  allocator = 'a',        ///< The first counter value that is not reserved.
  ended_term = 'b',       ///< transaction with only a coordinator: the latest Term whose prepares are refused
  collection = 'c',       ///< See CollectionRowKind.
  decision = 'd',         ///< transaction: the participants of a commit that are not known to have applied it
  expired_epoch = 'e',    ///< The latest request epoch whose results were dropped.
  file_lock_lease = 'f',  ///< encoded client: see FileLockService
  file_lock = 'g',        ///< encoded file and owner: its pid and LockRanges
  holder = 'h',           ///< server: see HolderRegistry; present while it may hold cached values
  lost_lock_lease = 'k',  ///< encoded LockLeaseId: the same; see LostLockLeases
  latest_epoch = 'l',     ///< A recent request epoch, at which the cluster resumes.
  restore = 'm',          ///< RestoreMarker; present while a restore loads the shard
  absent_names = 'n',     ///< directory: nothing; present while absent names of it may be granted
  prepared = 'p',         ///< transaction: PreparedRow
  usage = 'q',            ///< See UsageRowKind.
  result = 'r',           ///< client, slot: sequence, ResultRow; client: SequenceSet, epoch
  handle_key = 's',       ///< HandleKey; only on the root's shard. No backup has it.
  result_sources = 't',   ///< directory: std::vector<ResultSource>
  unreported = 'u',       ///< directory: nothing; present while PartRow::is_unreported
};
inline constexpr std::string_view recovered_row_kinds = "abcdefghklmnpqrstu";

struct InodeRow {
  /// A SizeGroup without its ContentSummary.
  struct Size {
    std::uint64_t size = 0;
    std::int64_t mtime_ns = 0;
    std::int64_t atime_ns = 0;
    std::int64_t ctime_ns = 0;
    std::uint64_t written_size = 0;
    bool operator==(const Size&) const = default;
  };
  /// Rows of format version 1 end before `content`, those of version 2 before `recovery`, and those of
  /// version 4 before `map_state`.
  static constexpr std::size_t optional_field_count = 3;

  FileType type = FileType::file;
  OwnershipGroup ownership;
  LinkGroup link;
  XattrGroup xattr;
  Size size;
  std::string link_target;
  std::uint64_t oldest_link_id = 0;
  /// The ends of the list of LinkRows, which holds the other links by age; 0 if there are none.
  std::uint64_t first_extra_link_id = 0;
  std::uint64_t last_extra_link_id = 0;
  bool has_explicit_locks = false;
  ContentState content;
  RecoveryState recovery;
  /// An encoded MapState, or empty. Most calls copy it without decoding it. See extent_rows.h.
  std::string map_state;

  /// Returns whether the data directory may hold the generations from `generation` to `last_generation`.
  [[nodiscard]] bool may_have_contents() const { return size.written_size != 0 || content != ContentState{}; }

  /// Returns the simple groups among `groups` that apply to the type.
  [[nodiscard]] Attributes select(InodeId inode, Groups groups) const;

  /// Returns a copy whose times are differences from the link group's change time. Most are then a few bytes
  /// instead of nine.
  [[nodiscard]] InodeRow make_encoded_form() const;
  void restore_from_encoded_form();
};

struct LinkRow {
  InodeId parent{};
  std::uint64_t previous_link_id = 0;
  std::uint64_t next_link_id = 0;
};

struct StoredRemoval {
  /// Rows of format version 2 end before `final_size`.
  static constexpr bool has_optional_last_field = true;

  RemovalRow row;
  std::optional<FinalSize> final_size;  ///< Only in the record of a removed inode's current generation.
};

struct ExplicitHold {
  ClientId client{};
  Groups groups = Groups::none;
  bool is_exclusive = false;
  FencingToken token{};
};

/// One shard's share of a directory: its fragments there, if any, and its counters. The home shard always has
/// one.
struct PartRow {
  struct OwnedFragment {
    HashRange range;
    std::uint64_t entry_count = 0;
  };
  /// Rows of format version 4 end before `quotas`.
  static constexpr bool has_optional_last_field = true;

  std::vector<OwnedFragment> fragments;
  Contribution contribution;
  /// On the home shard, the directory's entry lacks its latest totals; elsewhere, the home lacks
  /// `contribution`.
  bool is_unreported = false;
  QuotaIds quotas;  ///< The tags: `contribution.direct` counts in these, unless they are removed.

  [[nodiscard]] OwnedFragment* find_fragment(std::uint64_t name_hash);
};

struct DirectoryRow {
  struct Contributor {
    ShardId shard{};
    Contribution accounted;         ///< Unused for the home shard, whose part is read directly.
    std::uint64_t mtime_floor = 0;  ///< Its mtime up to this version predates `mtime_ns`.
  };
  /// Rows of format version 1 end before `skip_pointer`.
  static constexpr bool has_optional_last_field = true;

  std::string name;
  std::vector<Contributor> contributors;  ///< The home shard first.
  std::int64_t mtime_ns = 0;
  std::int64_t atime_ns = 0;
  std::int64_t ctime_ns = 0;
  InodeId skip_pointer{};  ///< Zero, or an ancestor at the latest rollup. See AncestorCache.

  [[nodiscard]] Contributor* find_contributor(ShardId shard);
};

/// When a transaction whose coordinator has a durable staged row is committed.
struct CommitCondition {
  static constexpr bool has_optional_last_field = true;

  std::vector<ShardId> participants;  ///< All of them have a durable prepared row.
  /// Unless zero, the only participant is the last agent and has no such row. It has removed the first link
  /// of this inode instead, which no other transaction can do while the staged row locks the link's name.
  InodeId unlinked_inode{};
  bool operator==(const CommitCondition&) const = default;
};

struct PreparedRow {
  /// Rows of format version 1 end before `commit_condition`.
  static constexpr bool has_optional_last_field = true;

  PreparedWork work;
  CommitCondition commit_condition;  ///< Only in the row that a coordinator stages.
};

/// Returns whether the inode exists and has the link with which it was created.
[[nodiscard]] inline bool has_first_link(const std::optional<InodeRow>& row) {
  return row && row->link.link_count != 0 && row->oldest_link_id == 0;
}

std::string make_key(RowKind kind);
std::string make_key(RowKind kind, InodeId inode);
std::string make_key(RowKind kind, const TransactionId& transaction);
std::string make_holder_key(ServerId server);
std::string make_link_key(InodeId inode, std::uint64_t link_id);
inline std::string make_identity_key() { return make_key(RowKind::identity, root_inode); }
inline std::string make_fingerprint_key() { return make_identity_key() + 'f'; }
inline std::string make_token_key() { return make_identity_key() + 't'; }
std::string make_removal_key(ContentId content);
std::string make_result_key(ClientId client, std::optional<std::uint64_t> slot);
/// `name_hash` may be name_hash_end, for the end of a range.
std::string make_entry_key(InodeId directory, std::uint64_t name_hash, std::string_view name);

InodeId parse_inode_key(std::string_view key);
ServerId parse_holder_key(std::string_view key);
/// Returns the link id.
std::uint64_t parse_link_key(std::string_view key);
ContentId parse_removal_key(std::string_view key);
TransactionId parse_transaction_key(std::string_view key);
std::pair<ClientId, std::optional<std::uint64_t>> parse_result_key(std::string_view key);
ListPosition parse_entry_key(std::string_view key);

}  // namespace fieldlock
