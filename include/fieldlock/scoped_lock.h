#pragma once

#include <tuple>
#include <utility>

#include "fieldlock/client.h"

namespace fieldlock {

/// Holds an explicit lock until release or destruction. It makes blocking calls, so a callback cannot use it.
/// The Client must outlive it and must not be moved. Several may overlap on one inode: each keeps its groups
/// locked and fenced until its own release.
class ScopedLock {
 public:
  /// Blocks until the lock is held.
  [[nodiscard]] static Result<ScopedLock> acquire(Client& client, Lock request, CallOptions options = {}) {
    request.scope = Client::make_lock_scope();
    Result<LockReply> reply = client.call(request, options);
    if (!reply) return std::unexpected(std::move(reply.error()));
    return ScopedLock{client, Unlock{reply->inode, request.groups, request.scope}, std::move(options),
                      reply->token};
  }

  ScopedLock(ScopedLock&& other) noexcept
      : client_(std::exchange(other.client_, nullptr)),
        unlock_(std::move(other.unlock_)),
        options_(std::move(other.options_)),
        token_(other.token_) {}
  ScopedLock(const ScopedLock&) = delete;
  ScopedLock& operator=(const ScopedLock&) = delete;
  ScopedLock& operator=(ScopedLock&&) = delete;
  ~ScopedLock() { std::ignore = release(); }

  [[nodiscard]] FencingToken get_token() const { return token_; }

  /// Unlocks, and reports an error that the destructor would ignore. After a success it does nothing.
  /// Later writes are not fenced by this lock, even after Status::unknown.
  [[nodiscard]] Result<void> release() {
    if (client_ == nullptr) return {};
    Result<EmptyReply> reply = client_->call(unlock_, options_);
    if (!reply) return std::unexpected(std::move(reply.error()));
    client_ = nullptr;
    return {};
  }

 private:
  ScopedLock(Client& client, Unlock unlock, CallOptions options, FencingToken token)
      : client_(&client), unlock_(std::move(unlock)), options_(std::move(options)), token_(token) {}

  Client* client_;
  Unlock unlock_;
  CallOptions options_;
  FencingToken token_;
};

}  // namespace fieldlock
