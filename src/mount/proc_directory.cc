#include "mount/proc_directory.h"

#include <fmt/format.h>
#include <sys/mount.h>
#include <unistd.h>

#include <fstream>

#include "common/net/descriptor.h"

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
  ProcDirectory& state = get_state();
  const Descriptor context{::fsopen("proc", FSOPEN_CLOEXEC)};
  const int descriptor =
      context.is_open() && ::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0
          ? ::fsmount(context.get(), FSMOUNT_CLOEXEC, 0)
          : -1;
  if (descriptor < 0) {
    return make_failure(
        "/proc belongs to another PID namespace, and mounting one for this namespace failed: {}",
        describe_errno());
  }
  state = {fmt::format("/proc/self/fd/{}", descriptor), Descriptor{descriptor}};
  return {};
}

const std::string& get_proc_directory() { return get_state().path; }

}  // namespace fieldlock::mount
