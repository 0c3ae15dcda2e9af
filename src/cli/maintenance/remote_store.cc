#include "cli/maintenance/remote_store.h"

#include "common/base/check.h"

namespace fieldlock {

RequestSignature RemoteStore::sign_get(std::string_view /*name*/, std::uint64_t /*offset*/,
                                       std::uint64_t /*length*/) {
  abort_with_message("only a store with the key signs requests");
}

RequestSignature RemoteStore::sign_put(std::string_view /*name*/, std::uint64_t /*size*/) {
  abort_with_message("only a store with the key signs requests");
}

void RemoteStore::start_request(StoreRequest request, ReplyHandler on_reply) {
  requests_.spawn(forward_request(std::move(request), std::move(on_reply)));
}

Task<> RemoteStore::forward_request(StoreRequest request, ReplyHandler on_reply) {
  const OrError<MarkerRequest::Result> result =
      co_await session_.call_any_server(MarkerRequest{std::move(request)});
  if (!result) co_return on_reply(std::unexpected(StoreError{StoreErrorKind::unavailable, result.error()}));
  if (result->error) co_return on_reply(std::unexpected(*result->error));
  on_reply(result->reply);
}

}  // namespace fieldlock
