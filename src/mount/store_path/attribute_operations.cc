// The requests that read or change the attributes of a regular file.

#include <algorithm>
#include <utility>
#include <variant>

#include "common/protocol/attribute_rules.h"
#include "common/protocol/permissions.h"
#include "mount/operations/lock_checks.h"
#include "mount/operations/open_support.h"
#include "mount/store_path/privilege_removal.h"
#include "mount/store_path/store_path.h"

namespace fieldlock::mount {
namespace {

Attributes get_reported_attributes(const Request& request, InodeId inode) {
  return request.file_system.nodes.access_node(inode, [](const Node& node) { return node.attributes; });
}

void apply_file_state(const contents::FileState& state, SizeGroup& group) {
  // With another size, `group` precedes a commit of this mount.
  const bool is_newer = std::exchange(group.size, state.size) != state.size || state.has_unpublished_changes;
  group.summary.allocated_bytes = state.allocated_bytes;
  if (!is_newer) return;
  group.mtime_ns = state.mtime_ns;
  group.ctime_ns = std::max(group.ctime_ns, state.mtime_ns);
}

bool has_new_truncation(const Request& request, InodeId inode, const std::shared_ptr<ForcedReply>& previous) {
  const auto latest = request.find_forced_reply(inode);
  return latest != previous && latest->is_truncation();
}

void reply_with_state(const Request& request, InodeId inode, std::optional<std::uint64_t> handle,
                      const Result<StatReply>& reply) {
  StorePath& path = get_store_path(request);
  const auto file = path.get_file(inode);
  const bool is_erased = has_status(reply, Status::stale);
  Attributes attributes =
      is_erased ? get_reported_attributes(request, inode) : check_result(reply).attributes;
  // The servers erase a file with contents only after its retention, during which others may have changed it.
  if (is_erased && attributes.size->summary != ContentSummary{}) throw_errno(ESTALE);
  if (is_erased) mark_as_orphan(attributes);
  const FileCaller caller{request};
  if (request.is_from_refresher()) {
    attributes.size->size = file->get_pages().get_entry_size(caller);
    return reply_with_file_attributes(request, attributes);
  }
  file->record_caller(request.deadline.caller_thread_id);
  const auto id = handle.transform([&](std::uint64_t number) { return path.get_handle(number).id; });
  // During a truncation, the state has the kernel's old size and the new mtime.
  std::optional<contents::FileState> state;
  std::shared_ptr<ForcedReply> forced_reply;
  do {
    forced_reply = request.find_forced_reply(inode);
    if (forced_reply && forced_reply->is_truncation())
      forced_reply->wait_until_applied(request.deadline.caller_thread_id);
    state = path.check_file_result(file->get_pages().get_attributes(caller, id, *attributes.size));
  } while (has_new_truncation(request, inode, forced_reply) && !is_request_ending());
  if (state) apply_file_state(*state, *attributes.size);
  reply_with_file_attributes(request, attributes);
}

/// The kernel asks again before it reports any attribute, so only the size and the mode need be exact.
void truncate_file(const Request& request, InodeId inode, std::uint64_t size, const fuse_file_info* info) {
  StorePath& path = get_store_path(request);
  const CallOptions options = request.get_caller_options();
  const bool has_handle = info != nullptr && path.is_writable(info->fh);
  if (!has_handle) check_file_access(request, inode, options, write_access);
  const auto fences = confirm_write_fences(request, inode, info != nullptr ? *info : fuse_file_info{});
  const auto handle = has_handle ? std::optional{path.get_handle(info->fh).id} : std::nullopt;
  contents::FileState state;
  run_clearing_privileges(request, inode, [&] {
    state = path.check_file_result(path.get_file(inode)->get_pages().truncate_file(
        FileCaller{request}, options.credentials, handle, size, fences));
  });
  Attributes attributes = get_reported_attributes(request, inode);
  apply_file_state(state, *attributes.size);
  attributes.size->size = size;
  if (!is_root(options.credentials))
    attributes.ownership->mode = clear_privilege_bits(options.credentials, *attributes.ownership);
  request.reply_changed_attributes(attributes);
}

/// Returns whether a later publication of earlier writes would undo `change`.
bool conflicts_with_writes(const AttributeChange& change) {
  const auto* chmod = std::get_if<Chmod>(&change);
  return std::holds_alternative<SetTimes>(change) ||
         (chmod != nullptr && (chmod->mode & (setuid_bit | setgid_bit)) != 0);
}

}  // namespace

void StorePath::serve_getattr(const Request& request, InodeId inode, const fuse_file_info* info) {
  const Stat call{inode, Groups::all};
  const CallOptions options = request.get_unchecked_options();
  // Only a call that blocks ends when the mount stops, and one with a handle may have no timeout.
  if (info != nullptr)
    return reply_with_state(request, inode, info->fh, request.try_call_cluster(call, options));
  request.call_cluster_async(
      call, options, [inode](const Request& completed, const Result<StatReply>& reply) {
        const auto reply_to_caller = [&] { reply_with_state(completed, inode, std::nullopt, reply); };
        // The open that has created a file sends this request after its commit.
        get_store_path(completed).is_open_for_writing(inode) ? run_after_change(reply_to_caller)
                                                             : reply_to_caller();
      });
}

void StorePath::serve_setattr(const Request& request, InodeId inode, AttributeChange change,
                              const fuse_file_info* info) {
  if (const auto* set_size = std::get_if<SetSize>(&change))
    return truncate_file(request, inode, set_size->size, info);
  const auto file = get_file(inode);
  const FileCaller caller{request};
  // The writers' own descriptors report a loss.
  if (const auto result = conflicts_with_writes(change) ? file->get_pages().publish_changes(caller)
                                                        : contents::FileResult<>{};
      !result && result.error().error_number != EIO)
    throw_file_error(result.error());
  // The call that times out may follow the change.
  run_after_change([&] {
    Attributes attributes = is_privilege_removal(request, inode, change)
                                ? get_reported_attributes(request, inode)
                                : change_attributes(request, inode, change);
    attributes.size->size = file->get_pages().get_forced_size(caller);
    request.reply_changed_attributes(attributes);
  });
}

void StorePath::prepare_link_reply(const Request& request, Attributes& attributes) {
  attributes.size->size = get_file(attributes.inode)->get_pages().get_forced_size(FileCaller{request});
}

}  // namespace fieldlock::mount
