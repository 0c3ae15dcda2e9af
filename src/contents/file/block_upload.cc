#include "contents/file/block_upload.h"

#include <fmt/format.h>

#include "contents/format/object_names.h"
#include "contents/format/pieces.h"

namespace fieldlock::contents {
namespace {

constexpr unsigned max_no_space_count = 5;

}  // namespace

std::vector<Block> make_blocks(const std::vector<WriteBuffer::EncodedUnit>& units) {
  std::vector<Block> blocks;
  std::uint64_t block_bytes = 0;
  for (const WriteBuffer::EncodedUnit& unit : units) {
    if (blocks.empty() || block_bytes + unit.range.length > max_block_bytes) {
      blocks.emplace_back();
      block_bytes = 0;
    }
    append_range(blocks.back().pieces, unit.range);
    blocks.back().parts.push_back(unit.buffer);
    block_bytes += unit.range.length;
  }
  return blocks;
}

Task<FileResult<PublishedBlock>> upload_block(FileContext& context, UploadTarget& target, Block block) {
  unsigned no_space_count = 0;
  for (unsigned failure_count = 1;; ++failure_count) {
    const ObjectId object{context.epoch, target.generation, target.publication, target.next_block_index++};
    PutRequest request{make_object_name(target.inode, object), block.parts};
    if (context.needs_signatures) {
      UploadSigning signing{target.inode,
                            target.generation,
                            target.publication,
                            {{object.index, get_encoded_size(block.pieces)}}};
      Result<std::vector<std::string>> signatures =
          co_await context.call(std::move(signing), target.credentials);
      if (!signatures) co_return std::unexpected(describe_lost_changes(target.inode, signatures.error()));
      if (!signatures->empty()) request.signature = std::move(signatures->front());
    }
    while (context.upload_count >= context.options.max_upload_count)
      co_await context.upload_waiters.wait(context.scheduler);
    StoreResult<> result;
    {
      const CountGuard upload{context.upload_count, &context.upload_waiters};
      result = co_await context.store.put_object(std::move(request));
    }
    if (result) co_return PublishedBlock{object.index, std::move(block.pieces)};

    context.record("file.upload_repeated");
    const StoreError& error = result.error();
    context.report_failure(error.message);
    if (error.kind == StoreErrorKind::no_space && ++no_space_count == max_no_space_count)
      co_return make_file_error(ENOSPC, error.message);
    // A denial waits too, because a wrong clock or key can be repaired.
    co_await context.back_off(failure_count);
  }
}

FileError describe_lost_changes(InodeId inode, const Error& error) {
  const int error_number = get_errno(error.status);
  const std::string reason =
      error.status == Status::lock_lost  ? "another client has taken its write lock"
      : error.status == Status::no_locks ? "the writer has lost a file lock"
      : error.status == Status::no_data  ? "the servers do not see its blocks in their store directory"
      : error.message.empty() ? fmt::format("the servers answered {}", get_status_name(error.status))
                              : error.message;
  return {error_number == ENOSPC || error_number == EDQUOT || error_number == EFBIG ? error_number : EIO,
          fmt::format("the unpublished changes of inode {} are lost: {}", std::to_underlying(inode), reason)};
}

}  // namespace fieldlock::contents
