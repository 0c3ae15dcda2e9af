#include "mount/caller/call_site.h"

namespace fieldlock::mount {
namespace {

/// Returns the caller of the frame in which `stack` begins. It skips inode_permission.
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
  const std::string_view frame = find_checking_frame(stack);
  if (frame.contains(" link_path_walk"))
    return stack.contains("sys_rename") ? CallSite::rename_walk : CallSite::path_walk;
  if (frame.contains(" path_openat") || frame.contains(" lookup_open") || frame.contains(" may_o_create"))
    return CallSite::open_check;
  return stack.contains(" vfs_rename") ? CallSite::rename_check : CallSite::other_check;
}

// In Debian's Linux 6.1, tail calls remove the frames of vfs_getattr and fuse_getattr.
bool is_getattr_of_stat(std::string_view stack) {
  const std::size_t index = stack.find(" fuse_do_getattr");
  if (index == std::string_view::npos) return false;
  const std::string_view frame = find_checking_frame(stack.substr(index));
  return frame.contains(" vfs_statx") || frame.contains(" vfs_fstat");
}

}  // namespace

CallSite parse_call_site(std::string_view stack) {
  if (stack.contains(" fuse_getattr") || stack.contains(" vfs_getattr") || is_getattr_of_stat(stack))
    return CallSite::other;
  if (const std::size_t index = stack.find(" fuse_permission"); index != std::string_view::npos)
    return parse_permission_check(stack.substr(index));
  return stack.contains(" fuse_dentry_revalidate") || stack.contains(" fuse_lookup") ? CallSite::other
                                                                                     : CallSite::unknown;
}

}  // namespace fieldlock::mount
