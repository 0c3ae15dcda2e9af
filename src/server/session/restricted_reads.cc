#include "server/session/restricted_reads.h"

#include "common/base/acl_rules.h"
#include "common/base/overloaded.h"
#include "common/protocol/permissions.h"
#include "server/session/file_call_checks.h"

namespace fieldlock {
namespace {

/// Returns whether the restricted `principal` can pass the permission check `is_permitted` of an inode.
bool can_pass_check(const Principal& principal, const OwnershipGroup& ownership, auto is_permitted) {
  if (principal.role != Role::compute_node) return is_permitted(principal.user);
  // A compute node can act as any owner but root, who can chmod, and as a member of any group but 0 or of
  // none.
  if (ownership.uid != 0) return true;
  const std::vector<std::uint32_t> uids = list_acl_ids(ownership, AclTag::user);
  std::vector<std::uint32_t> gids = list_acl_ids(ownership, AclTag::group);
  gids.push_back(ownership.gid);
  std::uint32_t other_id = 1;
  while (std::ranges::count(uids, other_id) != 0 || std::ranges::count(gids, other_id) != 0) ++other_id;
  return is_permitted({other_id, other_id}) ||
         std::ranges::any_of(uids, [&](auto uid) { return uid != 0 && is_permitted({uid, other_id}); }) ||
         std::ranges::any_of(gids, [&](auto gid) { return gid != 0 && is_permitted({other_id, gid}); });
}

bool can_read_xattr(const Principal& principal, FileType type, const OwnershipGroup& ownership,
                    std::string_view name) {
  return can_pass_check(principal, ownership, [&](const Credentials& credentials) {
    return check_xattr_access(credentials, type, ownership, name, read_access) == Status::ok;
  });
}

std::vector<InodeId> list_mutated_inodes(const Mutation& mutation) {
  // A client must be able to release its lock on an inode that it can no longer reach.
  if (std::holds_alternative<UnlockOperation>(mutation.operation) && mutation.target.name.empty()) return {};
  // A write lease is a permission that was checked at its acquisition.
  if (const auto* contents = std::get_if<ContentOperation>(&mutation.operation);
      contents != nullptr && !std::holds_alternative<AcquireLease>(contents->step))
    return {};
  // The same holds for a mount's write lock, whose bytes are already in the data directory.
  const auto* set_size = std::get_if<SetSizeOperation>(&mutation.operation);
  if (set_size != nullptr && set_size->has_content_access && mutation.target.name.empty() &&
      std::holds_alternative<write_lock::Publish>(set_size->step))
    return {};
  if (const auto* link = std::get_if<LinkOperation>(&mutation.operation))
    return {mutation.target.inode, link->inode};
  if (const auto* rename = std::get_if<RenameOperation>(&mutation.operation))
    return {mutation.target.inode, rename->destination.inode};
  return {mutation.target.inode};
}

std::vector<InodeId> list_read_inodes(const FileCall& call) {
  if (std::holds_alternative<MapRead>(call.request) || std::holds_alternative<FlushRequest>(call.request))
    return {get_addressed_inode(call)};
  return {};
}

std::vector<InodeId> list_addressed_inodes(const CallBody& body) {
  using Inodes = std::vector<InodeId>;
  return std::visit(Overloaded{[](const Mutation& mutation) { return list_mutated_inodes(mutation); },
                               [](const ReadCall& call) { return Inodes{call.target.inode}; },
                               [](const ListCall& call) { return Inodes{call.directory}; },
                               [](const TotalsCall& call) { return Inodes{call.directory}; },
                               [](const LocateCall& call) { return Inodes{call.inode}; },
                               [](const FileCall& call) { return list_read_inodes(call); },
                               [](const auto& /*call*/) { return Inodes{}; }},
                    body);
}

Task<Status> check_inode_ancestors(Reader& reader, const Credentials& user, InodeId start) {
  constexpr std::size_t slice_level_count = 128;
  constexpr std::size_t level_cost = 2;
  // Above the flows of the shards' background work.
  const std::uint64_t flow_id = (std::uint64_t{1} << 32U) + user.uid;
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
    // A read shows only the oldest link, and the user may reach the file through another.
    if (link && link->link_count > 1) break;
    Status status = read.status;
    if (link) status = (co_await reader.read_directory(link->parent, user, execute_access)).status;
    if (status != Status::ok && status != Status::stale) co_return status;
    if (link && link->link_count == 0 && status == Status::stale) {
      // The last directory of a nameless file is gone, and nothing shows who could search it.
      const Selection ownership_selection{Groups::ownership};
      InodeRead owned;
      co_await reader.read_inode(inode, ownership_selection, owned);
      const auto& ownership = owned.value.attributes.ownership;
      co_return !ownership || ownership->uid == user.uid ? owned.status : Status::access_denied;
    }
    // A stale ancestor was removed after `start` had moved elsewhere.
    inode = link && status == Status::ok ? link->parent : start;
  }
  co_return Status::ok;
}

}  // namespace

void hide_xattrs(const Principal& principal, std::optional<FinalXattrs>& final_xattrs) {
  if (!final_xattrs) return;
  std::erase_if(final_xattrs->xattrs,
                [&](const Xattr& xattr) { return !is_xattr_listed(principal.user, xattr.name); });
  const auto is_readable = [&](const Xattr& xattr) {
    return can_read_xattr(principal, FileType::file, final_xattrs->ownership, xattr.name);
  };
  if (!std::ranges::all_of(final_xattrs->xattrs, is_readable)) final_xattrs.reset();
}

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

Task<InodeId> find_unreachable_inode(Reader& reader, Credentials user, const CallBody& body) {
  for (const InodeId inode : list_addressed_inodes(body)) {
    // The call itself reports a stale inode, or finds the result of its earlier copy.
    const Status status = co_await check_inode_ancestors(reader, user, inode);
    if (status != Status::ok && status != Status::stale) co_return inode;
  }
  co_return InodeId{};
}

}  // namespace fieldlock
