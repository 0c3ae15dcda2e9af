#include "history/model.h"

namespace fieldlock::history {

Model::Model() {
  add_inode(root_inode, FileType::directory);
  add_initial_version(get_register({root_inode, Field::ownership}), Ownership{0, 0, 0755});
  add_initial_version(get_register({root_inode, Field::links}), Links{{root_inode}});
  inodes_[any_file] = {.is_untracked = true, .has_untracked_links = true};
}

bool Model::add_inode(InodeId inode, FileType type, std::string_view link_target) {
  return inodes_.try_emplace(inode, InodeModel{.type = type, .link_target = link_target}).second;
}

Register& Model::get_register(const RegisterKey& key) {
  const auto [position, is_new] = registers_.try_emplace(key, key);
  Register& result = position->second;
  if (!is_new) return result;
  if (key.field == Field::name) add_initial_version(result, InodeId{});
  if (key.field == Field::mtime) add_initial_version(result, Mtime{});
  if (key.field == Field::xattr) {
    add_initial_version(result, XattrValue{});
    inodes_.at(key.inode).xattr_names.push_back(key.name);
  }
  return result;
}

void Model::add_initial_version(Register& owner, Value value) {
  owner.add_version(versions_.emplace_back(
      Version{.owner = &owner, .value = std::move(value), .first_end = min_time, .last_start = min_time}));
}

Ownership Model::to_ownership(const OwnershipGroup& group, FileType type) {
  Ownership ownership{group.uid, group.gid, get_tracked_mode(group.mode, type)};
  if (group.has_any_acl()) {
    const std::pair key{group.extension->group_class_entries, group.extension->default_acl};
    ownership.acls = shared_acls_.try_emplace(key, group.extension).first->second;
  }
  return ownership;
}

Version& Model::add_version(Register& owner, Value value, CallIndex writer, Time start) {
  if (const auto* inode = std::get_if<InodeId>(&value); inode != nullptr && *inode != InodeId{}) {
    record_binding(owner, *inode);
  }
  const RegisterKey& key = owner.get_key();
  if (key.field == Field::ownership && key.inode == make_placeholder_inode(writer) &&
      std::ranges::count(possible_placeholders_, key.inode) == 0) {
    possible_placeholders_.push_back(key.inode);
  }
  Version& version = versions_.emplace_back(
      Version{.owner = &owner, .value = std::move(value), .writer = writer, .last_start = start});
  owner.add_version(version);
  return version;
}

void Model::record_binding(Register& name, InodeId inode) {
  const InodeId parent = name.get_key().inode;
  DirectoryModel& directory = get_directory(parent);
  if (bound_names_.insert(&name).second) directory.names.push_back(&name);
  InodeModel& child = inodes_.at(inode);
  if (child.has_untracked_links && child.type == FileType::file) {
    directory.has_untracked_bytes = true;
  } else if (child.type == FileType::directory) {
    directory.subdirectory_names.insert(&name);
  } else if (std::ranges::count(child.parents, parent) == 0) {
    child.parents.push_back(parent);
  }
}

bool Model::stop_tracking(InodeId inode) {
  InodeModel& file = inodes_.at(inode);
  if (file.type != FileType::file || file.is_untracked) return false;
  file.is_untracked = true;
  has_untracked_file_ = true;
  stop_tracking_links(inode);
  return true;
}

bool Model::stop_tracking_links(InodeId inode) {
  InodeModel& file = inodes_.at(inode);
  if (file.type == FileType::directory || std::exchange(file.has_untracked_links, true)) return false;
  if (file.type == FileType::symlink) return true;
  for (const InodeId parent : file.parents) get_directory(parent).has_untracked_bytes = true;
  return true;
}

void Model::expire_contradicted_links(Register& links, Time now) {
  const auto binds_inode = [&](const Version* version) {
    return std::get<InodeId>(version->value) == links.get_key().inode;
  };
  Links possible_links;
  for (const Version* version : links.get_live_versions()) {
    for (const ParentLink& link : std::get<Links>(version->value)) {
      if (std::ranges::count(possible_links, link) == 0) possible_links.push_back(link);
    }
  }
  for (const ParentLink& link : possible_links) {
    const auto& bindings = get_register({link.directory, Field::name, link.name}).get_live_versions();
    const bool may_exist = std::ranges::any_of(bindings, binds_inode);
    if (bindings.empty() || may_exist != std::ranges::all_of(bindings, binds_inode)) continue;
    for (Version* version : std::vector{links.get_live_versions()}) {
      const bool has_link = std::ranges::count(std::get<Links>(version->value), link) != 0;
      // An uncommitted version can still become current, after the name has changed again.
      if (version->is_committed && has_link != may_exist) links.expire(*version, now, now);
    }
  }
}

InodeId Model::normalize(InodeId inode) const {
  return has_untracked_file_ && inode != InodeId{} && get_inode(inode).is_untracked ? any_file : inode;
}

bool Model::is_same_value(const Value& left, const Value& right) const {
  const auto* inode = std::get_if<InodeId>(&left);
  return inode != nullptr ? normalize(*inode) == normalize(std::get<InodeId>(right)) : left == right;
}

bool Model::matches_inode(InodeId modeled, const Attributes& observed) const {
  if (modeled == InodeId{} || get_inode(modeled).type != observed.type) return false;
  if (const std::optional<InodeId> known = find_inode(observed.inode)) return normalize(modeled) == *known;
  return is_placeholder_inode(modeled);
}

std::optional<InodeId> Model::find_inode(InodeId number) const {
  if (inodes_.contains(number)) return normalize(number);
  const auto position = placeholders_.find(number);
  return position != placeholders_.end() ? std::optional{normalize(position->second)} : std::nullopt;
}

std::vector<InodeId> Model::list_existing_inodes(Time since) {
  std::vector<InodeId> existing;
  for (const auto& [inode, model] : inodes_) {
    if (model.has_untracked_links || is_placeholder_inode(inode)) continue;
    bool has_version = false;
    bool may_be_removed = false;
    get_register({inode, Field::links}).visit_candidates(since, [&](const Version& version) {
      has_version = true;
      may_be_removed = may_be_removed || std::get<Links>(version.value).empty();
    });
    if (has_version && !may_be_removed) existing.push_back(inode);
  }
  std::ranges::sort(existing);
  return existing;
}

}  // namespace fieldlock::history
