#pragma once

#include <functional>

#include "fieldlock/client.h"

namespace fieldlock::client {

/// Passes the pages of `request` to `visit_page`, until the directory ends or that returns false. All pages
/// are of one directory, whatever a rename binds to `request.location` meanwhile. The timeout applies to
/// each.
[[nodiscard]] Result<void> list_pages(Client& client, List request, const CallOptions& options,
                                      const std::function<bool(ListReply&)>& visit_page);

}  // namespace fieldlock::client
