#include "client/runtime/directory_listing.h"

#include <chrono>
#include <utility>

#include "client/errors.h"
#include "common/protocol/permissions.h"

namespace fieldlock::client {
namespace {

/// Sets the location of `request` to the handle of `location`, which must not change after the first page.
Result<void> resolve_directory(Client& client, const Location& location, List& request,
                               const CallOptions& options) {
  const Result<StatReply> reply = client.stat(location, Groups::none, options);
  if (!reply) return std::unexpected(reply.error());
  const InodeId directory = reply->attributes.inode;
  if (request.location.base != InodeId{} && request.location.base != directory && !request.cursor.empty())
    return make_error(Status::stale, "the directory was replaced during the listing");
  request.location = directory;
  return {};
}

Result<ListReply> read_page(Client& client, const Location& location, List& request,
                            const CallOptions& options) {
  const auto start_time = std::chrono::steady_clock::now();
  const std::uint32_t mask = request.groups == Groups::none ? read_access : read_access | execute_access;
  while (true) {
    Result<ListReply> page = client.call(request, options);
    const auto duration = std::chrono::steady_clock::now() - start_time;
    if (page || page.error().status != Status::access_denied ||
        std::chrono::floor<std::chrono::milliseconds>(duration) >= options.timeout)
      return page;
    // The directory may have moved out of a single user's reach, so `location` decides.
    if (const auto access = client.call(Access{location, mask}, options); !access)
      return std::unexpected(access.error());
    if (const auto resolved = resolve_directory(client, location, request, options); !resolved)
      return std::unexpected(resolved.error());
  }
}

}  // namespace

Result<void> list_pages(Client& client, List request, const CallOptions& options,
                        const std::function<bool(ListReply&)>& visit_page) {
  const Location location = std::exchange(request.location, {});
  if (auto resolved = resolve_directory(client, location, request, options); !resolved) return resolved;
  while (true) {
    Result<ListReply> page = read_page(client, location, request, options);
    if (!page) return std::unexpected(std::move(page.error()));
    if (!visit_page(*page) || !page->cursor) return {};
    request.cursor = std::move(*page->cursor);
  }
}

}  // namespace fieldlock::client
