#pragma once

// Reads that an authority answers. They check no permissions; the session server does. Status::stale means
// that the addressed inode does not exist.

#include <cstdint>
#include <optional>
#include <string>

#include "common/protocol/grant_messages.h"
#include "common/protocol/layout.h"
#include "common/protocol/reads.h"

namespace fieldlock {

struct ShardReadResult {
  Status status = Status::ok;      ///< Status::not_found: the name is absent.
  std::optional<Binding> binding;  ///< Of a name that is present.
  bool is_name_granted = false;
  /// For a name, present only if its inode is on the same shard and the selection needs no gather, or if the
  /// read was forwarded.
  std::optional<InodeValue> value;
  /// Granted groups that the holder must not grant to clients, because a recall is in progress. A later grant
  /// without this restriction lifts it.
  Groups retained_only = Groups::none;
  /// Present with any grant. The holder must record the grants before it handles the next message.
  std::optional<ServerLease> lease;
  /// This is only a notice, without any other field. The result comes from the shard of the inode.
  bool is_forwarded = false;
};

/// The lookup that a forwarded read of an inode completes.
struct ReadOrigin {
  ServerId server{};
  Incarnation incarnation{};
  std::uint8_t loop = 0;
  std::uint64_t request_id = 0;
  FileType type = FileType::file;  ///< Of the inode.
};

/// Reads an inode, or a name and its inode. Groups::dirstat waits for a gather that starts after the read.
struct ShardRead {
  using Result = ShardReadResult;
  InodeId inode{};
  std::string name;
  Selection selection;
  /// Set to request grants: the holder's time before the send.
  std::optional<TimePoint> sent_time;
  /// Unless 0, the authority first reserves `name` under this id of the sender. See NameReservations.
  std::uint64_t reservation_id = 0;
  /// The same call has found a name that is bound to `inode`, a non-directory. It therefore precedes the
  /// removal of the inode's last link, and need not wait for that.
  bool follows_lookup = false;
  /// If the inode of `name` is on another shard, the authority may forward the read of it.
  bool is_forwardable = false;
  /// Set in a forwarded read. Its reply goes there as that of the lookup, with a value only if the inode
  /// exists.
  std::optional<ReadOrigin> origin;
};

/// Lists the rest of the fragment that contains position.name_hash, up to position.end_hash and without
/// attributes. A page may be short or empty, and has at most one next position.
struct ShardList {
  using Result = ListPage;
  InodeId directory{};
  ListPosition position;
  std::uint32_t limit = 0;
};

struct ShardAttributesResult {
  std::vector<std::optional<Attributes>> attributes;  ///< For each inode; absent if it does not exist.
};
/// Reads simple groups of many inodes of one shard, past every cache.
struct ShardAttributes {
  using Result = ShardAttributesResult;
  std::vector<InodeId> inodes;
  Groups groups = Groups::none;
};

struct ShardTotals {
  using Result = TotalsResult;
  InodeId directory{};
};

struct ShardLayoutResult {
  Status status = Status::ok;  ///< Status::not_directory for other types.
  Layout layout;
};
struct ShardLayout {
  using Result = ShardLayoutResult;
  InodeId directory{};
};

}  // namespace fieldlock
