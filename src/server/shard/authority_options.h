#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "common/base/clock.h"
#include "common/base/ids.h"
#include "server/locking/file_lock_options.h"
#include "server/namespace/placement_options.h"
#include "server/namespace/result_options.h"
#include "server/shard/collection/collection_options.h"
#include "server/shard/contents/content_options.h"
#include "server/totals/totals_options.h"
#include "server/transaction/transaction_options.h"

namespace fieldlock {

/// Bounds and thresholds of one shard's authority.
struct AuthorityOptions {
  /// Keys with cached values. Above this, the oldest are recalled.
  std::size_t max_granted_key_count = 65'536;
  /// Memory for the cached rows of all shards that the server leads. Its shard loops divide it equally.
  std::size_t max_cached_bytes = std::size_t{128} << 20U;
  /// A directory's absent names are not granted while its names on the shard change more often than this.
  std::uint32_t max_absent_grant_changes_per_second = 32;
  /// Mutations in progress. More are refused.
  std::size_t max_mutation_count = 32'768;
  /// The queued requests of a server that is silent for this long are dropped.
  Duration requester_silence_timeout = 1s;
  /// Memory for the listings and xattr rows that are being read from the store. Further reads wait.
  std::size_t max_read_bytes = std::size_t{32} << 20U;
  /// An inode's xattrs are sent together up to this size. A larger value or list of names needs
  /// Selection::accepts_large_xattrs.
  std::size_t max_small_xattr_bytes = 2048;
  /// The longest time for which a reservation keeps a name from being replaced.
  Duration name_reservation_duration = 250ms;
  /// A fragment splits at this size, until its directory is spread over the servers.
  std::uint64_t split_entry_count = 1024;
  /// A smaller fragment splits after this many changes within one second.
  std::uint64_t split_changes_per_second = 2000;
  /// The loops that run this server's authorities; Node sets it. A hot directory uses one shard on each.
  std::uint32_t shard_loop_count = 1;
  /// A shard passes fragments of a directory to the other loops after this many changes within one second.
  std::uint64_t parallel_changes_per_second = 8000;
  /// The hashes of a stem spread over the servers when it has gained this many names on one shard.
  std::uint64_t stem_split_name_count = 4096;
  /// No part of a larger fragment moves, because its writers wait while a split counts its entries.
  std::uint64_t max_moved_fragment_entry_count = 100'000;
  /// A fragment moves in slices of at most this many entries. Each is one log entry and one message.
  std::uint64_t max_move_slice_entry_count = 4096;
  /// Of new directories.
  NameHashVersion name_hash_version = NameHashVersion::stem;
  /// Fragments merge when their directory has had fewer entries than this, and no change, for merge_delay.
  std::uint64_t merge_entry_count = 64;
  Duration merge_delay = 3s;
  /// Recovery and expiry yield to other work after this many rows.
  std::size_t slice_row_count = 1024;
  ContentOptions contents;
  PlacementOptions placement;
  ResultOptions results;
  FileLockOptions file_locks;
  CollectionOptions collection;
  TotalsOptions totals;
  TransactionOptions transactions;
  /// The contents of a removed inode are deleted when no mount has reported it open for this long.
  Duration content_retention = 45s;
  /// Returns secret random bits. Null: those of the kernel, which a simulation replaces to stay
  /// deterministic.
  std::uint64_t (*draw_secret)() = nullptr;
  void (*log_warning)(std::string_view message) = nullptr;
};

}  // namespace fieldlock
