#include "mount/operations/alias_operations.h"

#include <limits>

#include "mount/store_path/store_path.h"
#include "preload/alias_name.h"

namespace fieldlock::mount {
namespace {

Stat make_attribute_call(InodeId directory) { return {directory, Groups::ownership | Groups::link}; }

struct stat convert_alias_attributes(const Attributes& attributes) {
  struct stat status = convert_attributes(attributes, /*device_number=*/0);
  status.st_ino = alias_stat_number;
  return status;
}

void reply_with_alias(const Request& request, const EntryName& name, unsigned index, Attributes attributes) {
  FileSystem& file_system = request.file_system;
  attributes.inode = file_system.aliases.add_reference(name.parent, index);
  file_system.nodes.add_reference({attributes});
  file_system.directories.add_reference(attributes.inode, name);
  // The name never refers to anything else.
  const fuse_entry_param entry{.ino = std::to_underlying(attributes.inode),
                               .attr = convert_alias_attributes(attributes),
                               .entry_timeout = std::numeric_limits<std::int32_t>::max()};
  fuse_reply_entry(request.handle, &entry);
}

}  // namespace

void look_up_alias(const Request& request, const EntryName& name, unsigned index) {
  if (AliasTable::is_alias(name.parent) || PlaceholderInodes::is_placeholder(name.parent))
    throw_errno(ENAMETOOLONG);
  request.call_cluster_async(make_attribute_call(name.parent), request.get_unchecked_options(),
                             [name, index](const Request& completed, const Result<StatReply>& reply) {
                               if (has_status(reply, Status::stale)) throw_errno(ENOENT);
                               reply_with_alias(completed, name, index, check_result(reply).attributes);
                             });
}

// The kernel may discard this reply, and check against an earlier mode. The cluster then refuses the call,
// because NodeTable::is_kernel_check_exact is false for good once the ownership has changed.
void get_alias_attributes(const Request& request, InodeId alias) {
  request.call_cluster_async(make_attribute_call(alias), request.get_unchecked_options(),
                             [alias](const Request& completed, const Result<StatReply>& reply) {
                               if (has_status(reply, Status::stale)) throw_errno(ENOENT);
                               Attributes attributes = check_result(reply).attributes;
                               attributes.inode = alias;
                               completed.file_system.nodes.record_attributes(attributes);
                               const struct stat status = convert_alias_attributes(attributes);
                               fuse_reply_attr(completed.handle, &status, /*attr_timeout=*/0);
                             });
}

// That dentry gives an open file its path in /proc, and makes the change of a mount point fail with EBUSY.
void check_alias_change(const Request& request, const EntryName& name) {
  if (!AliasTable::is_alias(name.parent)) return;
  FileSystem& file_system = request.file_system;
  const InodeId file =
      file_system.file_names.find_named_file({file_system.aliases.resolve_inode(name.parent), name.name});
  if (file != InodeId{} && (file_system.contents->is_in_use(file) ||
                            may_be_mount_point(request.deadline.caller_thread_id, name.name)))
    throw_errno(EXDEV);
}

}  // namespace fieldlock::mount
