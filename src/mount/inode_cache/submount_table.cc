#include "mount/inode_cache/submount_table.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <filesystem>
#include <iterator>
#include <map>
#include <ranges>
#include <set>
#include <sstream>

#include "mount/caller/proc_directory.h"

namespace fieldlock::mount {
namespace {

struct MountEntry {
  int parent_id = 0;
  std::string device;
  std::string root;  ///< Within its file system.
  std::string mount_point;
};

/// White space and backslashes are escaped as three octal digits.
std::vector<std::string> split_escaped_path(std::string_view path) {
  constexpr std::size_t digit_count = 3;
  constexpr int octal_base = 8;
  std::vector<std::string> names;
  for (const auto component : std::views::split(path, '/')) {
    if (component.empty()) continue;
    std::string& name = names.emplace_back(std::string_view{component});
    for (std::size_t index = name.find('\\'); index != std::string::npos;
         index = name.find('\\', index + 1)) {
      const std::string digits = name.substr(index + 1, digit_count);
      unsigned char byte = 0;
      std::from_chars(digits.data(), digits.data() + digits.size(), byte, octal_base);
      name.replace(index, 1 + digit_count, 1, static_cast<char>(byte));
    }
  }
  return names;
}

std::string read_mount_info(const Descriptor& file) {
  std::string text;
  std::array<char, 4096> buffer{};
  for (ssize_t byte_count = 0; (byte_count = ::pread(file.get(), buffer.data(), buffer.size(),
                                                     static_cast<off_t>(text.size()))) > 0;) {
    text.append(buffer.data(), byte_count);
  }
  return text;
}

/// Returns the entries by their ids.
std::map<int, MountEntry> parse_mount_entries(std::string_view mount_info) {
  std::map<int, MountEntry> entries;
  for (const auto line : std::views::split(mount_info, '\n')) {
    std::istringstream fields{std::string{std::string_view{line}}};
    int id = 0;
    if (MountEntry entry; fields >> id >> entry.parent_id >> entry.device >> entry.root >> entry.mount_point)
      entries[id] = std::move(entry);
  }
  return entries;
}

}  // namespace

bool may_be_mount_point(pid_t thread_id, std::string_view name) {
  const std::string path = fmt::format("{0}/{1}/task/{1}/mountinfo", get_proc_directory(), thread_id);
  const Descriptor file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  return !file.is_open() ||
         std::ranges::any_of(parse_mount_entries(read_mount_info(file)), [&](const auto& item) {
           const std::vector<std::string> names = split_escaped_path(item.second.mount_point);
           return !names.empty() && names.back() == name;
         });
}

std::vector<std::vector<std::string>> parse_submount_paths(std::string_view mount_info, dev_t device) {
  const std::string device_text = fmt::format("{}:{}", major(device), minor(device));
  if (!mount_info.contains(device_text)) return {};
  const std::map<int, MountEntry> entries = parse_mount_entries(mount_info);
  std::vector<std::vector<std::string>> paths;
  for (const MountEntry& entry : entries | std::views::values) {
    const auto parent = entries.find(entry.parent_id);
    if (parent == entries.end() || parent->second.device != device_text ||
        !entry.mount_point.starts_with(parent->second.mount_point))
      continue;
    paths.push_back(split_escaped_path(parent->second.root + '/' +
                                       entry.mount_point.substr(parent->second.mount_point.size())));
  }
  return paths;
}

SubmountTable::SubmountTable(DirectoryTable& directories)
    : directories_(directories),
      mount_info_(::open((get_proc_directory() + "/self/mountinfo").c_str(), O_RDONLY | O_CLOEXEC)) {}

void SubmountTable::update_mount_points(dev_t device) {
  // The kernel reports a change to one poll only.
  const std::scoped_lock lock{mutex_};
  pollfd change{.fd = mount_info_.get(), .events = POLLPRI};
  if (::poll(&change, 1, /*timeout=*/0) <= 0) return;
  directories_.set_mount_points(parse_submount_paths(read_mount_info(mount_info_), device));
}

void SubmountTable::update_foreign_mount_points(dev_t device) {
  const std::scoped_lock lock{foreign_mutex_};
  std::error_code error;
  std::set namespaces{std::filesystem::read_symlink(get_proc_directory() + "/self/ns/mnt", error)};
  std::vector<std::vector<std::string>> paths;
  for (std::filesystem::directory_iterator process{get_proc_directory(), error}, end; process != end;
       process.increment(error)) {
    const auto name = std::filesystem::read_symlink(process->path() / "ns/mnt", error);
    // The link needs the right to trace the process, and mountinfo does not.
    if (error ? error != std::errc::permission_denied || ::geteuid() != 0 : namespaces.contains(name))
      continue;
    const std::string text =
        read_mount_info(Descriptor{::open((process->path() / "mountinfo").c_str(), O_RDONLY | O_CLOEXEC)});
    if (!text.empty()) namespaces.insert(name);
    std::ranges::move(parse_submount_paths(text, device), std::back_inserter(paths));
  }
  directories_.set_mount_points(paths, /*are_foreign=*/true);
}

}  // namespace fieldlock::mount
