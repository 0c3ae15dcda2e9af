#include "common/config/server_lock.h"

#include <fcntl.h>

#include <thread>

#include "common/base/clock.h"
#include "common/config/files.h"

namespace fieldlock {
namespace {

constexpr const char* lock_file_name = "lock";
constexpr struct flock whole_file_lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};

}  // namespace

OrError<Descriptor> lock_server_directory(const std::filesystem::path& server_directory) {
  const std::filesystem::path path = server_directory / lock_file_name;
  Descriptor file{open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, public_file_mode)};
  if (!file.is_open()) return make_file_failure("open", path);
  if (fcntl(file.get(), F_SETLK, &whole_file_lock) != 0) return make_file_failure("lock", path);
  return file;
}

OrError<> wait_for_unlocked_directory(const std::filesystem::path& server_directory) {
  const TimePoint deadline = BootClock::now() + 1s;
  while (const auto pid = find_running_server(server_directory)) {
    if (BootClock::now() >= deadline) {
      return make_failure("{} is in use: its server is already running with pid {}",
                          server_directory.string(), *pid);
    }
    std::this_thread::sleep_for(10ms);
  }
  return {};
}

std::optional<pid_t> find_running_server(const std::filesystem::path& server_directory) {
  const Descriptor file{open((server_directory / lock_file_name).c_str(), O_RDONLY | O_CLOEXEC)};
  struct flock lock = whole_file_lock;
  if (fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK || lock.l_pid <= 0)
    return std::nullopt;
  return lock.l_pid;
}

}  // namespace fieldlock
