#pragma once

#include "cli/maintenance/maintenance_session.h"
#include "contents/store/object_store.h"

namespace fieldlock {

/// The markers of the content store, through the servers, which have its key. It repeats a request until the
/// session's timeout.
class RemoteStore final : public ObjectStore {
 public:
  explicit RemoteStore(MaintenanceSession& session) : session_(session) {}

  /// A command has no key, so these abort.
  RequestSignature sign_get(std::string_view name, std::uint64_t offset, std::uint64_t length) override;
  RequestSignature sign_put(std::string_view name, std::uint64_t size) override;

 private:
  Scheduler& get_scheduler() override { return session_.get_scheduler(); }
  void start_request(StoreRequest request, ReplyHandler on_reply) override;
  Task<> forward_request(StoreRequest request, ReplyHandler on_reply);

  MaintenanceSession& session_;
  TaskScope requests_;
};

inline OrError<> describe_failure(StoreResult<> result) {
  if (!result) return std::unexpected(std::move(result.error().message));
  return {};
}

}  // namespace fieldlock
