#pragma once

// The reads that need only a path walk, and so can be answered from the cache: Stat, Access, GetXattr,
// ListXattr and Readlink.

#include <optional>

#include "client/grant_cache.h"
#include "client/path_walk.h"
#include "fieldlock/client.h"

namespace fieldlock::client {

struct InodeRead {
  const Location& location;
  WalkOptions options;
  Status argument_status = Status::ok;  ///< The result of the checks that precede the walk.
};

/// Returns nothing if `request` is not one of these reads.
[[nodiscard]] std::optional<InodeRead> plan_inode_read(const AnyRequest& request);

/// `walk` has ended with Status::ok under the plan of `request`.
[[nodiscard]] Result<AnyReply> make_read_reply(const AnyRequest& request, const Credentials& credentials,
                                               const PathWalk& walk, bool is_cached);

/// Returns a Result, always with a value, so that Client::stat builds it in its caller's storage.
[[nodiscard]] Result<StatReply> make_stat_reply(const PathWalk& walk, Groups groups, bool is_cached);

}  // namespace fieldlock::client
