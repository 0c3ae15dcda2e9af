#include "unit/bench/memory_file_system.h"

#include <filesystem>
#include <set>

#include "common/base/overloaded.h"

namespace fieldlock::bench {
namespace {

std::unexpected<Error> make_error(Status status) { return std::unexpected(Error{status}); }

}  // namespace

MemoryFileSystem::MemoryFileSystem() { inodes_[root_inode].attributes = {root_inode, FileType::directory}; }

Result<AnyReply> MemoryFileSystem::execute(const AnyRequest& request, const Credentials& credentials) {
  const Name name = resolve_path(std::visit([](const auto& each) { return each.location.path; }, request));
  if (const auto* create = std::get_if<Create>(&request))
    return create_inode(name, FileType::file, create->mode, credentials);
  if (const auto* publish = std::get_if<PublishFile>(&request)) {
    Result<AnyReply> created = create_inode(name, FileType::file, publish->mode, credentials);
    if (!created) return created;
    Inode& inode = inodes_[std::get<InodeReply>(*created).inode];
    inode.attributes.size = SizeGroup{publish->size};
    inode.bytes = publish->bytes;
    return created;
  }
  if (const auto* mkdir = std::get_if<Mkdir>(&request))
    return create_inode(name, FileType::directory, mkdir->mode, credentials);
  if (name.inode == nullptr) return make_error(Status::not_found);
  Attributes& attributes = name.inode->attributes;
  Result<AnyReply> result = EmptyReply{};
  std::visit(
      Overloaded{[&](const Stat& stat) { result = StatReply{get_attributes(*name.inode, stat.groups)}; },
                 [&](const Totals&) { result = TotalsReply{count_entries(*name.inode, true)}; },
                 [&](const Locate&) {
                   result = LocateReply{
                       static_cast<std::uint32_t>(std::to_underlying(attributes.inode) % server_count)};
                 },
                 [&](const List& list) { result = list_entries(*name.inode, list); },
                 [&](const Chmod& chmod) { attributes.ownership->mode = chmod.mode; },
                 [&](const Chown& chown) { attributes.ownership->uid = *chown.uid; },
                 [&](const SetSize& set_size) { attributes.size->size = set_size.size; },
                 [&](const SetXattr& set_xattr) { name.inode->xattr = set_xattr.value; },
                 [&](const GetXattr&) {
                   result = name.inode->xattr ? Result<AnyReply>{GetXattrReply{*name.inode->xattr}}
                                              : make_error(Status::no_data);
                 },
                 [&](const Unlink&) { remove_entry(name); },
                 [&](const Rename& rename) { result = rename_entry(name, rename); },
                 [&](const Link& link) { result = link_inode(name, link); },
                 [&](const auto&) { result = make_error(Status::not_supported); }},
      request);
  return result;
}

Result<std::string> MemoryFileSystem::read_file(const std::string& path) {
  const Inode* inode = resolve_path(path).inode;
  if (inode == nullptr) return make_error(Status::not_found);
  return inode->bytes;
}

MemoryFileSystem::Name MemoryFileSystem::resolve_path(const std::string& path) {
  Name name{.inode = &inodes_[root_inode]};
  for (const std::filesystem::path& component : std::filesystem::path{path}.relative_path()) {
    if (name.inode == nullptr) return {};
    const auto entry = name.inode->entries.find(component);
    name = {name.inode, component, entry == name.inode->entries.end() ? nullptr : &inodes_[entry->second]};
  }
  return name;
}

Attributes MemoryFileSystem::get_attributes(const Inode& inode, Groups groups) {
  Attributes attributes{inode.attributes.inode, inode.attributes.type};
  attributes.copy_groups(inode.attributes, groups);
  if (attributes.type == FileType::directory && has_any(groups, Groups::dirstat)) {
    const RecursiveTotals direct = count_entries(inode, false);
    attributes.dirstat = DirstatGroup{direct.file_count, direct.subdirectory_count, direct.byte_count};
  }
  return attributes;
}

RecursiveTotals MemoryFileSystem::count_entries(const Inode& directory, bool is_recursive) {
  RecursiveTotals totals;
  std::set<InodeId> counted_files;
  for (const auto& [text, id] : directory.entries) {
    const Inode& child = inodes_[id];
    if (child.attributes.type == FileType::file) {
      ++totals.file_count;
      if (child.attributes.link->parent == directory.attributes.inode && counted_files.insert(id).second)
        totals.byte_count += child.attributes.size->size;
      continue;
    }
    const RecursiveTotals below = is_recursive ? count_entries(child, true) : RecursiveTotals{};
    totals = {totals.file_count + below.file_count, totals.subdirectory_count + below.subdirectory_count + 1,
              totals.byte_count + below.byte_count};
  }
  return totals;
}

Result<AnyReply> MemoryFileSystem::create_inode(const Name& name, FileType type, std::uint32_t mode,
                                                const Credentials& credentials) {
  if (name.parent == nullptr || name.inode != nullptr)
    return make_error(name.parent == nullptr ? Status::not_found : Status::exists);
  const InodeId id{inodes_.size() + 1};
  Attributes& attributes = inodes_[id].attributes;
  attributes = {id, type, OwnershipGroup{credentials.uid, credentials.gid, static_cast<std::uint16_t>(mode)},
                LinkGroup{1, name.parent->attributes.inode}, XattrGroup{}};
  if (type == FileType::file) attributes.size = SizeGroup{};
  name.parent->entries[name.text] = id;
  return InodeReply{id};
}

Result<AnyReply> MemoryFileSystem::rename_entry(const Name& source, const Rename& request) {
  const Name destination = resolve_path(request.new_location.path);
  if (destination.parent == nullptr) return make_error(Status::not_found);
  if (destination.inode != nullptr && request.no_replace) return make_error(Status::exists);
  if (destination.inode != nullptr) remove_entry(destination);
  destination.parent->entries[destination.text] = source.inode->attributes.inode;
  source.parent->entries.erase(source.text);
  InodeId& oldest_parent = source.inode->attributes.link->parent;
  if (oldest_parent == source.parent->attributes.inode) oldest_parent = destination.parent->attributes.inode;
  return EmptyReply{};
}

Result<AnyReply> MemoryFileSystem::link_inode(const Name& source, const Link& request) {
  const Name destination = resolve_path(request.new_location.path);
  if (destination.inode != nullptr) return make_error(Status::exists);
  destination.parent->entries[destination.text] = source.inode->attributes.inode;
  ++source.inode->attributes.link->link_count;
  return EmptyReply{};
}

ListReply MemoryFileSystem::list_entries(const Inode& directory, const List& request) {
  ListReply reply;
  for (auto entry = directory.entries.upper_bound(request.cursor); entry != directory.entries.end();
       ++entry) {
    if (reply.entries.size() == request.limit) {
      reply.cursor = reply.entries.back().name;
      break;
    }
    reply.entries.push_back({entry->first, get_attributes(inodes_[entry->second], request.groups)});
  }
  return reply;
}

void MemoryFileSystem::remove_entry(const Name& name) {
  --name.inode->attributes.link->link_count;
  name.parent->entries.erase(name.text);
}

}  // namespace fieldlock::bench
