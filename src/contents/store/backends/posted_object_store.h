#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>

#include "contents/store/backends/store_backend.h"
#include "contents/store/object_store.h"

namespace fieldlock {

/// Connects one event loop to a backend, which several loops may share. It is used on that loop, and
/// destroyed there or while the loop does not run.
class PostedObjectStore final : public ObjectStore {
 public:
  /// `post` queues an action for the loop from any thread, as EventLoop::post does. It is not called after
  /// the destructor. `submit`, if set, chooses when a request is passed to the backend.
  PostedObjectStore(Scheduler& scheduler, std::function<void(Action)> post,
                    std::shared_ptr<StoreBackend> backend, std::function<void(Action)> submit = {});
  PostedObjectStore(const PostedObjectStore&) = delete;
  PostedObjectStore& operator=(const PostedObjectStore&) = delete;
  ~PostedObjectStore() override;

  RequestSignature sign_get(std::string_view name, std::uint64_t offset, std::uint64_t length) override {
    return backend_->sign_get(name, offset, length);
  }
  RequestSignature sign_put(std::string_view name, std::uint64_t size) override {
    return backend_->sign_put(name, size);
  }

 private:
  struct Mailbox;
  struct PendingRequest {
    ReplyHandler on_reply;
    Timer timer;
  };

  Scheduler& get_scheduler() override { return scheduler_; }
  void start_request(StoreRequest request, ReplyHandler on_reply) override;
  void finish_request(std::uint64_t request_id, StoreResult<StoreReply> result);

  Scheduler& scheduler_;
  std::shared_ptr<StoreBackend> backend_;
  std::function<void(Action)> submit_;
  std::shared_ptr<Mailbox> mailbox_;
  std::uint64_t request_count_ = 0;
  absl::flat_hash_map<std::uint64_t, PendingRequest> pending_requests_;
};

}  // namespace fieldlock
