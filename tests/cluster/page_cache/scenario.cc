#include "cluster/page_cache/scenario.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <iterator>

#include "cluster/page_cache/async_io.h"

namespace fieldlock::page_scenarios {

const std::size_t page_size = ::getpagesize();

std::vector<Scenario> list_scenarios() {
  std::vector<Scenario> scenarios = list_mapping_scenarios();
  std::ranges::move(list_reader_scenarios(), std::back_inserter(scenarios));
  std::ranges::move(list_writer_scenarios(), std::back_inserter(scenarios));
  return scenarios;
}

Settings& get_settings() {
  static Settings settings;
  return settings;
}

void skip_scenario(std::string_view reason) {
  fmt::print(stderr, "{}\n", reason);
  ::_exit(skip_exit_code);
}

void fail_scenario(std::string_view values, std::source_location location) {
  const int error_number = errno;
  fmt::print(stderr, "{}:{}: failed with errno {}:{}\n", location.file_name(), location.line(), error_number,
             values);
  ::_exit(1);
}

std::string get_path(std::size_t mount_index, const std::string& name) {
  return get_settings().mount_points.at(mount_index % 2) + "/" + name;
}

int open_file(std::size_t mount_index, int flags, const std::string& name) {
  const int descriptor = ::open(get_path(mount_index, name).c_str(), flags, 0644);
  require(descriptor >= 0, name);
  return descriptor;
}

void create_file(std::size_t size, const std::string& name) {
  const int descriptor = open_file(0, O_RDWR | O_CREAT | O_TRUNC, name);
  require(::ftruncate(descriptor, size) == 0 && ::close(descriptor) == 0);
}

std::size_t get_size(int descriptor) {
  struct stat status{};
  require(::fstat(descriptor, &status) == 0);
  return status.st_size;
}

std::string read_file(std::size_t mount_index, const std::string& name) {
  const int descriptor = open_file(mount_index, O_RDONLY, name);
  std::string bytes(get_size(descriptor), '\0');
  require(::read(descriptor, bytes.data(), bytes.size()) == std::ssize(bytes) && ::close(descriptor) == 0);
  return bytes;
}

ssize_t write_with_flags(int descriptor, std::string_view bytes, off_t offset, int flags) {
  const iovec buffer{const_cast<char*>(bytes.data()), bytes.size()};
  return ::pwritev2(descriptor, &buffer, 1, offset, flags);
}

std::string read_range(ReadMethod method, int descriptor, std::size_t offset, std::size_t length) {
  std::string bytes(length, '\0');
  ssize_t result = 0;
  if (method == ReadMethod::read) {
    result = ::pread(descriptor, bytes.data(), length, offset);
  } else if (method == ReadMethod::io_uring) {
    result = read_async(AsyncInterface::io_uring, descriptor, bytes, offset);
  } else if (method == ReadMethod::sendfile) {
    const int scratch = ::memfd_create("scratch", 0);
    auto source_offset = static_cast<off_t>(offset);
    result = ::sendfile(scratch, descriptor, &source_offset, length);
    if (result > 0) require(::pread(scratch, bytes.data(), result, 0) == result);
    ::close(scratch);
  } else if (const std::size_t size = get_size(descriptor); size > offset) {
    char* mapping = map_file(descriptor, size, PROT_READ);
    result = std::min(length, size - offset);
    std::memcpy(bytes.data(), mapping + offset, result);
    ::munmap(mapping, size);
  }
  require(result >= 0, "method", static_cast<int>(method));
  bytes.resize(result);
  return bytes;
}

pid_t start_process(const std::function<void()>& function) {
  std::fflush(stdout);
  const pid_t process_id = ::fork();
  require(process_id >= 0);
  if (process_id != 0) return process_id;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  function();
  std::fflush(stdout);
  ::_exit(0);
}

int wait_for_process(pid_t process_id) {
  int status = 0;
  require(::waitpid(process_id, &status, 0) == process_id);
  return status;
}

void pin_to_current_core() {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(::sched_getcpu(), &cores);
  require(::sched_setaffinity(0, sizeof cores, &cores) == 0);
}

bool ProcessGroup::should_continue() {
  constexpr int min_iteration_count = 4;
  if (iteration_count_ == min_iteration_count) return BootClock::now() < deadline_;
  ++iteration_count_;
  return true;
}

void ProcessGroup::start_workers(std::size_t count, const std::function<void(std::size_t)>& function) {
  for (std::size_t index = 0; index < count; ++index)
    process_ids_.push_back(start_process([&] { function(index); }));
}

void ProcessGroup::start_interference() {
  start_workers(4, [&](std::size_t index) {
    const int descriptor = open_file(index, O_RDONLY);
    struct stat status{};
    for (int iteration = 0; should_continue(); ++iteration) {
      if (index < 2) {
        require(::stat(get_path(index).c_str(), &status) == 0);
      } else if (iteration % 8 != 0) {
        require(::sync_file_range(descriptor, 0, 0, SYNC_FILE_RANGE_WRITE) == 0);
      } else {
        ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
      }
      ::usleep(50);
    }
  });
}

void ProcessGroup::wait_for_workers() {
  int failure_status = 0;
  while (!process_ids_.empty()) {
    int status = 0;
    const pid_t process_id = ::wait(&status);
    require(process_id > 0);
    std::erase(process_ids_, process_id);
    if (status == 0 || failure_status != 0) continue;
    failure_status = status;
    for (const pid_t other_id : process_ids_) ::kill(other_id, SIGKILL);
  }
  require(failure_status == 0, "a worker's wait status is", failure_status);
}

}  // namespace fieldlock::page_scenarios
