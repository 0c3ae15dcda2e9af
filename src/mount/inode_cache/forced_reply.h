#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>

namespace fieldlock::mount {

/// The reply to a setattr or a link. The kernel never discards its attributes, and applies them only when
/// the caller runs again. The caller holds the inode's lock until then. Thread-safe.
class ForcedReply {
 public:
  enum class Kind : std::uint8_t { truncation, other_setattr, link };

  ForcedReply(Kind kind, pid_t caller_thread_id) : kind_(kind), caller_thread_id_(caller_thread_id) {}

  [[nodiscard]] bool is_truncation() const { return kind_ == Kind::truncation; }
  [[nodiscard]] Kind get_kind() const { return kind_; }
  [[nodiscard]] pid_t get_caller_thread_id() const { return caller_thread_id_; }
  [[nodiscard]] bool is_applied() const { return is_applied_; }
  /// Follows the end of the request's handler.
  void record_end() { has_ended_ = true; }
  /// For a request of `thread_id`. Throws EAGAIN if that must end first.
  void wait_until_applied(pid_t thread_id);

 private:
  const Kind kind_;
  const pid_t caller_thread_id_;
  std::atomic<bool> has_ended_ = false;
  std::atomic<bool> is_applied_ = false;
};

}  // namespace fieldlock::mount
