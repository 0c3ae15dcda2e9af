#include "server/session/restricted_reads.h"

#include "common/protocol/permissions.h"
#include "server/session/authorization.h"

namespace fieldlock {
namespace {

bool can_read_xattr(const Principal& principal, FileType type, const OwnershipGroup& ownership,
                    std::string_view name) {
  return can_pass_check(principal, ownership, [&](const Credentials& credentials) {
    return check_xattr_access(credentials, type, ownership, name, read_access) == Status::ok;
  });
}

/// Returns Status::ok if `principal` can search `directory`.
Task<Status> check_search(Reader& reader, const Principal& principal, InodeId directory) {
  if (principal.role == Role::single_user)
    co_return (co_await reader.read_directory(directory, principal.user, execute_access)).status;
  const Selection selection{Groups::ownership};
  InodeRead read;
  co_await reader.read_inode(directory, selection, read);
  if (read.status != Status::ok) co_return read.status;
  co_return can_search(principal, *read.value.attributes.ownership) ? Status::ok : Status::access_denied;
}

Task<Status> check_ancestors(Reader& reader, const Principal& principal, InodeId start, bool is_signed) {
  constexpr std::size_t slice_level_count = 128;
  constexpr std::size_t level_cost = 2;
  // Above the flows of the shards' background work.
  const std::uint64_t flow_id = (std::uint64_t{1} << 32U) + principal.user.uid;
  std::size_t level_count = 0;
  for (InodeId inode = start; inode != root_inode;) {
    // Cached ancestors need no wait, and their number has no limit.
    if (++level_count % slice_level_count == 0)
      co_await reader.get_work_queue().wait_in_queue(WorkClass::background, flow_id,
                                                     slice_level_count * level_cost);
    const Selection selection{Groups::link};
    InodeRead read;
    co_await reader.read_inode(inode, selection, read);
    if (read.status != Status::ok && inode == start) co_return read.status;
    const std::optional<LinkGroup>& link = read.value.attributes.link;
    // A read shows only the oldest link, and a lookup may have found the file through another.
    if (link && link->link_count != 1 && is_signed) break;
    if (link && link->link_count == 0) co_return Status::access_denied;
    Status status = read.status;
    if (link) status = co_await check_search(reader, principal, link->parent);
    if (status != Status::ok && status != Status::stale) co_return status;
    // A stale ancestor was removed after `start` had moved elsewhere.
    inode = link && status == Status::ok ? link->parent : start;
  }
  co_return Status::ok;
}

}  // namespace

void hide_xattrs(const Principal& principal, InodeRead& read) {
  const Attributes& attributes = read.value.attributes;
  if (!attributes.ownership) return;
  const auto is_unlisted = [&](std::string_view name) { return !is_xattr_listed(principal.user, name); };
  const auto hide_value = [&, ownership = *attributes.ownership](std::string_view name, std::string& value) {
    if (can_read_xattr(principal, attributes.type, ownership, name)) return;
    value.clear();
    // A chmod can make the value readable, and does not revoke the xattr group.
    for (CachedValueReference& cached : read.cached_groups) {
      if (cached && cached->key.group == Groups::xattr) cached = nullptr;
    }
  };
  if (auto& xattrs = read.value.xattrs) {
    std::erase_if(*xattrs, [&](const Xattr& xattr) { return is_unlisted(xattr.name); });
    for (Xattr& xattr : *xattrs) hide_value(xattr.name, xattr.value);
  }
  if (auto& names = read.value.partial_xattrs.names) std::erase_if(*names, is_unlisted);
  for (XattrLookup& lookup : read.value.partial_xattrs.lookups) {
    if (is_unlisted(lookup.name)) lookup.value.reset();
    if (lookup.value) hide_value(lookup.name, *lookup.value);
  }
}

bool needs_ancestor_check(const Principal& principal, const std::vector<SignedHandle>& handles,
                          InodeId inode) {
  return inode != root_inode && std::ranges::none_of(handles, [&](const SignedHandle& handle) {
           return handle.inode == inode && (handle.is_open || principal.role == Role::compute_node);
         });
}

Task<bool> check_reachability(Reader& reader, const Principal& principal,
                              const std::vector<SignedHandle>& handles, InodeId inode) {
  if (!needs_ancestor_check(principal, handles, inode)) co_return true;
  const bool is_signed = std::ranges::count(handles, inode, &SignedHandle::inode) != 0;
  const Status status = co_await check_ancestors(reader, principal, inode, is_signed);
  // The call itself reports a stale inode, or finds the result of its earlier copy.
  co_return status == Status::ok || status == Status::stale;
}

}  // namespace fieldlock
