#include "contents/store/backends/store_backend.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "common/base/overloaded.h"
#include "contents/store/backends/directory_backend.h"
#include "contents/store/backends/s3_backend.h"

namespace fieldlock {
namespace {

/// A prefix may be empty, or end with a slash.
bool is_valid_prefix(std::string_view text) {
  const auto is_valid_character = [](char character) {
    return absl::ascii_isalnum(static_cast<unsigned char>(character)) ||
           std::string_view{"./-_"}.contains(character);
  };
  return std::ranges::all_of(text, is_valid_character) && !text.starts_with('.') && !text.starts_with('/') &&
         !text.contains("/.") && !text.contains("//");
}

bool is_valid_name(std::string_view name) {
  return !name.empty() && !name.ends_with('/') && is_valid_prefix(name);
}

bool is_valid_request(const StoreRequest& request) {
  return std::visit(Overloaded{[](const ListRequest& list) { return is_valid_prefix(list.prefix); },
                               [](const GetRequest& get) {
                                 return is_valid_name(get.name) && (get.length != 0 || get.offset == 0) &&
                                        get.offset <= INT64_MAX && get.length <= INT64_MAX - get.offset;
                               },
                               [](const auto& other) { return is_valid_name(other.name); }},
                    request);
}

std::string describe_request(const StoreRequest& request) {
  return std::visit(Overloaded{[](const PutRequest& put) { return "write " + put.name; },
                               [](const GetRequest& get) { return "read " + get.name; },
                               [](const DeleteRequest& deletion) { return "delete " + deletion.name; },
                               [](const ListRequest& list) { return "list " + list.prefix + "*"; }},
                    request);
}

}  // namespace

void StoreBackend::start_request(StoreRequest request, ReplyHandler on_reply) {
  auto complete_message =
      [action = fmt::format("cannot {} in the content store {}", describe_request(request), description_),
       on_reply = std::move(on_reply)](StoreResult<StoreReply> result) mutable {
        if (!result) result.error().message = fmt::format("{}: {}", action, result.error().message);
        on_reply(std::move(result));
      };
  if (!is_valid_request(request))
    return complete_message(std::unexpected(StoreError{StoreErrorKind::denied, "invalid name or range"}));
  start_valid_request(std::move(request), std::move(complete_message));
}

StoreResult<StoreReply> StoreBackend::run_request(StoreRequest request) {
  std::promise<StoreResult<StoreReply>> promise;
  auto future = promise.get_future();
  start_request(std::move(request), [promise = std::move(promise)](StoreResult<StoreReply> result) mutable {
    promise.set_value(std::move(result));
  });
  if (future.wait_for(store_request_timeout) != std::future_status::ready)
    return std::unexpected(make_timeout_error());
  return future.get();
}

StoreError StoreBackend::make_timeout_error() const {
  return {StoreErrorKind::unavailable, fmt::format("the content store {} has not answered in {} s",
                                                   description_, store_request_timeout / 1s)};
}

std::shared_ptr<StoreBackend> open_store_backend(const StoreConfig& config) {
  if (config.location.is_directory()) return open_directory_backend(config.location.directory);
  return open_s3_backend(config);
}

}  // namespace fieldlock
