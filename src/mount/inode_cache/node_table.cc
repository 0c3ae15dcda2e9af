#include "mount/inode_cache/node_table.h"

#include <algorithm>

#include "common/base/acl_rules.h"
#include "mount/inode_cache/placeholder_inodes.h"
#include "mount/inode_cache/saved_tables.h"

namespace fieldlock::mount {
namespace {

void update_attributes(Node& node, const Attributes& attributes) {
  const bool is_orphan = attributes.link && attributes.link->link_count == 0;
  if (!is_orphan && attributes.xattr && attributes.xattr != node.attributes.xattr) {
    node.attributes.xattr = attributes.xattr;
    node.xattrs.reset();
    if (attributes.xattr->xattr_count == 0) node.xattrs.emplace();
  }
  const auto& previous = node.attributes.ownership;
  const auto& next = attributes.ownership;
  if (previous && next && !previous->equals_except_ctime(*next)) ++node.ownership_version;
  if (next && next->has_acl(AclKind::access)) node.has_had_access_acl = true;
  node.attributes.inode = attributes.inode;
  node.attributes.type = attributes.type;
  node.attributes.copy_groups(attributes, Groups::all - Groups::xattr);
}

}  // namespace

void NodeTable::record_gid(std::uint32_t gid) {
  const std::scoped_lock lock{gids_mutex_};
  gids_.insert(gid);
}

void NodeTable::record_gids(const Attributes& attributes) {
  if (!attributes.ownership) return;
  record_gid(attributes.ownership->gid);
  for (const std::uint32_t gid : list_acl_ids(*attributes.ownership, AclTag::group)) record_gid(gid);
}

void NodeTable::retain_recorded_gids(std::vector<std::uint32_t>& gids) {
  const std::scoped_lock lock{gids_mutex_};
  std::erase_if(gids, [&](std::uint32_t gid) { return !gids_.contains(gid); });
}

void NodeTable::add_reference(Node node) {
  record_gids(node.attributes);
  Stripe& stripe = get_stripe(node.attributes.inode);
  const std::scoped_lock lock{stripe.mutex};
  Entry& entry = stripe.entries[node.attributes.inode];
  update_attributes(entry.node, node.attributes);
  if (node.xattrs) entry.node.xattrs = std::move(node.xattrs);
  if (entry.reference_count++ == 0) {
    entry.node.device_number = node.device_number;
    entry.node.link_target = std::move(node.link_target);
  }
}

bool NodeTable::repeat_reference(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::scoped_lock lock{stripe.mutex};
  const auto position = stripe.entries.find(inode);
  if (position != stripe.entries.end()) ++position->second.reference_count;
  return position != stripe.entries.end();
}

void NodeTable::remove_references(InodeId inode, std::uint64_t reference_count) {
  std::shared_ptr<void> content_state;  // Its destructor may block, so it follows the lock's.
  Stripe& stripe = get_stripe(inode);
  const std::scoped_lock lock{stripe.mutex};
  const auto position = stripe.entries.find(inode);
  if (position == stripe.entries.end()) return;
  position->second.reference_count -= reference_count;
  if (position->second.reference_count != 0) return;
  content_state = std::move(position->second.node.content_state);
  stripe.entries.erase(position);
}

void NodeTable::visit_node(InodeId inode, absl::FunctionRef<void(Node&)> action) {
  Stripe& stripe = get_stripe(inode);
  const std::scoped_lock lock{stripe.mutex};
  if (const auto position = stripe.entries.find(inode); position != stripe.entries.end())
    action(position->second.node);
}

void NodeTable::clear_content_states() {
  for (Stripe& stripe : stripes_) {
    std::vector<std::shared_ptr<void>> states;
    const std::scoped_lock lock{stripe.mutex};
    for (auto& [inode, entry] : stripe.entries) states.push_back(std::move(entry.node.content_state));
  }
}

std::uint64_t NodeTable::record_attributes(const Attributes& attributes) {
  record_gids(attributes);
  return access_node(attributes.inode, [&](Node& node) {
    update_attributes(node, attributes);
    return node.device_number;
  });
}

std::optional<std::uint64_t> NodeTable::find_unconfirmed_version(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::scoped_lock lock{stripe.mutex};
  const auto position = stripe.entries.find(inode);
  if (position == stripe.entries.end()) return std::nullopt;
  const Node& node = position->second.node;
  if (node.confirmed_ownership_version == node.ownership_version) return std::nullopt;
  return node.ownership_version;
}

bool NodeTable::is_kernel_check_exact(InodeId inode) {
  return access_node(inode, [](const Node& node) {
    return node.confirmed_ownership_version == node.ownership_version && !node.has_had_access_acl;
  });
}

void NodeTable::confirm_version(InodeId inode, std::uint64_t ownership_version) {
  access_node(inode, [&](Node& node) {
    node.confirmed_ownership_version = std::max(node.confirmed_ownership_version, ownership_version);
  });
}

std::optional<Attributes> NodeTable::find_attributes(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::scoped_lock lock{stripe.mutex};
  const auto position = stripe.entries.find(inode);
  if (position == stripe.entries.end()) return std::nullopt;
  return position->second.node.attributes;
}

void NodeTable::visit_nodes(absl::FunctionRef<void(Node&)> action) {
  for (Stripe& stripe : stripes_) {
    const std::scoped_lock lock{stripe.mutex};
    for (auto& [inode, entry] : stripe.entries) action(entry.node);
  }
}

std::size_t NodeTable::get_node_count() {
  std::size_t node_count = 0;
  for (Stripe& stripe : stripes_) {
    const std::scoped_lock lock{stripe.mutex};
    node_count += stripe.entries.size();
  }
  return node_count;
}

SavedNodeTable NodeTable::save_state() {
  SavedNodeTable saved;
  saved.nodes.reserve(get_node_count());
  for (Stripe& stripe : stripes_) {
    const std::scoped_lock lock{stripe.mutex};
    for (const auto& [inode, entry] : stripe.entries) {
      const Node& node = entry.node;
      std::optional<SavedForcedReply> forced_reply;
      if (node.forced_reply && !node.forced_reply->is_applied())
        forced_reply = {node.forced_reply->get_kind(), node.forced_reply->get_caller_thread_id()};
      saved.nodes.push_back({node.attributes, entry.reference_count, node.device_number, node.link_target,
                             node.xattrs, forced_reply, node.ownership_version,
                             node.confirmed_ownership_version, node.has_had_access_acl});
    }
  }
  const std::scoped_lock lock{gids_mutex_};
  saved.gids.assign(gids_.begin(), gids_.end());
  return saved;
}

void NodeTable::restore_state(SavedNodeTable saved) {
  for (const std::uint32_t gid : saved.gids) record_gid(gid);
  for (SavedNode& node : saved.nodes) {
    std::shared_ptr<ForcedReply> forced_reply;
    if (node.forced_reply) {
      forced_reply =
          std::make_shared<ForcedReply>(node.forced_reply->kind, node.forced_reply->caller_thread_id);
      forced_reply->record_end();
    }
    const InodeId inode = node.attributes.inode;
    Stripe& stripe = get_stripe(inode);
    const std::scoped_lock lock{stripe.mutex};
    stripe.entries[inode] = {{.attributes = std::move(node.attributes),
                              .device_number = node.device_number,
                              .link_target = std::move(node.link_target),
                              .xattrs = std::move(node.xattrs),
                              .forced_reply = std::move(forced_reply),
                              .ownership_version = node.ownership_version,
                              .confirmed_ownership_version = node.confirmed_ownership_version,
                              .has_had_access_acl = node.has_had_access_acl},
                             node.reference_count};
  }
}

}  // namespace fieldlock::mount
