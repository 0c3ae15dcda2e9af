#include "mount/fuse/mount_table.h"

#include <fcntl.h>
#include <mntent.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mount.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <climits>
#include <memory>
#include <ranges>
#include <string_view>

#include "common/net/descriptor.h"

namespace fieldlock::mount {
namespace {

unsigned parse_id_option(const mntent& entry, std::string_view name) {
  const char* option = ::hasmntopt(&entry, std::string{name}.c_str());
  if (option == nullptr) return 0;
  const std::string_view digits = std::string_view{option}.substr(name.size() + 1);
  unsigned id = 0;
  std::from_chars(digits.begin(), digits.end(), id);
  return id;
}

}  // namespace

std::vector<MountEntry> read_mount_table() {
  std::vector<MountEntry> entries;
  const std::unique_ptr<FILE, int (*)(FILE*)> table{::setmntent("/proc/self/mounts", "re"), ::endmntent};
  std::vector<char> buffer(8 * PATH_MAX);  // An escaped byte takes four.
  for (mntent entry{}; table && ::getmntent_r(table.get(), &entry, buffer.data(),
                                              static_cast<int>(buffer.size())) != nullptr;) {
    if (std::string_view{entry.mnt_type} == "fuse.fieldlock") {
      entries.push_back(
          {entry.mnt_dir, true, parse_id_option(entry, "user_id"), parse_id_option(entry, "group_id")});
    } else {
      entries.push_back({entry.mnt_dir});
    }
  }
  return entries;
}

std::optional<MountEntry> find_fieldlock_mount(const std::filesystem::path& path) {
  const Descriptor directory{::open(path.c_str(), O_PATH | O_CLOEXEC)};
  std::error_code error;
  const auto canonical_path =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", directory.get()), error);
  const std::vector<MountEntry> entries = read_mount_table();
  for (const MountEntry& entry : std::views::reverse(entries)) {
    if (entry.directory == canonical_path) return entry.is_fieldlock ? std::optional{entry} : std::nullopt;
  }
  return std::nullopt;
}

void unmount_connection(int device, const std::filesystem::path& mount_point) {
  pollfd connection{.fd = device};
  const bool has_ended = ::poll(&connection, 1, /*timeout=*/0) == 1;
  // The session closes this descriptor later.
  ::dup3(Descriptor{::open("/dev/null", O_RDWR | O_CLOEXEC)}.get(), device, O_CLOEXEC);
  if (has_ended || ::umount2(mount_point.c_str(), MNT_DETACH) == 0 || errno != EPERM) return;
  std::array<std::string, 4> arguments{"fusermount3", "-uqz", "--", mount_point};
  const std::array<char*, 5> pointers{arguments[0].data(), arguments[1].data(), arguments[2].data(),
                                      arguments[3].data(), nullptr};
  if (pid_t child_id = 0;
      ::posix_spawnp(&child_id, pointers[0], nullptr, nullptr, pointers.data(), environ) == 0)
    ::waitpid(child_id, nullptr, 0);
}

}  // namespace fieldlock::mount
