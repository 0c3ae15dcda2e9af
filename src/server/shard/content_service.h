#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

#include "common/protocol/content_calls.h"
#include "server/namespace/shard_namespace.h"
#include "server/shard/authority_options.h"

namespace fieldlock {

/// Answers the ContentCalls of one shard.
///
/// Retention is counted in passes, which are at least content_retention / retention_pass_count apart. So time
/// in which no mount reaches the shard does not count, and a new authority starts every retention again.
class ContentService {
 public:
  ContentService(Scheduler& scheduler, ShardNamespace& space, const AuthorityOptions& options)
      : scheduler_(scheduler), space_(space), options_(options) {}

  Task<ContentResult> handle(ContentCall call);

 private:
  Task<ContentResult> handle_request(IdentityRead request);
  Task<ContentResult> handle_request(DirectoryBinding request);
  Task<ContentResult> handle_request(OpenFileReport request);
  Task<ContentResult> handle_request(ContentUsageRead request);
  Task<ContentResult> handle_request(RemovalScan request);
  Task<ContentResult> handle_request(RemovalErasure request);
  Task<ContentResult> handle_request(RemovalRead request);
  Task<ContentResult> handle_request(TokenReplacement request);
  Task<ContentResult> handle_request(ShardFence request);
  Task<ContentResult> handle_request(FinalXattrsRead request);

  [[nodiscard]] bool is_due(const RemovalRecord& record) const;

  Scheduler& scheduler_;
  ShardNamespace& space_;
  const AuthorityOptions& options_;
  std::uint64_t pass_number_ = 0;
  TimePoint next_pass_time_ = TimePoint::min();
  /// For unlinked contents, the pass in which they were first scanned or last reported open.
  absl::btree_map<ContentId, std::uint64_t> retention_starts_;
};

}  // namespace fieldlock
