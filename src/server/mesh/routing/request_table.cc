#include "server/mesh/routing/request_table.h"

#include "common/base/check.h"

namespace fieldlock {

RoutedRequest& RequestTable::add(RequestAddress address, ShardRequestBody&& body, ReplyCallback on_reply) {
  if (free_slots_.empty()) {
    check(slots_.size() + 1 < id_step, "admission control keeps the request count below 2^24");
    free_slots_.push_back(slots_.emplace_back(std::make_unique<RoutedRequest>()).get());
    free_slots_.back()->message.request_id = slots_.size();
  }
  RoutedRequest& request = *free_slots_.back();
  free_slots_.pop_back();
  request.message.request_id += id_step;
  request.message.body = std::move(body);
  request.id = request.message.request_id;
  request.first_accepted_id = request.id;
  request.address = address;
  request.on_reply = std::move(on_reply);
  request.is_in_flight = false;
  request.may_have_executed = false;
  return request;
}

ReplyCallback RequestTable::remove(RoutedRequest& request) {
  request.hook.unlink();
  request.message.body = ShardLayout{};
  free_slots_.push_back(&request);
  return std::exchange(request.on_reply, nullptr);
}

RoutedRequest* RequestTable::find_occupied_slot(std::uint64_t id) {
  const std::uint64_t slot_index = id % id_step;
  if (slot_index == reserved_slot_index || slot_index > slots_.size()) return nullptr;
  RoutedRequest* request = slots_[slot_index - 1].get();
  return request->on_reply ? request : nullptr;
}

RoutedRequest* RequestTable::find(std::uint64_t id) {
  RoutedRequest* request = find_occupied_slot(id);
  return request != nullptr && request->id == id ? request : nullptr;
}

RoutedRequest* RequestTable::find_by_copy(std::uint64_t copy_id) {
  RoutedRequest* request = find_occupied_slot(copy_id);
  if (request == nullptr) return nullptr;
  // The differences stay correct when the slot's counter wraps.
  const std::uint64_t first_id = request->first_accepted_id;
  return copy_id - first_id <= request->message.request_id - first_id ? request : nullptr;
}

}  // namespace fieldlock
