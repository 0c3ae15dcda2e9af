#include "support/memory_object_store.h"

#include <fmt/format.h>

#include "common/base/codec.h"
#include "common/base/overloaded.h"

namespace fieldlock {
namespace {

struct SignedText {
  std::string request;
  std::int64_t wall_time_ns = 0;
};

std::string describe_get(std::string_view name, std::uint64_t offset, std::uint64_t length) {
  return fmt::format("GET {} {} {}", name, offset, length);
}
std::string describe_put(std::string_view name, std::uint64_t size) {
  return fmt::format("PUT {} {}", name, size);
}

StoreResult<StoreReply> make_error(StoreErrorKind kind, std::string_view message) {
  return std::unexpected(StoreError{kind, fmt::format("the memory store {}", message)});
}

}  // namespace

RequestSignature MemoryObjectStore::sign_get(std::string_view name, std::uint64_t offset,
                                             std::uint64_t length) {
  if (!has_key_) return {};
  return encode(SignedText{describe_get(name, offset, length), get_time_ns()});
}

RequestSignature MemoryObjectStore::sign_put(std::string_view name, std::uint64_t size) {
  if (!has_key_) return {};
  return encode(SignedText{describe_put(name, size), get_time_ns()});
}

void MemoryObjectStore::start_request(StoreRequest request, ReplyHandler on_reply) {
  const ReplyFuture reply{scheduler_};
  tasks_.spawn(deliver_reply(reply, std::move(on_reply)));
  tasks_.spawn(serve_request(std::move(request), reply));
}

Task<> MemoryObjectStore::deliver_reply(ReplyFuture reply, ReplyHandler on_reply) {
  const Timer timer{scheduler_, bucket_.faults.timeout,
                    [reply] { reply.set(make_error(StoreErrorKind::unavailable, "timed out")); }};
  on_reply(co_await reply);
}

Task<> MemoryObjectStore::serve_request(StoreRequest request, ReplyFuture reply) {
  const StoreFaults& faults = bucket_.faults;
  const auto failure = make_error(StoreErrorKind::unavailable, "failed");
  co_await sleep_for(scheduler_, draw_duration(faults.min_latency, faults.max_latency));
  if (faults.is_down || draw_fault(faults.failure_probability)) co_return reply.set(failure);
  if (!is_permitted(request))
    co_return reply.set(make_error(StoreErrorKind::denied, "refused the signature"));

  const bool is_late = draw_fault(faults.late_apply_probability);
  if (is_late) reply.set(failure);
  if (is_late || draw_fault(faults.stall_probability))
    co_await sleep_for(scheduler_, draw_duration({}, faults.max_apply_delay));
  while (faults.is_paused) co_await sleep_for(scheduler_, 10ms);

  if (bucket_.on_request) bucket_.on_request(request);
  StoreResult<StoreReply> result = apply_request(request);
  if (result && !result->bytes.empty() && draw_fault(faults.wrong_bytes_probability)) {
    const std::size_t index = bucket_.random() % result->bytes.size();
    if (draw_fault(0.5)) {
      result->bytes.resize(index);
    } else {
      result->bytes[index] = static_cast<char>(static_cast<unsigned char>(result->bytes[index]) ^ 1U);
    }
  }
  co_await sleep_for(scheduler_, draw_duration(faults.min_latency, faults.max_latency));
  if (draw_fault(faults.lost_reply_probability)) co_return reply.set(failure);
  reply.set(std::move(result));
}

bool MemoryObjectStore::is_permitted(const StoreRequest& request) const {
  const auto is_valid = [&](const RequestSignature& signature, const std::string& expected_request) {
    if (signature.empty()) return has_key_;
    const std::optional<SignedText> text = decode<SignedText>(signature);
    return text && text->request == expected_request &&
           Duration{get_time_ns() - text->wall_time_ns} <= signature_lifetime;
  };
  return std::visit(Overloaded{[&](const PutRequest& put) {
                                 return (put.mode == PutMode::create_unique || put.signature.empty()) &&
                                        is_valid(put.signature, describe_put(put.name, put.count_bytes()));
                               },
                               [&](const GetRequest& get) {
                                 return is_valid(get.signature,
                                                 get.is_object_signed
                                                     ? describe_get(get.name, 0, 0)
                                                     : describe_get(get.name, get.offset, get.length));
                               },
                               [&](const auto& /*other*/) { return has_key_; }},
                    request);
}

StoreResult<StoreReply> MemoryObjectStore::apply_request(const StoreRequest& request) {
  auto& objects = bucket_.objects;
  const auto apply_put = [&](const PutRequest& put) -> StoreResult<StoreReply> {
    if (bucket_.faults.is_full) return make_error(StoreErrorKind::no_space, "is full");
    if (put.mode != PutMode::replace && objects.contains(put.name))
      return make_error(StoreErrorKind::already_exists, "already has " + put.name);
    ++bucket_.put_count;
    std::string& bytes = objects[put.name] = {};
    for (const SharedBytes& part : put.parts) bytes += *part;
    return {};
  };
  const auto apply_get = [&](const GetRequest& get) -> StoreResult<StoreReply> {
    ++bucket_.get_count;
    const auto object = objects.find(get.name);
    if (object == objects.end()) return make_error(StoreErrorKind::not_found, "has no " + get.name);
    if (get.offset >= object->second.size()) return {};
    return StoreReply{.bytes = object->second.substr(get.offset, get.length == 0 ? SIZE_MAX : get.length)};
  };
  const auto apply_delete = [&](const DeleteRequest& deletion) -> StoreResult<StoreReply> {
    bucket_.delete_count += objects.erase(deletion.name);
    return {};
  };
  const auto apply_list = [&](const ListRequest& list) -> StoreResult<StoreReply> {
    ObjectPage page;
    auto object = list.start_after < list.prefix ? objects.lower_bound(list.prefix)
                                                 : objects.upper_bound(list.start_after);
    for (; object != objects.end() && object->first.starts_with(list.prefix) && !page.has_more; ++object) {
      page.has_more = page.objects.size() == bucket_.page_size;
      if (!page.has_more) page.objects.push_back({object->first, object->second.size()});
    }
    return StoreReply{.page = std::move(page)};
  };
  return std::visit(Overloaded{apply_put, apply_get, apply_delete, apply_list}, request);
}

bool MemoryObjectStore::draw_fault(double probability) {
  return probability > 0 && std::bernoulli_distribution{probability}(bucket_.random);
}

Duration MemoryObjectStore::draw_duration(Duration min, Duration max) {
  return Duration{std::uniform_int_distribution{min.count(), max.count()}(bucket_.random)};
}

}  // namespace fieldlock
