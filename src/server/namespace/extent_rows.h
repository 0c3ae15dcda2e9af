#pragma once

// The rows of file contents. All are on the shard of their inode. docs/design/contents.md describes them.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "contents/format/object_names.h"
#include "server/namespace/rows.h"

namespace fieldlock {

/// The value of InodeRow::map_state.
struct MapState {
  static constexpr std::size_t optional_field_count = 7;

  /// Each acquisition of the write lease takes the next one, and so does a truncation without the lease.
  std::uint64_t generation = 0;
  /// These identify the latest publication. They outlast its lease, so that a repetition is recognized.
  std::uint64_t published_generation = 0;
  std::uint64_t publication_number = 0;
  std::uint64_t version = 0;               ///< See ContentSummary.
  std::uint64_t extent_end = 0;            ///< No extent ends beyond it.
  std::uint64_t extent_bytes = 0;          ///< The sum of the extents' lengths, without holes.
  ClientId holder{};                       ///< Of the write lease, or zero.
  std::uint64_t acquisition_sequence = 0;  ///< Of the holder's AcquireLease, or zero.
  /// The chunks from this index on are truncated, and await their trim.
  std::optional<std::uint64_t> first_trimmed_chunk;
  bool is_linkable = false;  ///< It was created nameless, and has never had a name.
  /// The leading bytes that come from the base wherever no extent covers them.
  std::uint64_t base_size = 0;
  std::uint64_t base_generation = 0;
  std::uint64_t hidden_base_bytes = 0;  ///< The sum of the extents' lengths below `base_size`, with holes.

  [[nodiscard]] std::uint64_t get_next_publication_number() const {
    return (published_generation == generation ? publication_number : 0) + 1;
  }
  bool operator==(const MapState&) const = default;
};

/// Returns the default state for a row that has none.
[[nodiscard]] MapState get_map_state(const InodeRow& row);
void set_map_state(InodeRow& row, const MapState& state);

/// A chunk without extents has no row.
struct ChunkRow {
  Extents extents;
};

/// The second byte of the key of a RowKind::pending_work.
enum class WorkKind : std::uint8_t {
  none = 0,
  dead_base = 'b',      ///< inode: DeadBaseRow
  dead_object = 'd',    ///< object: nothing; present while it has no live bytes
  nameless_file = 'n',  ///< inode: NamelessRow
  /// These two hold what is dead or sparse, but pinned or inherited.
  retained_base = 'p',
  retained_object = 'r',
  sparse_object = 's',  ///< object: nothing; present once it has shrunk to less than half of its data
  trim = 't',           ///< inode: nothing; present with MapState::first_trimmed_chunk
};

struct ObjectRow {
  std::uint64_t size = 0;        ///< In the store.
  std::uint64_t data_bytes = 0;  ///< The file bytes of its pieces.
  std::uint64_t live_bytes = 0;  ///< The sum of the lengths of the extents that refer to it.
  std::uint64_t birth = 0;       ///< ShardNamespace::pin_clock at its first reference.
  /// The same at the end of its last reference. It is present exactly while `live_bytes` is 0.
  std::optional<std::uint64_t> death;
  WorkKind pending_work = WorkKind::none;  ///< The kind of its row of pending work.
  FileRange file_range;                    ///< Of a block: it contains all pieces.
  bool operator==(const ObjectRow&) const = default;
};

struct NamelessRow {
  bool was_reported = false;  ///< A client has had it open since it lost its last name, or created it so.
};

/// A base of which no byte is visible any more.
struct DeadBaseRow {
  std::uint64_t generation = 0;
  std::uint64_t death = 0;  ///< As in ObjectRow.
};

std::string make_chunk_key(InodeId inode, std::uint64_t chunk_index);
std::string make_object_key(const ObjectKey& object);
/// Returns the common start of the keys of `kind`.
std::string make_work_key(WorkKind kind);
/// Returns a key beyond those of `kind`, and before those of the next.
std::string make_work_end_key(WorkKind kind);
std::string make_work_key(WorkKind kind, InodeId inode);
std::string make_work_key(WorkKind kind, const ObjectKey& object);

/// Returns the chunk index. parse_inode_key returns the inode.
std::uint64_t parse_chunk_key(std::string_view key);
ObjectKey parse_object_key(std::string_view key);
constexpr bool is_object_work(WorkKind kind) {
  return kind == WorkKind::dead_object || kind == WorkKind::sparse_object ||
         kind == WorkKind::retained_object;
}
inline WorkKind parse_work_kind(std::string_view key) { return static_cast<WorkKind>(key.at(1)); }
inline InodeId parse_work_inode(std::string_view key) { return parse_inode_key(key.substr(1)); }
inline ObjectKey parse_work_object(std::string_view key) { return parse_object_key(key.substr(1)); }

}  // namespace fieldlock
