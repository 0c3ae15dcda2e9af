#include "mount/store_path/privilege_removal.h"

#include <absl/cleanup/cleanup.h>

#include <variant>

#include "common/protocol/attribute_rules.h"
#include "common/protocol/permissions.h"
#include "mount/caller/caller_state.h"
#include "mount/store_path/store_path.h"

namespace fieldlock::mount {
namespace {

OwnershipGroup read_ownership(const Request& request, InodeId inode, const CallOptions& options) {
  const Result<StatReply> reply = request.try_call_cluster(Stat{inode, Groups::ownership}, options);
  if (!has_status(reply, Status::stale)) return *check_result(reply).attributes.ownership;
  return request.file_system.nodes.access_node(inode,
                                               [](const Node& node) { return *node.attributes.ownership; });
}

}  // namespace

bool is_privilege_removal(const Request& request, InodeId inode, const AttributeChange& change) {
  const auto* chown = std::get_if<Chown>(&change);
  if (chown == nullptr || chown->uid || chown->gid || !get_store_path(request).is_open_for_writing(inode))
    return false;
  const CallOptions options = request.get_unchecked_options();
  return !is_root(options.credentials) &&
         options.credentials.uid != read_ownership(request, inode, options).uid &&
         !is_in_chown(request.deadline.caller_thread_id);
}

std::optional<Credentials> prepare_privilege_removal(const Request& request, InodeId inode) {
  CallOptions options = request.get_unchecked_options();
  if (is_root(options.credentials)) return std::nullopt;
  const OwnershipGroup ownership = read_ownership(request, inode, options);
  if ((ownership.mode & (setuid_bit | setgid_bit)) == 0) return std::nullopt;
  options = request.get_caller_options();
  if (clear_privilege_bits(options.credentials, ownership) == ownership.mode) return std::nullopt;
  if (options.credentials.uid != ownership.uid) return options.credentials;
  check_result(request.try_call_cluster(Chown{inode, {}, {}, /*follow=*/false}, options));
  return std::nullopt;
}

void run_clearing_privileges(const Request& request, InodeId inode, absl::FunctionRef<void()> change) {
  const std::optional<Credentials> remover = prepare_privilege_removal(request, inode);
  if (!remover) return change();
  // A publication has the credentials of the latest writable handle, which another user may have opened.
  const auto file = get_store_path(request).get_service().get_file(inode);
  const contents::HandleId handle = file->open_handle(*remover, /*is_writable=*/true);
  const absl::Cleanup close{[&] { file->close_handle(handle); }};
  change();
}

}  // namespace fieldlock::mount
