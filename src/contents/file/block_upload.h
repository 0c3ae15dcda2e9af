#pragma once

#include <vector>

#include "contents/file/file_context.h"
#include "contents/file/write_buffer.h"

namespace fieldlock::contents {

/// The bytes of one new object.
struct Block {
  std::vector<FileRange> pieces;
  std::vector<SharedBytes> parts;
};

/// Divides `units` into blocks of at most max_block_bytes.
[[nodiscard]] std::vector<Block> make_blocks(const std::vector<WriteBuffer::EncodedUnit>& units);

/// The publication that blocks belong to.
struct UploadTarget {
  InodeId inode{};
  std::uint64_t generation = 0;
  std::uint64_t publication = 0;
  Credentials credentials;
  std::uint64_t next_block_index = 0;  ///< Each attempt takes a new name.
};

/// Yields once the block is durable. It waits out outages and denials, and fails if the store is full or the
/// write lock has ended.
Task<FileResult<PublishedBlock>> upload_block(FileContext& context, UploadTarget& target, Block block);

/// For a refusal of a publication. Only a lack of space keeps its errno.
[[nodiscard]] FileError describe_lost_changes(InodeId inode, const Error& error);

}  // namespace fieldlock::contents
