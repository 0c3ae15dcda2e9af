#include "contents/store/object_store.h"

#include <utility>

namespace fieldlock {

template <class Value>
Future<StoreResult<Value>> ObjectStore::send_request(StoreRequest request,
                                                     Value (*select_value)(StoreReply&&)) {
  Future<StoreResult<Value>> future{get_scheduler()};
  start_request(std::move(request), [=](StoreResult<StoreReply> reply) {
    if (!reply) return future.set(StoreResult<Value>{std::unexpected(std::move(reply.error()))});
    if constexpr (std::is_void_v<Value>) {
      future.set();
    } else {
      future.set(StoreResult<Value>{select_value(std::move(*reply))});
    }
  });
  return future;
}

Future<StoreResult<>> ObjectStore::put_object(PutRequest request) {
  return send_request<void>(std::move(request), nullptr);
}

Future<StoreResult<std::string>> ObjectStore::get_object(GetRequest request) {
  return send_request<std::string>(std::move(request),
                                   [](StoreReply&& reply) { return std::move(reply).bytes; });
}

Future<StoreResult<>> ObjectStore::delete_object(std::string name) {
  return send_request<void>(DeleteRequest{std::move(name)}, nullptr);
}

Future<StoreResult<ObjectPage>> ObjectStore::list_objects(ListRequest request) {
  return send_request<ObjectPage>(std::move(request),
                                  [](StoreReply&& reply) { return std::move(reply).page; });
}

}  // namespace fieldlock
