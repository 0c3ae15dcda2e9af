#include "server/session/file_lock_checks.h"

#include <algorithm>
#include <string>

#include "common/base/overloaded.h"
#include "fieldlock/limits.h"
#include "server/session/authorization.h"

namespace fieldlock {
namespace {

bool is_valid_access(const FileAccess& access) {
  return access.credentials.supplementary_gids.size() <= max_supplementary_gid_count;
}

}  // namespace

std::vector<std::pair<InodeId, FileAccess*>> list_file_accesses(FileLockCall& call) {
  std::vector<std::pair<InodeId, FileAccess*>> accesses;
  if (auto* query = std::get_if<FileLockQuery>(&call.request)) {
    accesses.emplace_back(query->file.inode, &query->access);
  } else if (auto* batch = std::get_if<FileLockBatch>(&call.request)) {
    for (FileLockChange& change : batch->changes) {
      if (change.access) accesses.emplace_back(change.file.inode, &*change.access);
    }
  }
  return accesses;
}

Status validate_file_lock_call(const FileLockCall& call, const ClusterMap& cluster_map) {
  if (std::to_underlying(call.shard) >= cluster_map.shard_count) return Status::stale;
  const auto is_on_shard = [&](LockedFile file) { return get_home_shard(file.inode) == call.shard; };
  const auto is_valid_change = [&](const FileLockChange& change) {
    return is_on_shard(change.file) && is_valid_ranges(change.ranges) &&
           (!change.access || is_valid_access(*change.access));
  };
  const auto is_valid_wait = [&](const FileLockWait& wait) {
    return std::to_underlying(wait.shard) < cluster_map.shard_count;
  };
  const bool is_valid = std::visit(
      Overloaded{
          [&](const FileLockBatch& batch) {
            return std::max({batch.changes.size(), batch.cancelled_wait_ids.size(), batch.waits.size()}) <=
                       max_file_lock_batch_size &&
                   std::ranges::all_of(batch.changes, is_valid_change) &&
                   std::ranges::all_of(batch.waits, is_valid_wait);
          },
          [](const FileLockPoll& /*poll*/) { return true; },
          [](const FileLockWaitQuery& /*query*/) { return true; },
          [&](const FileLockReleaseNotice& notice) { return is_on_shard(notice.file); },
          [&](const FileLockQuery& query) {
            return is_on_shard(query.file) && is_valid_access(query.access) &&
                   (!query.range || is_valid_ranges({*query.range}));
          },
      },
      call.request);
  return is_valid ? Status::ok : Status::invalid_argument;
}

void restrict_file_lock_call(const Principal& principal, ClientId client, FileLockCall& call) {
  call.client = client;
  call.certificate = principal.serial;
  for (const auto& [inode, access] : list_file_accesses(call)) {
    principal.restrict_credentials(access->credentials);
    access->open_file_scope = get_open_file_scope(principal);
  }
  if (auto* batch = std::get_if<FileLockBatch>(&call.request)) {
    for (std::string* text : {&batch->process.host, &batch->process.user, &batch->process.program})
      text->resize(std::min(text->size(), max_process_text_bytes));
  }
}

}  // namespace fieldlock
