#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "common/base/clock.h"
#include "common/protocol/store_location.h"
#include "contents/store/store_request.h"

namespace fieldlock {

/// No request starts later than this after its submission, and no caller waits longer.
inline constexpr Duration store_request_timeout = 60s;

/// A real content store, with threads of its own. All methods are thread-safe.
class StoreBackend {
 public:
  using ReplyHandler = std::move_only_function<void(StoreResult<StoreReply>)>;

  explicit StoreBackend(std::string description) : description_(std::move(description)) {}
  StoreBackend(const StoreBackend&) = delete;
  StoreBackend& operator=(const StoreBackend&) = delete;
  virtual ~StoreBackend() = default;

  /// `on_reply` runs at most once, on any thread, possibly after the backend's destruction. It does not run
  /// while a directory hangs.
  void start_request(StoreRequest request, ReplyHandler on_reply);
  /// Blocks for at most store_request_timeout.
  [[nodiscard]] StoreResult<StoreReply> run_request(StoreRequest request);

  /// See ObjectStore.
  [[nodiscard]] virtual RequestSignature sign_get(std::string_view name, std::uint64_t offset,
                                                  std::uint64_t length) const = 0;
  [[nodiscard]] virtual RequestSignature sign_put(std::string_view name, std::uint64_t size) const = 0;

  [[nodiscard]] StoreError make_timeout_error() const;

 protected:
  /// The error's message is only the reason.
  virtual void start_valid_request(StoreRequest request, ReplyHandler on_reply) = 0;

 private:
  std::string description_;
};

/// Performs no I/O. Without a key in `config`, an S3 store accepts only signed requests.
[[nodiscard]] std::shared_ptr<StoreBackend> open_store_backend(const StoreConfig& config);

}  // namespace fieldlock
