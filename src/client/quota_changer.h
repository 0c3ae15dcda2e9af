#pragma once

#include <memory>

#include "client/pending_mutation.h"
#include "client/reader.h"

namespace fieldlock::client {

[[nodiscard]] inline bool is_quota_change(const AnyRequest& request) {
  return std::holds_alternative<SetQuota>(request) || std::holds_alternative<RemoveQuota>(request);
}

/// Runs SetQuota and RemoveQuota. All copies of a change have one random id, by which it applies once.
struct QuotaChanger {
  /// `pending` is null, except in a resend. The other arguments must outlive the task.
  Task<Result<AnyReply>> run(const AnyRequest& request, CallContext& call,
                             std::shared_ptr<PendingMutation> pending) const;

  SessionContext& context;
  CallTable& calls;
  Reader& reader;
};

}  // namespace fieldlock::client
