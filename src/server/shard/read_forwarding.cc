#include "server/shard/read_forwarding.h"

namespace fieldlock {

bool forward_read(Router& router, const Requester& requester, const ShardRead& read,
                  const ShardReadResult& result) {
  // Under a granted name, the session server requests grants on the inode too.
  if (!read.is_forwardable || !result.binding || result.value || result.lease ||
      result.binding->type == FileType::directory || read.selection.groups == Groups::none ||
      read.selection.is_prefetch)
    return false;
  const auto [inode, type] = *result.binding;
  const auto& [server, incarnation, loop] = requester.peer;
  const ReadOrigin origin{server, incarnation, std::to_underlying(loop), requester.request_id, type};
  return router.forward_request(
      get_home_shard(inode),
      ShardRead{.inode = inode, .selection = read.selection, .follows_lookup = true, .origin = origin});
}

}  // namespace fieldlock
