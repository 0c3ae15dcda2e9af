#include "cluster/differential/call_generator.h"

#include <algorithm>
#include <array>
#include <fstream>

namespace fieldlock::differential {
namespace {

/// Above this size, removals replace creations, so that calls keep colliding.
constexpr std::size_t max_entry_count = 80;

std::string join_path(const std::string& directory, const std::string& name) {
  return (directory == "/" ? "" : directory) + '/' + name;
}

bool is_closed_directory(const KernelEntry& entry) {
  return entry.attributes.type == FileType::directory && (entry.attributes.ownership->mode & 0131U) != 0131U;
}

}  // namespace

CallGenerator::CallGenerator(std::uint64_t seed, const KernelTree& tree, std::uint32_t server_count)
    : random_(seed), tree_(&tree), server_count_(server_count) {
  std::ifstream{"/proc/sys/fs/protected_symlinks"} >> has_protected_symlinks_;
}

GeneratedCall CallGenerator::draw_call() {
  // Root reopens directories. Otherwise most calls would end at a search check.
  const auto closed = std::ranges::find_if(tree_->get_entries(), is_closed_directory);
  if (closed != tree_->get_entries().end() && draw_percent(5))
    return {.request = Chmod{closed->path, draw_mode(true)}};

  using Self = CallGenerator;
  const Drawer growth =
      tree_->get_entries().size() < max_entry_count ? &Self::draw_creation : &Self::draw_removal;
  const auto drawer = draw_from<Drawer>(
      {growth, growth, &Self::draw_creation, &Self::draw_removal, &Self::draw_rename, &Self::draw_rename,
       &Self::draw_attribute_change, &Self::draw_attribute_change, &Self::draw_attribute_change,
       &Self::draw_xattr_call, &Self::draw_xattr_call, &Self::draw_read, &Self::draw_read});
  AnyRequest request = (this->*drawer)();
  return {.credentials = draw_credentials(), .request = std::move(request)};
}

GeneratedCall CallGenerator::draw_call_with_acls() {
  if (draw_percent(15)) {
    const AclKind kind = draw_from({AclKind::access, AclKind::access, AclKind::default_acl});
    const FileType type =
        kind == AclKind::default_acl || draw_percent(50) ? FileType::directory : draw_file_type();
    AnyRequest request = SetAcl{draw_existing_path(type), draw_acl(), kind};
    return {.credentials = draw_credentials(), .request = std::move(request)};
  }
  GeneratedCall call = draw_call();
  std::visit(
      [&](auto& request) {
        if constexpr (requires { request.umask; })
          request.umask = draw_from<std::uint32_t>({0, 02, 022, 077});
      },
      call.request);
  return call;
}

Acl CallGenerator::draw_acl() {
  Acl acl;
  if (draw_percent(15)) return acl;
  const auto add_entry = [&](AclTag tag, std::uint32_t id = 0) {
    acl.push_back({tag, static_cast<std::uint8_t>(draw_percent(45) ? 7 : draw_below(8)), id});
  };
  for (const AclTag tag : {AclTag::owner, AclTag::owning_group, AclTag::other}) add_entry(tag);
  for (const std::uint32_t uid : {1000, 1001, 1002}) {
    if (draw_percent(25)) add_entry(AclTag::user, uid);
  }
  for (const std::uint32_t gid : {100, 200, 300}) {
    if (draw_percent(45)) add_entry(AclTag::group, gid);
  }
  if (draw_percent(60)) add_entry(AclTag::mask);
  // As in draw_mode, for fs.protected_symlinks: an ACL keeps the sticky bit.
  if (has_protected_symlinks_) std::ranges::find(acl, AclTag::other, &AclEntry::tag)->permissions &= 5U;
  return acl;
}

Credentials CallGenerator::draw_credentials() {
  const std::array<Credentials, 4> users{
      {{0, 0, {}}, {1000, 100, {200}}, {1001, 200, {}}, {1002, 300, {100, 200}}}};
  const auto* owner = std::ranges::find(users, drawn_owner_, &Credentials::uid);
  return draw_percent(30) ? *owner : users.at(draw_below(users.size()));
}

const KernelEntry& CallGenerator::draw_entry(std::optional<FileType> preferred_type) {
  const std::vector<KernelEntry>& entries = tree_->get_entries();
  const KernelEntry* entry = nullptr;
  do {
    entry = &entries[draw_below(entries.size())];
  } while (preferred_type && entry->attributes.type != preferred_type && draw_percent(93));
  drawn_owner_ = entry->attributes.ownership->uid;
  return *entry;
}

FileType CallGenerator::draw_special_type() {
  using enum FileType;
  return draw_from({fifo, socket, character_device, block_device});
}

FileType CallGenerator::draw_file_type() { return draw_percent(30) ? draw_special_type() : FileType::file; }

std::string CallGenerator::draw_name() {
  if (draw_percent(1)) return std::string(max_name_bytes + 1, 'n');  // NOLINT(*-braced-init-list)
  return draw_from<const char*>({"a", "b", "c", "d", "e", "f", "é \n", "\xff"});
}

std::string CallGenerator::draw_existing_path(std::optional<FileType> preferred_type) {
  return draw_percent(10) ? draw_child_path() : vary_path(draw_entry(preferred_type).path);
}

std::string CallGenerator::draw_child_path() {
  std::string parent = draw_entry(draw_percent(10) ? FileType::symlink : FileType::directory).path;
  if (draw_percent(15)) parent = "/";
  return vary_path(join_path(parent, draw_name()));
}

std::string CallGenerator::vary_path(std::string path) {
  if (draw_percent(12)) path += draw_from<const char*>({"/", "/", "//", "/.", "/..", "/../", "/../a"});
  if (draw_percent(8)) path.insert(path.rfind('/'), draw_from<const char*>({"/", "/.", "/a/..", "/.."}));
  return path;
}

std::uint32_t CallGenerator::draw_mode(bool is_directory) {
  std::uint32_t mode = is_directory
                           ? draw_from<std::uint32_t>({0777, 0777, 0775, 0755, 01777, 02777, 03775})
                           : draw_from<std::uint32_t>({0666, 0664, 0600, 04777, 02777, 02666, 06775});
  if (draw_percent(15)) mode = static_cast<std::uint32_t>(draw_below(010000));
  // fs.protected_symlinks, which Fieldlock lacks, applies only in sticky directories that everyone can write.
  if (has_protected_symlinks_ && (mode & 01000U) != 0) mode &= ~02U;
  return mode;
}

std::string CallGenerator::draw_xattr_name() {
  if (draw_percent(85))
    return draw_from<const char*>({"user.a", "user.a", "user.b", "trusted.a", "security.a"});
  if (draw_percent(10)) return "user." + std::string(max_xattr_name_bytes, 'n');
  return draw_from<const char*>({"user.", "trusted.", "system.a", "other.a", "user", ""});
}

TimeUpdate CallGenerator::draw_time_update() {
  using enum TimeUpdate::Kind;
  return {draw_from({keep, now, now, value}),
          static_cast<std::int64_t>(draw_below(1'000'000) * 1'000'000'000)};
}

// Braced initializers evaluate from left to right, so a seed gives the same calls with every compiler.

AnyRequest CallGenerator::draw_creation() {
  if (draw_percent(15)) {
    return Create{.location = draw_child_path(),
                  .mode = draw_mode(false),
                  .type = draw_special_type(),
                  .device_number = 1 + draw_below(1'000'000'000)};
  }
  if (draw_percent(30)) return Create{draw_child_path(), draw_mode(false)};
  if (draw_percent(30)) return Link{draw_existing_path(draw_file_type()), draw_child_path()};
  if (draw_percent(35)) {
    return Symlink{draw_child_path(),
                   draw_percent(50) ? draw_existing_path()
                                    : draw_from<const char*>({"a", "b/", "../c", "a/b", ".", "..", ""})};
  }
  if (draw_percent(50)) return Mkdir{draw_child_path(), draw_mode(true)};
  return Mkdir{draw_child_path(), draw_mode(true), draw_from<std::uint32_t>({4, 8}), server_count_};
}

AnyRequest CallGenerator::draw_removal() {
  if (draw_percent(50)) return Rmdir{draw_existing_path(FileType::directory)};
  return Unlink{draw_existing_path(draw_from({draw_file_type(), FileType::symlink}))};
}

AnyRequest CallGenerator::draw_rename() {
  if (draw_percent(25)) {
    return Rename{.location = draw_existing_path(),
                  .new_location = draw_existing_path(),
                  .no_replace = draw_percent(3),
                  .should_exchange = true};
  }
  return Rename{draw_existing_path(), draw_percent(40) ? draw_existing_path() : draw_child_path(),
                draw_percent(15)};
}

AnyRequest CallGenerator::draw_attribute_change() {
  using Id = std::optional<std::uint32_t>;
  switch (draw_below(5)) {
    case 0:
      return Chmod{draw_existing_path(FileType::directory), draw_mode(true)};
    case 1:
      return Chmod{draw_existing_path(draw_file_type()), draw_mode(false)};
    case 2:
      return Chown{draw_existing_path(), draw_from<Id>({{}, {}, {}, 0, 1000, 1001, 1002}),
                   draw_from<Id>({{}, 0, 100, 200, 300}), draw_percent(70)};
    case 3:
      // File systems disagree on whether a truncate to the same size sets the mtime, so sizes rarely repeat.
      return SetSize{draw_existing_path(draw_file_type()), 1 + draw_below(1'000'000'000)};
    default:
      return SetTimes{draw_existing_path(), draw_time_update(), draw_time_update(), draw_percent(70)};
  }
}

AnyRequest CallGenerator::draw_xattr_call() {
  using enum XattrCondition;
  if (draw_percent(20)) xattr_path_ = draw_existing_path();
  const std::string& path = xattr_path_;
  if (draw_percent(50)) {
    return SetXattr{path, draw_xattr_name(), draw_from<const char*>({"", "1", "\xff\n"}),
                    draw_from({any, any, any, create, replace})};
  }
  if (draw_percent(40)) return GetXattr{path, draw_xattr_name()};
  if (draw_percent(60)) return RemoveXattr{path, draw_xattr_name()};
  return ListXattr{path};
}

AnyRequest CallGenerator::draw_read() {
  switch (draw_below(5)) {
    case 0:
      return Access{draw_existing_path(), static_cast<std::uint32_t>(draw_below(8))};
    case 1:
      return Readlink{draw_existing_path(FileType::symlink)};
    case 2:
      return List{draw_existing_path(FileType::directory), "", draw_from<std::uint32_t>({1, 3, 1000})};
    default:
      return Stat{draw_existing_path(), Groups::all, draw_percent(60)};
  }
}

}  // namespace fieldlock::differential
