#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <random>
#include <string>

#include "contents/store/object_store.h"

namespace fieldlock {

/// The probabilities apply to each request.
struct StoreFaults {
  Duration min_latency = 1ms;  ///< Of each direction.
  Duration max_latency = 1ms;
  bool is_down = false;    ///< Requests fail, and change nothing.
  bool is_paused = false;  ///< Requests wait until it is cleared, and apply even after their timeout.
  bool is_full = false;
  double failure_probability = 0;      ///< It fails, and changes nothing.
  double lost_reply_probability = 0;   ///< It applies, and fails.
  double late_apply_probability = 0;   ///< It fails, and applies up to `max_apply_delay` later.
  double stall_probability = 0;        ///< It takes up to `max_apply_delay` longer.
  double wrong_bytes_probability = 0;  ///< A GET returns a flipped bit, or too few bytes.
  Duration max_apply_delay = 5s;
  Duration timeout = 30s;
};

/// The objects that all MemoryObjectStores of a test share.
struct MemoryBucket {
  std::map<std::string, std::string> objects;
  StoreFaults faults;
  std::size_t page_size = 100;
  std::mt19937_64 random{1};  // NOLINT(bugprone-random-generator-seed,cert-msc32-c,cert-msc51-cpp)
  std::uint64_t put_count = 0;
  std::uint64_t get_count = 0;
  std::uint64_t delete_count = 0;
  /// If set, signatures use this clock instead of each scheduler's wall clock.
  std::function<std::int64_t()> get_time_ns;
  /// Runs before a request applies.
  std::function<void(const StoreRequest&)> on_request;
};

/// A deterministic store with the rules of S3. Without the key, it needs a valid signature for each request.
class MemoryObjectStore final : public ObjectStore {
 public:
  MemoryObjectStore(Scheduler& scheduler, MemoryBucket& bucket, bool has_key = true)
      : scheduler_(scheduler), bucket_(bucket), has_key_(has_key) {}

  RequestSignature sign_get(std::string_view name, std::uint64_t offset, std::uint64_t length) override;
  RequestSignature sign_put(std::string_view name, std::uint64_t size) override;

 private:
  using ReplyFuture = Future<StoreResult<StoreReply>>;

  Scheduler& get_scheduler() override { return scheduler_; }
  void start_request(StoreRequest request, ReplyHandler on_reply) override;
  Task<> serve_request(StoreRequest request, ReplyFuture reply);
  Task<> deliver_reply(ReplyFuture reply, ReplyHandler on_reply);
  [[nodiscard]] std::int64_t get_time_ns() const {
    return bucket_.get_time_ns ? bucket_.get_time_ns() : scheduler_.get_wall_time_ns();
  }
  [[nodiscard]] bool is_permitted(const StoreRequest& request) const;
  [[nodiscard]] StoreResult<StoreReply> apply_request(const StoreRequest& request);
  [[nodiscard]] bool draw_fault(double probability);
  [[nodiscard]] Duration draw_duration(Duration min, Duration max);

  Scheduler& scheduler_;
  MemoryBucket& bucket_;
  bool has_key_;
  TaskScope tasks_;
};

}  // namespace fieldlock
