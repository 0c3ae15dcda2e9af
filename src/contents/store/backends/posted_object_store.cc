#include "contents/store/backends/posted_object_store.h"

#include <mutex>

namespace fieldlock {

/// Outlives the store while the backend has its requests.
struct PostedObjectStore::Mailbox {
  std::mutex mutex;
  std::function<void(Action)> post;
  PostedObjectStore* store = nullptr;  ///< The loop writes it under `mutex`, and reads it without.
};

PostedObjectStore::PostedObjectStore(Scheduler& scheduler, std::function<void(Action)> post,
                                     std::shared_ptr<StoreBackend> backend,
                                     std::function<void(Action)> submit)
    : scheduler_(scheduler),
      backend_(std::move(backend)),
      submit_(std::move(submit)),
      mailbox_(std::make_shared<Mailbox>()) {
  mailbox_->post = std::move(post);
  mailbox_->store = this;
}

PostedObjectStore::~PostedObjectStore() {
  const std::scoped_lock lock{mailbox_->mutex};
  mailbox_->store = nullptr;
}

void PostedObjectStore::start_request(StoreRequest request, ReplyHandler on_reply) {
  const std::uint64_t request_id = ++request_count_;
  const auto expire = [this, request_id] {
    finish_request(request_id, std::unexpected(backend_->make_timeout_error()));
  };
  pending_requests_.emplace(
      request_id, PendingRequest{std::move(on_reply), Timer{scheduler_, store_request_timeout, expire}});
  auto post_reply = [mailbox = mailbox_, request_id](StoreResult<StoreReply> result) {
    const std::scoped_lock lock{mailbox->mutex};
    if (mailbox->store == nullptr) return;
    mailbox->post([mailbox, request_id, result = std::move(result)]() mutable {
      if (mailbox->store != nullptr) mailbox->store->finish_request(request_id, std::move(result));
    });
  };
  auto start = [backend = backend_, request = std::move(request),
                post_reply = std::move(post_reply)]() mutable {
    backend->start_request(std::move(request), std::move(post_reply));
  };
  submit_ ? submit_(std::move(start)) : start();
}

void PostedObjectStore::finish_request(std::uint64_t request_id, StoreResult<StoreReply> result) {
  if (auto node = pending_requests_.extract(request_id)) node.mapped().on_reply(std::move(result));
}

}  // namespace fieldlock
