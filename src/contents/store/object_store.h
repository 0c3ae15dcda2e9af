#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/base/future.h"
#include "contents/store/store_request.h"

namespace fieldlock {

/// The content store, as the tasks of one Scheduler use it. A request starts at once, and always ends, at the
/// latest by a timeout of about a minute. Callers repeat failed requests. A caller may drop the future; the
/// request then continues. Destroying the store leaves its futures unset.
class ObjectStore {
 public:
  ObjectStore() = default;
  ObjectStore(const ObjectStore&) = delete;
  ObjectStore& operator=(const ObjectStore&) = delete;
  virtual ~ObjectStore() = default;

  [[nodiscard]] Future<StoreResult<>> put_object(PutRequest request);
  [[nodiscard]] Future<StoreResult<std::string>> get_object(GetRequest request);
  [[nodiscard]] Future<StoreResult<>> delete_object(std::string name);
  [[nodiscard]] Future<StoreResult<ObjectPage>> list_objects(ListRequest request);

  // These need the store's key, and perform no I/O.

  /// Permits a GET of exactly this range. With `offset` and `length` zero, it permits any range, for requests
  /// with is_object_signed.
  [[nodiscard]] virtual RequestSignature sign_get(std::string_view name, std::uint64_t offset,
                                                  std::uint64_t length) = 0;
  /// Permits the creation of an object of exactly `size` bytes, and no overwrite.
  [[nodiscard]] virtual RequestSignature sign_put(std::string_view name, std::uint64_t size) = 0;

  // These are thread-safe.

  /// Notes that a PUT has failed or stalled.
  void report_failure() { has_failure_report_ = true; }
  /// Returns whether report_failure was called since the previous call.
  [[nodiscard]] bool take_failure_report() { return has_failure_report_.exchange(false); }

 protected:
  using ReplyHandler = std::move_only_function<void(StoreResult<StoreReply>)>;

  [[nodiscard]] virtual Scheduler& get_scheduler() = 0;
  /// `on_reply` runs once, on the scheduler's thread.
  virtual void start_request(StoreRequest request, ReplyHandler on_reply) = 0;

 private:
  template <class Value>
  Future<StoreResult<Value>> send_request(StoreRequest request, Value (*select_value)(StoreReply&&));

  std::atomic<bool> has_failure_report_ = false;
};

}  // namespace fieldlock
