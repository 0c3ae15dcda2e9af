#include "server/runtime/server_location.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <fstream>
#include <set>
#include <string>

#include "common/base/check.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;

/// Returns an empty string if the file is absent.
std::string read_first_line(const fs::path& path) {
  std::string line;
  std::getline(std::ifstream{path}, line);
  return line;
}

/// Virtual interfaces have no `device`, and random addresses.
std::string identify_machine(const fs::path& system_root) {
  std::set<std::string> addresses;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator{system_root / "sys/class/net", error}) {
    const fs::path& interface = entry.path();
    if (fs::exists(interface / "device", error)) addresses.insert(read_first_line(interface / "address"));
  }
  if (addresses.empty()) return read_first_line(system_root / "proc/sys/kernel/random/boot_id");
  return fmt::format("{}", addresses);
}

/// A serial number is preferred, because a reboot can change the device number.
std::string identify_device(const fs::path& system_root, const struct statx& status) {
  std::string number = fmt::format("{}:{}", status.stx_dev_major, status.stx_dev_minor);
  const fs::path device = system_root / "sys/dev/block" / number;
  const std::string partition = read_first_line(device / "partition");
  const fs::path disk = partition.empty() ? device : device / "..";
  for (const char* attribute : {"wwid", "device/wwid", "serial", "dm/uuid", "loop/backing_file"}) {
    if (const std::string value = read_first_line(disk / attribute); !value.empty())
      return fmt::format("{} {}", value, partition);
  }
  return number;
}

}  // namespace

std::uint64_t compute_server_location(const fs::path& data_directory, const fs::path& system_root) {
  // Without a birth time, its fields stay zero.
  struct statx status{};
  check(::statx(AT_FDCWD, data_directory.c_str(), 0, STATX_INO | STATX_BTIME, &status) == 0,
        "the data directory, which this process has locked, can be examined");
  const std::string identity =
      fmt::format("{}\n{}\n{} {}.{}", identify_machine(system_root), identify_device(system_root, status),
                  status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
  return XXH3_64bits(identity.data(), identity.size());
}

}  // namespace fieldlock
