#pragma once

// The handles of the C API, and the conversions that its functions share.

#include <optional>
#include <string>

#include "fieldlock/client.h"
#include "fieldlock/fieldlock.h"
#include "fieldlock/file_contents.h"

// NOLINTBEGIN(readability-identifier-naming)
struct fieldlock_cluster {
  fieldlock::Cluster cluster;
};
struct fieldlock_client {
  fieldlock::Client client;
  fieldlock::FileContents contents{client};
};
struct fieldlock_pending {
  std::shared_ptr<fieldlock::PendingMutation> mutation;
};
// NOLINTEND(readability-identifier-naming)

namespace fieldlock::c_api {

/// Makes `error` this thread's latest failure, and returns its status.
fieldlock_status record_error(Error error);
fieldlock_status reject_argument(std::string message);

[[nodiscard]] Result<CallOptions> convert_options(const fieldlock_options* options);

inline Location convert_location(fieldlock_location location) {
  return {InodeId{location.base}, location.path == nullptr ? "" : location.path};
}

template <class Value>
fieldlock_status write_output(Value* output, Value value) {
  if (output != nullptr) *output = value;
  return FIELDLOCK_OK;
}

/// Returns `handle_reply(reply)` if the call succeeds.
template <class Request, class Handler>
fieldlock_status run_call(fieldlock_client* client, Request request, const fieldlock_options* options,
                          Handler handle_reply) {
  if (client == nullptr) return reject_argument("client is NULL");
  const Result<CallOptions> call_options = convert_options(options);
  if (!call_options) return record_error(call_options.error());
  Result<typename Request::Reply> reply = client->client.call(std::move(request), *call_options);
  return reply ? handle_reply(*reply) : record_error(std::move(reply.error()));
}

template <class Request>
fieldlock_status run_call(fieldlock_client* client, Request request, const fieldlock_options* options) {
  return run_call(client, std::move(request), options, [](const auto& /*reply*/) { return FIELDLOCK_OK; });
}

}  // namespace fieldlock::c_api
