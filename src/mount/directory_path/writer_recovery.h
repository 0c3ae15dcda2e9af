#pragma once

// What a mount does about the writes of another mount, which may be paused or dead. The functions throw
// std::system_error.

#include <cstdint>
#include <functional>
#include <future>
#include <optional>

#include "common/base/clock.h"
#include "mount/directory_path/published_file.h"

namespace fieldlock::mount {

/// Returns whether the content file may be longer than the written size because of writes.
[[nodiscard]] bool may_have_unpublished_tail(const SizeGroup& group);

/// If the content file has unpublished writes, asks its writer to publish, and after `recovery_delay`
/// publishes its length and mtime itself. The writer keeps its lock. `file` must have been refreshed, and is
/// so again afterwards.
void publish_foreign_writes(PublishedFile& file, Duration recovery_delay, const CallOptions& options);

/// Replaces an abandoned generation with a copy, which the late writes of its writer cannot reach. Mounts may
/// do this concurrently: the first to finish wins, so none waits for another. Not thread-safe.
class GenerationReplacer {
 public:
  /// `request_service` is called when service_copy must be called from then on, first after that delay.
  GenerationReplacer(PublishedFile& file, const std::function<void(Duration)>& request_service)
      : file_(file), request_service_(request_service) {}

  /// It also refreshes the file. If the request must end first and `is_interruptible`, it throws EAGAIN, and
  /// the copy continues. Otherwise the copy does not count towards the request's deadline.
  void replace_abandoned_generation(const CallOptions& options, bool is_interruptible = true);
  [[nodiscard]] bool has_copy() const { return copy_.has_value(); }
  /// Switches to a copy that has outlasted its request, once it is complete.
  void service_copy(const CallOptions& options);

 private:
  struct Copy {
    std::uint64_t source = 0;
    std::uint64_t target = 0;
    std::future<SetSize> request;  ///< Of the switch. Its destructor waits for the copying thread.

    [[nodiscard]] bool wait_for_end(Duration timeout) const {
      return request.wait_for(timeout) == std::future_status::ready;
    }
  };

  /// Has no effect if another mount has changed the generations.
  void start_copy(const CallOptions& options);
  void switch_generation(const CallOptions& options);

  PublishedFile& file_;
  const std::function<void(Duration)>& request_service_;
  std::optional<Copy> copy_;
};

}  // namespace fieldlock::mount
