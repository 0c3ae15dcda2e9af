#include "server/session/file_call_checks.h"

#include <algorithm>

#include "common/base/overloaded.h"
#include "fieldlock/limits.h"

namespace fieldlock {
namespace {

/// Each range of a publication can be a piece, and add two checksums.
constexpr std::uint64_t max_block_size =
    max_block_bytes + (checksum_bytes * ((max_block_bytes / unit_bytes) + (2 * max_publication_range_count)));

bool is_valid_request(const UploadSigning& signing) {
  return signing.generation != 0 && signing.blocks.size() <= max_publication_block_count &&
         std::ranges::all_of(signing.blocks,
                             [](const BlockUpload& block) { return block.size <= max_block_size; });
}

bool is_valid_request(const RetentionReport& report) {
  return report.inodes.size() <= max_reported_file_count &&
         std::ranges::all_of(report.inodes, [&](InodeId inode) {
           return get_home_shard(inode) == get_home_shard(report.inodes.front());
         });
}

bool is_valid_request(const auto& /*request*/) { return true; }

}  // namespace

InodeId get_addressed_inode(const FileCall& call) {
  return std::visit(Overloaded{[](const StoreQuery& /*query*/) { return root_inode; },
                               [](const ObjectSigning& /*signing*/) { return root_inode; },
                               [](const RecallAnswer& answer) { return answer.recall.inode; },
                               [](const RetentionReport& report) {
                                 return report.inodes.empty() ? root_inode : report.inodes.front();
                               },
                               [](const auto& request) { return request.inode; }},
                    call.request);
}

bool is_valid_file_call(const FileCall& call) {
  return call.credentials.supplementary_gids.size() <= max_supplementary_gid_count &&
         std::visit([](const auto& request) { return is_valid_request(request); }, call.request);
}

}  // namespace fieldlock
