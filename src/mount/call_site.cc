#include "mount/call_site.h"

namespace fieldlock::mount {
namespace {

/// Returns the frame that has called inode_permission. `stack` begins in the frame of fuse_permission.
std::string_view find_checking_frame(std::string_view stack) {
  for (std::size_t end = stack.find('\n'); end != std::string_view::npos;) {
    stack.remove_prefix(end + 1);
    end = stack.find('\n');
    if (const std::string_view frame = stack.substr(0, end); !frame.contains("inode_permission"))
      return frame;
  }
  return {};
}

// Only the direct caller counts, because a stacked file system such as overlayfs makes checks of its own.
CallSite parse_permission_check(std::string_view stack) {
  if (stack.contains("chdir")) return CallSite::chdir_check;
  if (stack.contains("fanotify_mark")) return CallSite::fanotify_check;
  const std::string_view frame = find_checking_frame(stack);
  if (stack.contains("inotify_add_watch") && !frame.contains(" link_path_walk"))
    return CallSite::inotify_check;
  // Debian 12's kernel inlines may_o_create and its callers into path_openat.
  for (const char* name : {" may_o_create", " lookup_open", " open_last_lookups", " path_openat"}) {
    if (frame.contains(name)) return CallSite::create_check;
  }
  if (frame.contains(" may_open")) return CallSite::open_check;
  if (frame.contains(" link_path_walk"))
    return stack.contains("sys_rename") ? CallSite::rename_walk : CallSite::path_walk;
  return stack.contains(" vfs_rename") ? CallSite::rename_check : CallSite::other_check;
}

}  // namespace

CallSite parse_call_site(std::string_view stack) {
  if (stack.contains(" fuse_getattr") || stack.contains(" vfs_getattr")) return CallSite::other;
  if (const std::size_t index = stack.find(" fuse_permission"); index != std::string_view::npos)
    return parse_permission_check(stack.substr(index));
  if (stack.contains(" fuse_dentry_revalidate")) return CallSite::other;
  if (!stack.contains(" fuse_lookup")) return CallSite::unknown;
  const bool is_in_rename = stack.contains("sys_rename+") || stack.contains("sys_renameat+");
  return is_in_rename && !stack.contains(" link_path_walk") && !stack.contains(" vfs_rename")
             ? CallSite::rename_lookup
             : CallSite::other;
}

}  // namespace fieldlock::mount
