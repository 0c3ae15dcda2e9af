#include "mount/caller/proc_directory.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "mount/caller/private_mount.h"

namespace fieldlock::mount {
namespace {

struct ProcDirectory {
  std::string path = "/proc";
  Descriptor private_mount;
};

ProcDirectory& get_state() {
  static ProcDirectory state;
  return state;
}

/// NSpid has one id for each namespace from that of /proc down to this process's.
bool is_proc_of_outer_namespace() {
  std::ifstream status{"/proc/self/status"};
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("NSpid:")) return line.find('\t') != line.rfind('\t');
  }
  return false;
}

}  // namespace

OrError<> open_proc_directory() {
  if (::access("/proc/self/status", R_OK) != 0)
    return make_failure("/proc does not show this process: {}", describe_errno());
  if (!is_proc_of_outer_namespace()) return {};
  Descriptor private_mount = mount_privately("proc");
  if (!private_mount.is_open()) {
    return make_failure(
        "/proc belongs to another PID namespace, and mounting one for this namespace failed: {}",
        describe_errno());
  }
  get_state() = {fmt::format("/proc/self/fd/{}", private_mount.get()), std::move(private_mount)};
  return {};
}

const std::string& get_proc_directory() { return get_state().path; }

}  // namespace fieldlock::mount
