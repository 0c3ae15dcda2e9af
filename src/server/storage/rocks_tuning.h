#pragma once

#include <rocksdb/options.h>

#include <cstddef>

namespace fieldlock {

/// A checkpoint waits while level 0 has this many files of checkpoints that are not being compacted, because
/// each of them slows every lookup.
inline constexpr int max_level0_file_count = 24;

/// Returns the options of the store's database. journal/apply-path.md has the measurements behind them.
[[nodiscard]] rocksdb::Options make_rocks_options(std::size_t cache_byte_count, unsigned stagger_index = 0);

/// A compaction has a buffer of this size for each input file in level 0, and a catch-up leaves the whole
/// store there.
[[nodiscard]] std::size_t get_compaction_readahead_bytes(std::size_t level0_file_count);

/// Returns the options for writing a checkpoint's table. It is small and every lookup probes it, so its
/// filter and index are one block each, which needs no search for a partition.
[[nodiscard]] rocksdb::Options make_checkpoint_options(rocksdb::Options options);

}  // namespace fieldlock
