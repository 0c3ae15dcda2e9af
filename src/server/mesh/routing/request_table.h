#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <variant>
#include <vector>

#include "common/base/intrusive_list.h"
#include "common/protocol/shard_messages.h"

namespace fieldlock {

/// The shard that owns a name hash of a directory.
struct NameAddress {
  InodeId directory{};
  std::uint64_t name_hash = 0;
};
using RequestAddress = std::variant<ShardId, NameAddress>;
using ReplyCallback = std::move_only_function<void(ShardId shard, ShardReplyBody&& body)>;

/// A request that awaits its reply. Each copy that is sent has its own ShardRequest::request_id.
struct RoutedRequest {
  ListHook hook;
  std::uint64_t id = 0;                 ///< Precedes the ids of all copies.
  std::uint64_t first_accepted_id = 0;  ///< Replies to earlier copies are ignored.
  RequestAddress address;
  ReplyCallback on_reply;  ///< Empty in a free slot.
  TimePoint sent_time;
  TimePoint deadline;              ///< No copy is sent after it.
  std::uint64_t copy_number = 0;   ///< The position of the latest copy among all that the router sent.
  bool is_in_flight = false;       ///< The latest copy is unanswered.
  bool may_have_executed = false;  ///< Some copy other than the one in flight may have been executed.
  ShardRequest message;  ///< The latest copy. It is last, so that the other members share cache lines.

  /// Moves this request to the end of `list`.
  template <class List>
  void move_to(List& list) {
    hook.unlink();
    list.push_back(*this);
  }
};
using RequestList = IntrusiveList<RoutedRequest, &RoutedRequest::hook>;

/// Reusable slots for requests. An id is [counter of the slot][slot index], so a lookup needs no hashing.
class RequestTable {
 public:
  static constexpr std::uint64_t id_step = std::uint64_t{1} << 24U;
  /// No request has this slot index.
  static constexpr std::uint64_t reserved_slot_index = 0;

  /// Compares two ids of one slot, also across a wrap of its counter.
  [[nodiscard]] static bool is_later_copy(std::uint64_t id, std::uint64_t other_id) {
    return static_cast<std::int64_t>(id - other_id) > 0;
  }

  RoutedRequest& add(RequestAddress address, ShardRequestBody&& body, ReplyCallback on_reply);
  /// Frees the slot and returns the request's callback.
  ReplyCallback remove(RoutedRequest& request);

  [[nodiscard]] RoutedRequest* find(std::uint64_t id);
  /// Returns the request that accepts a reply to the copy `copy_id`, if any.
  [[nodiscard]] RoutedRequest* find_by_copy(std::uint64_t copy_id);
  [[nodiscard]] bool is_empty() const { return free_slots_.size() == slots_.size(); }

 private:
  RoutedRequest* find_occupied_slot(std::uint64_t id);

  std::vector<std::unique_ptr<RoutedRequest>> slots_;  ///< By slot index - 1.
  std::vector<RoutedRequest*> free_slots_;
};

}  // namespace fieldlock
