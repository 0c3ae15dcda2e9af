// The requests with which the kernel resolves paths and checks permissions: lookup, getattr and forget.

#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>
#include <span>

#include "common/base/acl_rules.h"
#include "common/protocol/permissions.h"
#include "mount/caller/caller_state.h"
#include "mount/operations/alias_operations.h"
#include "mount/operations/file_system.h"
#include "mount/store_path/store_path.h"

namespace fieldlock::mount {
namespace {

constexpr std::size_t max_prefetch_count = 1024;

/// Moves a dentry that an earlier lookup of the caller could not, because the kernel held locks for it.
/// `inode` is the subject of `request`.
void run_deferred_move(const Request& request, InodeId inode) {
  FileSystem& file_system = request.file_system;
  const pid_t thread_id = request.deadline.caller_thread_id;
  const auto directory = file_system.moved_directories.take_value(thread_id);
  if (!directory) return;
  // A rename has passed its lookups, so the kernel has moved the dentry. A walk could wait for its locks.
  if (file_system.has_kernel_checks && read_call_site(thread_id) == CallSite::rename_check) return;
  // If the kernel had moved the dentry, the call would continue at that directory.
  const bool is_last_walk = inode != *directory && file_system.has_kernel_checks;
  PendingMoves& moves = file_system.dentry_updater.get_pending_moves();
  if (is_last_walk) moves.start_last_walk(thread_id);
  file_system.dentry_updater.update_dentry(*directory, request.get_caller_options());
  if (is_last_walk) moves.resume_last_walk(thread_id);
  // The kernel may have used its one retry.
  file_system.repeated_renames.put_value(thread_id, {});
}

/// Returns the attributes of a lookup, with the last reported size group if they lack one.
Attributes complete_attributes(const Request& request, Attributes attributes) {
  if (attributes.type == FileType::directory || attributes.size) return attributes;
  const std::optional<Attributes> reported = request.file_system.nodes.find_attributes(attributes.inode);
  if (reported) attributes.size = reported->size;
  return attributes;
}

int get_lookup_errno(const Request& request, const EntryName& name, Status status) {
  if (status == Status::stale) return ENOENT;
  // After any other error, Linux 6.1 drops the dentry and unmounts everything beneath it.
  const bool is_unanswered = status == Status::retry || status == Status::unknown;
  return is_unanswered && request.file_system.directories.has_name(name) ? EINTR : get_errno(status);
}

void start_lookup(const Request& request, const EntryName& name);

/// `name` must be the source or the target of a rename.
void reply_with_placeholder(const Request& request, const EntryName& name, Attributes attributes) {
  attributes.inode = request.file_system.placeholders.allocate_inode();
  if (attributes.type == FileType::directory)
    request.file_system.directories.add_reference(attributes.inode, name);
  request.reply_entry(name, {attributes});
}

/// Returns whether the kernel would have to move the dentry of `directory` to `name` under the locks of a
/// rename that it may have repeated already. That rename would fail with ESTALE.
bool needs_move_in_repeated_rename(const Request& request, const EntryName& name, InodeId directory) {
  FileSystem& file_system = request.file_system;
  const pid_t thread_id = request.deadline.caller_thread_id;
  if (!file_system.repeated_renames.has_value(thread_id)) return false;
  const auto names = file_system.directories.find_names(directory);
  const bool has_same_parent =
      names && names->confirmed.parent == name.parent && names->latest.parent == name.parent;
  return !has_same_parent && is_in_rename_lookup(thread_id);
}

void reply_with_inode(const Request& request, const EntryName& name, const Result<StatReply>& reply) {
  FileSystem& file_system = request.file_system;
  const InodeId inode = reply->attributes.inode;
  if (reply->attributes.type == FileType::directory && needs_move_in_repeated_rename(request, name, inode)) {
    file_system.rename_sources.record_refusal(request.deadline.caller_thread_id);
    return reply_with_placeholder(request, name, reply->attributes);
  }
  Node node{complete_attributes(request, reply->attributes), reply->device_number};
  if (node.attributes.type != FileType::directory && !node.attributes.size) {
    const auto sized = request.try_call_cluster(Stat{inode, Groups::size}, request.get_unchecked_options());
    if (has_status(sized, Status::stale)) return start_lookup(request, name);
    node.attributes.size = check_result(sized).attributes.size;
  }
  // The inode may be removed before the kernel's next request, which the node must then answer.
  if (node.attributes.type == FileType::symlink) {
    auto link = request.try_call_cluster(Readlink{inode}, request.get_unchecked_options());
    if (has_status(link, Status::stale)) return start_lookup(request, name);
    node.link_target = check_result(std::move(link)).target;
  }
  if (reply->attributes.xattr->xattr_count != 0) {
    file_system.has_seen_xattrs = true;
    if (BootClock::now() < file_system.xattr_prefetch_end_time.load()) {
      auto xattrs = read_all_xattrs(request, node.attributes);
      if (has_status(xattrs, Status::stale)) return start_lookup(request, name);
      if (xattrs) node.xattrs = std::move(*xattrs);
    }
  }
  preserve_link_count(request, node.attributes, request.is_from_refresher());
  const fuse_entry_param entry = request.make_entry(name, node);
  try {
    // A walk to a name that the kernel has not cached waits for this lookup. A permission check asks again.
    request.confirm_ownership(inode, /*walk_timeout=*/100ms);
  } catch (const std::system_error&) {
    file_system.file_names.remove_references(inode, 1);
    file_system.nodes.remove_references(inode, 1);
    throw_errno(get_lookup_errno(request, name, Status::retry));
  }
  // During a rename the kernel cannot move the dentry, and repeats the call.
  if (node.attributes.type == FileType::directory && file_system.directories.add_reference(inode, name) &&
      !is_own_thread(request.deadline.caller_thread_id)) {
    file_system.moved_directories.put_value(request.deadline.caller_thread_id, inode);
  }
  fuse_reply_entry(request.handle, &entry);
}

/// `source` is the name under which the caller's previous lookup has found the same inode. See RenameSources.
void reply_to_rename_target(const Request& request, const EntryName& source, const EntryName& target,
                            const Result<StatReply>& reply) {
  FileSystem& file_system = request.file_system;
  const pid_t thread_id = request.deadline.caller_thread_id;
  RequestLoop::prepare_to_block();
  const std::optional<RenameCall> call = find_rename_call(thread_id);
  // With the kernel's checks, a getattr precedes every lookup but that of a rename's target.
  const bool is_certain_target =
      file_system.has_kernel_checks ||
      (call && call->is_target_lookup(source.name, target.name, reply->attributes.type));
  if (!is_certain_target && !may_be_in_rename(thread_id)) return reply_with_inode(request, target, reply);
  const Result<StatReply> current =
      request.try_call_cluster(make_lookup_call(source), request.get_caller_options());
  if (current && current->attributes.inode == reply->attributes.inode &&
      reply->attributes.link->link_count > 1 && current->attributes.link->link_count > 1)
    return reply_with_inode(request, target, reply);
  file_system.rename_sources.record_refusal(thread_id);
  if (!is_certain_target) {
    file_system.repeated_renames.put_value(thread_id, {});  // This may use the kernel's one retry.
    throw_errno(ESTALE);
  }
  // After ENOENT, the kernel sends any rename but an exchange, and the cluster decides it.
  if (!current) return request.reply_error(get_lookup_errno(request, target, current.error().status));
  if (call && !call->is_exchange) return request.reply_error(ENOENT);
  reply_with_placeholder(request, target, reply->attributes);
}

/// The kernel fails RENAME_NOREPLACE with EEXIST if it finds both names. Returns whether this lookup, which
/// has found an inode of `type`, is that of such a target, and the source has been removed since its lookup.
bool is_target_of_removed_source(const Request& request, const EntryName& target, FileType type) {
  const pid_t thread_id = request.deadline.caller_thread_id;
  const auto source = request.file_system.rename_sources.find_previous_entry(thread_id);
  if (!source) return false;
  RequestLoop::prepare_to_block();
  const std::optional<RenameCall> call = find_rename_call(thread_id);
  if (!call || !call->is_no_replace ||
      (!request.file_system.has_kernel_checks &&
       !call->is_target_lookup(source->name.name, target.name, type)))
    return false;
  const Result<StatReply> current =
      request.try_call_cluster(make_lookup_call(source->name), request.get_caller_options());
  return current ? current->attributes.inode != source->inode : has_status(current, Status::not_found);
}

/// For a directory that has lost `name`. Returns whether its dentry has moved, and must survive this lookup.
/// The permission check of its parent moves only those with submounts that are known by then.
bool preserve_submounts(const Request& request, const EntryName& name, InodeId directory) {
  FileSystem& file_system = request.file_system;
  if (!is_own_thread(request.deadline.caller_thread_id)) {
    if (!file_system.dentry_updater.has_submounts(directory, request.get_unchecked_options())) return false;
    // The directory may have `name` again.
    if (file_system.dentry_updater.follow_rename(name, directory, request.get_caller_options())) return true;
  }
  // Without a move, the next attempt would end here again.
  const auto names = file_system.directories.find_names(directory);
  return names && names->latest != name && file_system.directories.is_mount_ancestor(directory);
}

void reply_to_lookup(const Request& request, const EntryName& name, const Result<StatReply>& reply) {
  // A directory has one dentry, which the kernel would move beneath the alias.
  if (reply && reply->attributes.type == FileType::directory && AliasTable::is_alias(name.parent))
    return request.reply_error(EXDEV);
  // EINTR and ENOMEM are the only errors of a revalidation that keep the dentry. Programs repeat a call
  // after EINTR, so that does not suit a lasting denial.
  if (const InodeId directory = request.revalidated_directory; directory != InodeId{}) {
    const bool has_lost_name =
        reply ? reply->attributes.inode != directory : has_status(reply, Status::not_found);
    if (has_lost_name && preserve_submounts(request, name, directory)) throw_errno(EINTR);
    // Another rename has overtaken a walk, which would wait after EINTR.
    if (has_lost_name && is_own_thread(request.deadline.caller_thread_id) &&
        request.file_system.directories.is_mount_ancestor(directory) &&
        request.file_system.dentry_updater.has_submounts(directory, request.get_unchecked_options()))
      throw_errno(ENOMEM);
    if (!reply && get_errno(reply.error().status) == EACCES && request.file_system.drops_denied_dentries &&
        request.file_system.dentry_updater.has_submounts(directory, request.get_unchecked_options()))
      throw_errno(ENOMEM);
  }
  request.file_system.raced_creates.record_lookup(request.deadline.caller_thread_id, name, reply.has_value());
  request.file_system.directories.record_lookup(name, reply ? reply->attributes.inode : InodeId{});
  const auto source = request.file_system.rename_sources.record_lookup(
      request.deadline.caller_thread_id, name, reply ? std::optional{reply->attributes.inode} : std::nullopt);
  if (!reply) {
    request.file_system.dentry_updater.get_pending_moves().end_walk(request.deadline.caller_thread_id);
    if (has_status(reply, Status::not_found))
      request.file_system.file_names.erase_name(name, request.start_time);
    // An absent name precedes every create, which is too frequent for an exception.
    return request.reply_error(get_lookup_errno(request, name, reply.error().status));
  }
  if (source) return reply_to_rename_target(request, *source, name, reply);
  // The cluster then decides the rename. ENOENT would drop a directory's dentry, which may be in use.
  if (request.revalidated_directory == InodeId{} &&
      is_target_of_removed_source(request, name, reply->attributes.type)) {
    request.file_system.rename_sources.record_refusal(request.deadline.caller_thread_id);
    return request.reply_error(ENOENT);
  }
  reply_with_inode(request, name, reply);
}

void look_up_name(const Request& request, const EntryName& name, const CallOptions& options) {
  request.call_cluster_async(make_lookup_call(name), options,
                             [name](const Request& completed, const Result<StatReply>& reply) {
                               reply_to_lookup(completed, name, reply);
                             });
}

bool has_access_with_any_gids(Credentials credentials, const OwnershipGroup& directory,
                              std::uint32_t access_mask) {
  if (!has_access(credentials, FileType::directory, directory, access_mask)) return false;
  std::vector<std::uint32_t> gids = list_acl_ids(directory, AclTag::group);
  gids.push_back(directory.gid);
  // If each group passes by itself, so does every set of them.
  return std::ranges::all_of(gids, [&](std::uint32_t gid) {
    credentials.supplementary_gids = {gid};
    return has_access(credentials, FileType::directory, directory, access_mask);
  });
}

/// The answer counts only if the directory still has `ownership`, for which the gids did not matter.
void look_up_without_gids(const Request& request, const EntryName& name, const OwnershipGroup& ownership) {
  const CallOptions options = request.get_unchecked_options();
  request.call_cluster_async(
      make_lookup_call(name), options, [=](const Request& answered, Result<StatReply> reply) {
        answered.call_cluster_async(Stat{name.parent, Groups::ownership}, options,
                                    [name, ownership, reply = std::move(reply)](
                                        const Request& completed, const Result<StatReply>& check) {
                                      if (check && check->attributes.ownership == ownership)
                                        return reply_to_lookup(completed, name, reply);
                                      look_up_name(completed, name, completed.get_caller_options());
                                    });
      });
}

/// The kernel may have checked `directory` against an earlier mode, unless the current one is confirmed.
bool can_look_up_as_root(FileSystem& file_system, InodeId directory) {
  return file_system.has_kernel_checks && is_root(file_system.client.get_effective_credentials({})) &&
         file_system.nodes.is_kernel_check_exact(directory);
}

// Reading the supplementary gids costs more than the rest of a cached lookup, and they rarely decide it.
void start_lookup(const Request& request, const EntryName& name) {
  if (can_look_up_as_root(request.file_system, name.parent))
    return look_up_name(request, name, request.get_root_options());
  const CallOptions options = request.get_unchecked_options();
  request.call_cluster_async(
      Stat{name.parent, Groups::ownership}, options,
      [name, options](const Request& completed, const Result<StatReply>& reply) {
        if (!reply) return reply_to_lookup(completed, name, reply);
        if (has_access_with_any_gids(options.credentials, *reply->attributes.ownership, execute_access))
          return look_up_without_gids(completed, name, *reply->attributes.ownership);
        look_up_name(completed, name, completed.get_caller_options());
      });
}

/// Only the absence of a name may come from an early lookup: the cluster decides the create or the rename
/// that follows. The kernel would drop a dentry that this mount has given the name since.
bool can_use_early_reply(FileSystem& file_system, const EntryName& name, const Result<StatReply>& reply) {
  return has_status(reply, Status::not_found) && can_look_up_as_root(file_system, name.parent) &&
         file_system.cached_names.find_inode(name) == InodeId{} &&
         !file_system.raced_creates.is_reserved(name);
}

void finish_early_lookup(const Request& request, const EntryName& name, EarlyLookup& early) {
  request.wait_async<StatReply>([&](auto callback) { early.wait_for_result(std::move(callback)); },
                                [name](const Request& completed, const Result<StatReply>& reply) {
                                  if (can_use_early_reply(completed.file_system, name, reply))
                                    return reply_to_lookup(completed, name, reply);
                                  start_lookup(completed, name);
                                });
}

/// The answers only fill the library's cache, whose grants and lease keep them current.
void prefetch_attributes(const Request& request, InodeId directory, std::string_view name) {
  FileSystem& file_system = request.file_system;
  std::vector<std::string> next_names = file_system.scans.record_lookup(directory, name, BootClock::now());
  if (next_names.empty() || file_system.prefetch_count >= max_prefetch_count) return;
  const CallOptions options = request.get_caller_options();
  file_system.prefetch_count += next_names.size();
  for (std::string& next_name : next_names) {
    Stat call = make_lookup_call({directory, std::move(next_name)});
    call.is_prefetch = true;
    call.optional_groups = Groups::none;
    file_system.client.execute_async(std::move(call), options, [&file_system](Result<AnyReply> /*result*/) {
      --file_system.prefetch_count;
    });
  }
}

/// Returns the subdirectories of `parent` with a mount on or beneath them. The mount's own walks get none.
std::map<std::string, InodeId> list_mount_ancestors(const Request& request, InodeId parent) {
  FileSystem& file_system = request.file_system;
  auto directories = file_system.directories.list_mount_ancestors(parent);
  if (!directories.empty() && is_own_thread(request.deadline.caller_thread_id)) directories.clear();
  return directories;
}

/// For the refresher, whose walk must change no dentry but that of a removed inode. After EINTR the kernel
/// keeps the dentry.
void look_up_cached_name(const Request& request, const EntryName& name) {
  FileSystem& file_system = request.file_system;
  const InodeId inode = file_system.cached_names.find_inode(name);
  if (inode == InodeId{}) throw_errno(name.name.size() > max_name_bytes ? ENAMETOOLONG : EINTR);
  const Result<StatReply> reply =
      request.try_call_cluster(Stat{inode, Groups::simple}, request.get_unchecked_options());
  if (file_system.cached_names.find_inode(name) != inode) throw_errno(EINTR);
  if (has_status(reply, Status::stale) || (reply && reply->attributes.link->link_count == 0)) {
    file_system.directories.record_lookup(name, {});
    file_system.file_names.erase_name(name, request.start_time);
    return request.reply_error(ENOENT);
  }
  try {
    Node node{check_result(reply).attributes, reply->device_number};
    preserve_link_count(request, node.attributes, request.is_from_refresher());
    const fuse_entry_param entry = request.make_entry(name, node);
    if (node.attributes.type == FileType::directory) file_system.directories.add_reference(inode, name);
    fuse_reply_entry(request.handle, &entry);
  } catch (const std::system_error&) {
    throw_errno(EINTR);
  }
}

void handle_lookup(const Request& request, fuse_ino_t directory, const char* name) {
  const EntryName entry_name{InodeId{directory}, name};
  if (const auto index = AliasTable::parse_name(name)) return look_up_alias(request, entry_name, *index);
  if (request.is_from_refresher()) return look_up_cached_name(request, entry_name);
  request.file_system.dentry_updater.get_pending_moves().record_request(request.deadline.caller_thread_id);
  // After a failed revalidation the kernel looks the same name up again, and a move would wait for that
  // lookup. With the kernel's checks, a repeated call starts with a getattr.
  if (!request.file_system.has_kernel_checks && !request.file_system.directories.is_moving_to(entry_name))
    run_deferred_move(request, InodeId{directory});
  try {
    wait_for_deferred_rename(request);
  } catch (const std::system_error&) {
    throw_errno(get_lookup_errno(request, entry_name, Status::retry));
  }
  Request lookup = request;
  lookup.revalidated_directory = request.file_system.dentry_updater.find_revalidated_directory(entry_name);
  if (const auto walked = request.file_system.dentry_updater.find_walked_directory(entry_name);
      walked && is_own_thread(request.deadline.caller_thread_id)) {
    return reply_to_lookup(
        lookup, entry_name,
        request.try_call_cluster(Stat{*walked, Groups::simple}, request.get_unchecked_options()));
  }
  if (const auto early =
          request.file_system.early_lookups.take_lookup(request.deadline.caller_thread_id, entry_name))
    return finish_early_lookup(lookup, entry_name, *early);
  prefetch_attributes(request, InodeId{directory}, name);
  start_lookup(lookup, entry_name);
}

/// The kernel permits root everything. A denial in the lookup that follows would drop the dentry.
bool is_closed_to_squashed_root(const Request& request, const Attributes& attributes) {
  if (fuse_req_ctx(request.handle)->uid != 0) return false;
  const auto has_any_access = [&](const CallOptions& options) {
    return std::ranges::any_of(
        std::array{read_access, write_access, execute_access}, [&](std::uint32_t mask) {
          return has_access(options.credentials, attributes.type, *attributes.ownership, mask);
        });
  };
  return !has_any_access(request.get_unchecked_options()) && !has_any_access(request.get_caller_options()) &&
         !is_own_thread(request.deadline.caller_thread_id);
}

/// The kernel checks a directory's permissions just before it follows the dentry's "..".
bool ensure_current_parent(const Request& request, const Attributes& directory) {
  const auto names = request.file_system.directories.find_names(directory.inode);
  return !names || names->confirmed.parent == directory.link->parent ||
         request.file_system.dentry_updater.update_dentry(directory.inode, request.get_caller_options());
}

void get_directory_attributes(const Request& request, InodeId directory) {
  FileSystem& file_system = request.file_system;
  const pid_t thread_id = request.deadline.caller_thread_id;
  const CallSite site = file_system.has_kernel_checks ? read_call_site(thread_id) : CallSite::other;
  file_system.early_lookups.record_getattr(request, directory, site);
  if (site == CallSite::chdir_check || site == CallSite::unknown) file_system.dentry_updater.record_chdir();
  PendingMoves& moves = file_system.dentry_updater.get_pending_moves();
  if (site == CallSite::rename_walk || site == CallSite::path_walk) {
    moves.wait_for_moves(directory, site == CallSite::rename_walk, thread_id);
    file_system.raced_creates.wait_for_lookups(thread_id);
  } else {
    moves.end_walk(thread_id);
  }
  // A walk's check precedes each lookup in `directory`, and its caller holds no lock.
  if (site == CallSite::rename_walk || site == CallSite::path_walk || site == CallSite::unknown) {
    file_system.submounts.update_mount_points(file_system.locator.get_device());
    for (const auto& [name, ancestor] : list_mount_ancestors(request, directory))
      file_system.dentry_updater.follow_rename({directory, name}, ancestor, request.get_caller_options());
  }
  const bool is_permission_check = mount::is_permission_check(site);
  request.call_cluster_async(
      Stat{directory, is_permission_check ? Groups::ownership | Groups::link : Groups::all},
      request.get_unchecked_options(), [=](const Request& completed, const Result<StatReply>& reply) {
        if (reply && is_permission_check && is_closed_to_squashed_root(completed, reply->attributes))
          throw_errno(EACCES);
        // A rename holds the locks that moving a dentry needs, and its checks do not follow "..".
        if (reply && site != CallSite::rename_check && !ensure_current_parent(completed, reply->attributes) &&
            is_permission_check)
          throw_errno(ESTALE);
        reply_to_getattr(completed, directory, reply);
      });
}

/// It moves no dentry and gathers no statistics, because the caller that waits for it may hold any lock.
void get_attributes_for_refresher(const Request& request, InodeId directory) {
  request.call_cluster_async(Stat{directory, Groups::simple}, request.get_unchecked_options(),
                             [directory](const Request& completed, const Result<StatReply>& reply) {
                               reply_to_getattr(completed, directory, reply);
                             });
}

void serve_getattr(const Request& request, fuse_ino_t number, const fuse_file_info* info) {
  const InodeId inode{number};
  if (PlaceholderInodes::is_placeholder(inode)) {
    return request.reply_attributes(
        request.file_system.nodes.access_node(inode, [](Node& node) { return node.attributes; }));
  }
  request.file_system.dentry_updater.get_pending_moves().record_request(request.deadline.caller_thread_id);
  run_deferred_move(request, inode);
  wait_for_deferred_rename(request);
  if (AliasTable::is_alias(inode)) return get_alias_attributes(request, inode);
  FileSystem& file_system = request.file_system;
  const FileType type = file_system.nodes.access_node(inode, [](Node& node) { return node.attributes.type; });
  if (type == FileType::directory)
    return request.is_from_refresher() ? get_attributes_for_refresher(request, inode)
                                       : get_directory_attributes(request, inode);
  file_system.dentry_updater.get_pending_moves().end_walk(request.deadline.caller_thread_id);
  if (type == FileType::file) return file_system.contents->serve_getattr(request, inode, info);
  request.call_cluster_async(Stat{inode, Groups::all}, request.get_unchecked_options(),
                             [inode](const Request& completed, const Result<StatReply>& reply) {
                               reply_to_getattr(completed, inode, reply);
                             });
}

// A read at the end of a file, an append and a seek send this request with their handle. A stat sends none.
void dispatch_getattr(fuse_req_t handle, fuse_ino_t number, fuse_file_info* info) {
  if (info != nullptr) return dispatch_nonblocking<serve_getattr, RequestKind::data>(handle, number, info);
  dispatch_nonblocking<serve_getattr>(handle, number, info);
}

void handle_batch_forget(const Request& request, std::size_t item_count, fuse_forget_data* items) {
  for (const fuse_forget_data& item : std::span{items, item_count}) {
    FileSystem& file_system = request.file_system;
    const InodeId inode{item.ino};
    if (inode == root_inode || inode == get_mount_root()) continue;
    file_system.directories.remove_references(inode, item.nlookup);
    file_system.file_names.remove_references(inode, item.nlookup);
    file_system.nodes.remove_references(inode, item.nlookup);
    file_system.aliases.remove_references(inode, item.nlookup);
  }
  fuse_reply_none(request.handle);
}

void handle_forget(const Request& request, fuse_ino_t inode, std::uint64_t reference_count) {
  fuse_forget_data item{inode, reference_count};
  handle_batch_forget(request, 1, &item);
}

}  // namespace

void preserve_link_count(const Request& request, Attributes& attributes, bool is_applied) {
  if (!request.file_system.pending_unlinks.check_pending(attributes.inode, request.deadline.caller_thread_id))
    return;
  if (!is_applied) {
    // The kernel then discards the reply, but a stat still reports it.
    request.file_system.invalidate_pages(attributes.inode, /*offset=*/-1, 0);
  } else if (attributes.link->link_count != 0) {
    ++attributes.link->link_count;
  }
}

// On Linux 7.3, a stat whose reply precedes the end of a truncation's setattr can get the old size with the
// new mtime. Other clients may have seen the new size by then.
void reply_with_file_attributes(const Request& request, Attributes attributes) {
  if (const auto reply = request.find_forced_reply(attributes.inode); reply && reply->is_truncation())
    reply->wait_until_applied(request.deadline.caller_thread_id);
  preserve_link_count(request, attributes, request.is_from_refresher());
  request.reply_attributes(attributes);
}

void reply_to_getattr(const Request& request, InodeId inode, const Result<StatReply>& reply) {
  if (reply && reply->attributes.type != FileType::directory)
    return reply_with_file_attributes(request, reply->attributes);
  if (!has_status(reply, Status::stale)) return request.reply_attributes(check_result(reply).attributes);
  request.reply_attributes(request.file_system.nodes.access_node(inode, [](Node& node) {
    mark_as_orphan(node.attributes);
    return node.attributes;
  }));
}

void add_lookup_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = dispatch_nonblocking<handle_lookup>;
  operations.getattr = dispatch_getattr;
  operations.forget = dispatch_nonblocking<handle_forget>;
  operations.forget_multi = dispatch_nonblocking<handle_batch_forget>;
}

}  // namespace fieldlock::mount
