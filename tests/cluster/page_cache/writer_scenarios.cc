// Write calls on both mounts.

#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <random>
#include <utility>

#include "cluster/page_cache/async_io.h"
#include "cluster/page_cache/scenario.h"

namespace fieldlock::page_scenarios {
namespace {

constexpr int no_append_flag = 0x20;  ///< RWF_NOAPPEND, from Linux 6.9.

enum class AppendMethod : std::uint8_t { write, many_buffers, flag, io_uring_flag, aio_flag };

ssize_t append_record(AppendMethod method, int descriptor, std::string& record) {
  switch (method) {
    case AppendMethod::write:
      return ::write(descriptor, record.data(), record.size());
    case AppendMethod::flag:
      return write_with_flags(descriptor, record, 0, RWF_APPEND);
    case AppendMethod::io_uring_flag:
      return write_async(AsyncInterface::io_uring, descriptor, record, 0, RWF_APPEND);
    case AppendMethod::aio_flag:
      return write_async(AsyncInterface::aio, descriptor, record, 0, RWF_APPEND);
    case AppendMethod::many_buffers:
      break;
  }
  std::vector<iovec> buffers;
  for (std::size_t offset = 0, step = (record.size() / 1000) + 1; offset < record.size(); offset += step)
    buffers.push_back({&record[offset], std::min(step, record.size() - offset)});
  return ::writev(descriptor, buffers.data(), static_cast<int>(buffers.size()));
}

/// Each record must appear whole, once, and in its writer's order. With `has_size_limit`, the writers have an
/// RLIMIT_FSIZE that the file never approaches.
void check_appends(int open_flags, const std::vector<AppendMethod>& methods, std::size_t max_length,
                   bool has_size_limit = false) {
  struct Header {
    std::uint32_t writer = 0;
    std::uint32_t sequence = 0;
    std::uint32_t length = 0;
  };
  const auto make_record = [](const Header& header) {
    std::string record(header.length, static_cast<char>('a' + header.writer));
    std::memcpy(record.data(), &header, sizeof header);
    return record;
  };
  constexpr std::size_t max_size = std::size_t{48} << 20U;
  create_file(0);
  auto& record_counts = allocate_counters<4>();
  auto& [byte_count] = allocate_counters<1>();
  ProcessGroup group;
  group.start_workers(4, [&](std::size_t index) {
    const rlimit limit{8 * max_size, 8 * max_size};
    if (has_size_limit) require(::setrlimit(RLIMIT_FSIZE, &limit) == 0);
    const int descriptor = open_file(index, open_flags);
    for (std::mt19937 random(index); byte_count < max_size && group.should_continue();
         ++record_counts.at(index)) {
      std::string record =
          make_record({static_cast<std::uint32_t>(index), static_cast<std::uint32_t>(record_counts.at(index)),
                       static_cast<std::uint32_t>(sizeof(Header) + (random() % max_length))});
      const ssize_t result = append_record(methods[random() % methods.size()], descriptor, record);
      require(result == std::ssize(record), "result", result);
      byte_count += result;
    }
    require(::close(descriptor) == 0);
  });
  group.start_workers(2, [&](std::size_t index) {
    for (struct stat status{}; group.should_continue(); ::usleep(1000)) {
      require(::stat(get_path(index).c_str(), &status) == 0);
      require(std::cmp_less_equal(status.st_size, byte_count + (4 * (sizeof(Header) + max_length))), "size",
              status.st_size);
    }
  });
  group.wait_for_workers();
  const std::string bytes = read_file(1);
  require(bytes.size() == byte_count, "size", bytes.size(), "expected", byte_count.load());
  std::array<std::uint32_t, 4> sequences{};
  std::size_t switch_count = 0;
  Header header;
  for (std::size_t offset = 0; offset < bytes.size(); offset += header.length) {
    const std::uint32_t previous_writer = header.writer;
    std::memcpy(&header, &bytes[offset], sizeof header);
    require(header.writer < 4 && header.sequence == sequences.at(header.writer)++, "offset", offset);
    require(bytes.compare(offset, header.length, make_record(header)) == 0, "a torn record at", offset);
    switch_count += (header.writer ^ previous_writer) & 1U;
  }
  for (std::size_t index = 0; index < 4; ++index)
    require(sequences.at(index) == record_counts.at(index), "writer", index);
  fmt::print("bytes={} mount_switches={}\n", bytes.size(), switch_count);
}

/// Under flock, SEEK_END must return the model's size, also after a truncation.
void check_seek_end_under_flock() {
  create_file(0);
  auto& [size, round_count] = allocate_counters<2>();
  ProcessGroup group;
  group.start_interference();
  group.start_workers(4, [&](std::size_t index) {
    const int descriptor = open_file(index, index < 2 ? O_RDWR : O_WRONLY | O_APPEND);
    for (std::mt19937 random(index); group.should_continue(); ++round_count) {
      require(::flock(descriptor, LOCK_EX) == 0);
      const std::uint64_t end = ::lseek(descriptor, 0, SEEK_END);
      require(end == size, "end", end, "expected", size.load());
      if (random() % 4 == 0) {
        require(::ftruncate(descriptor, size = size / 2) == 0);
      } else {
        require(::write(descriptor, "0123456789", 10) == 10);
        size += 10;
      }
      require(::flock(descriptor, LOCK_UN) == 0);
    }
  });
  group.wait_for_workers();
  fmt::print("rounds={}\n", round_count.load());
}

/// A write at the size that its kernel saw last is no append.
void check_write_at_outdated_size() {
  for (const int flags : {O_RDWR, O_WRONLY, O_RDWR | O_APPEND, O_WRONLY | O_APPEND}) {
    const std::string name = std::to_string(flags);
    const int first = open_file(0, flags | O_CREAT, name);
    const int second = open_file(1, O_WRONLY, name);
    require(::write(first, "aa", 2) == 2 && ::pwrite(second, "xxcc", 4, 2) == 4);
    const ssize_t result = write_with_flags(first, "bb", 2, (flags & O_APPEND) != 0 ? no_append_flag : 0);
    if (result < 0 && errno == EOPNOTSUPP) continue;
    require(result == 2 && read_file(1, name) == "aabbcc", "flags", flags, read_file(1, name));
  }
}

/// Four writers extend one file with interleaved blocks, and read each one back if they can.
void check_disjoint_writes(int access_mode, std::size_t block_size) {
  create_file(0);
  auto& block_counts = allocate_counters<4>();
  const auto make_block = [&](std::uint64_t index) {
    return std::string(block_size, static_cast<char>(1 + (index % 255)));
  };
  ProcessGroup group;
  group.start_interference();
  group.start_workers(4, [&](std::size_t index) {
    const int descriptor = open_file(index, access_mode);
    for (Counter& count = block_counts.at(index); count < 1000 && group.should_continue(); ++count) {
      const std::uint64_t block_index = (count * 4) + index;
      const std::uint64_t offset = block_index * block_size;
      const std::string block = make_block(block_index);
      require((index < 2
                   ? ::pwrite(descriptor, block.data(), block_size, offset)
                   : write_async(AsyncInterface::io_uring, descriptor, block, offset)) == std::ssize(block));
      if (access_mode == O_RDWR)
        require(read_range(ReadMethod::read, descriptor, offset, block_size) == block);
    }
    require(::close(descriptor) == 0);
  });
  group.wait_for_workers();
  for (const std::size_t mount_index : {0, 1}) {
    const std::string bytes = read_file(mount_index);
    for (std::size_t index = 0; index < 4; ++index) {
      for (std::uint64_t block_index = index; block_index < block_counts.at(index) * 4; block_index += 4)
        require(bytes.compare(block_index * block_size, block_size, make_block(block_index)) == 0,
                block_index);
    }
  }
}

/// The second mount appends to each file as soon as it exists, while its creator waits for a busy core.
void check_append_beside_create() {
  auto& [appended_count, is_finished] = allocate_counters<2>();
  ProcessGroup group;
  group.start_workers(1, [&](std::size_t) {
    while (is_finished == 0) {
      const int descriptor = ::open(get_path(1, std::to_string(appended_count)).c_str(), O_WRONLY | O_APPEND);
      require(descriptor >= 0 || errno == ENOENT);
      if (descriptor < 0) continue;
      require(::write(descriptor, "b", 1) == 1 && ::close(descriptor) == 0);
      ++appended_count;
    }
  });
  pin_to_current_core();
  group.start_workers(1, [&](std::size_t) {
    while (is_finished == 0) {
    }
  });
  group.start_workers(1, [&](std::size_t) {
    ::setpriority(PRIO_PROCESS, 0, 19);
    for (std::uint64_t round = 0; group.should_continue(); ++round) {
      const int descriptor = open_file(0, O_RDWR | O_APPEND | O_CREAT, std::to_string(round));
      while (appended_count == round) ::usleep(100);
      require(::write(descriptor, "a", 1) == 1 && ::close(descriptor) == 0);
      require(read_file(1, std::to_string(round)) == "ba", "round", round);
    }
    is_finished = 1;
  });
  group.wait_for_workers();
  fmt::print("files={}\n", appended_count.load());
}

/// Each mount writes one file from a mapping of the other, so each recall can wait for the other.
void check_crossed_buffers() {
  const std::array<std::string, 2> names{"first", "second"};
  for (const std::string& name : names) create_file(page_size, name);
  ProcessGroup group;
  group.start_workers(2, [&](std::size_t index) {
    const char* bytes = map_file(open_file(index, O_RDWR, names.at(1 - index)), page_size, PROT_READ);
    for (const int descriptor = open_file(index, O_RDWR, names.at(index)); group.should_continue();)
      require(::pwrite(descriptor, bytes, 100, 0) == 100 || errno == EIO);
  });
  group.wait_for_workers();
}

/// After a failed asynchronous write, the kernel truncates the file to its `i_size`.
void check_failed_direct_write() {
  create_file(0);
  const int first = open_file(0, O_WRONLY | O_DIRECT);
  require(::write(open_file(1, O_WRONLY | O_APPEND), "b", 1) == 1);
  require(write_async(AsyncInterface::aio, first, "a", (off_t{1} << 62U) + 1) < 0 && errno == EFBIG);
  require(read_file(1) == "b");
}

/// Runs `function` while no thread of the first mount runs.
void run_during_pause(const std::function<void()>& function) {
  const pid_t process_id = get_settings().first_mount_process_id;
  require(process_id > 0 && ::kill(process_id, SIGSTOP) == 0);
  // A thread that waits for a request of the mount's own does not stop, and does not run either.
  const auto is_suspended = [](const std::filesystem::directory_entry& task) {
    std::string line;
    std::getline(std::ifstream{task.path() / "stat"}, line);
    return !line.contains(") R ");
  };
  while (!std::ranges::all_of(std::filesystem::directory_iterator{fmt::format("/proc/{}/task", process_id)},
                              is_suspended))
    ::usleep(1000);
  function();
  require(::kill(process_id, SIGCONT) == 0);
}

/// A mount that is paused beyond its lease never overwrites the next holder's bytes, and reports its loss.
void check_paused_mapping() {
  create_file(page_size);
  const int second = open_file(1);
  const int first = open_file(0);
  volatile char* bytes = map_file(first, page_size);
  bytes[1] = 'a';
  run_during_pause([&] { require(::pwrite(second, "b", 1, 0) == 1 && ::fsync(second) == 0); });
  // It succeeds only if a sync of the host has published the store before the pause.
  const bool is_synced = ::fsync(first) == 0;
  require(is_synced || errno == EIO);
  // The open waits until the old page is gone.
  open_file(0, O_RDONLY);
  require(is_synced || WTERMSIG(wait_for_process(start_process([&] { bytes[2] = 'a'; }))) == SIGBUS);
  for (const std::size_t index : {0, 1}) {
    const std::string contents = read_file(index);
    require(contents[0] == 'b' && (!is_synced || contents[1] == 'a') && contents[2] == '\0', "mount", index);
  }
}

/// An append that was sent during such a pause has an outdated position. It is moved, or fails with EIO.
void check_paused_appender() {
  create_file(0);
  const int second = open_file(1, O_WRONLY | O_APPEND);
  const int first = open_file(0, O_WRONLY);
  require(::write(first, "a", 1) == 1 && ::fsync(first) == 0);
  auto& [is_confirmed] = allocate_counters<1>();
  pid_t appender_id = 0;
  run_during_pause([&] {
    appender_id = start_process([&] {
      is_confirmed = write_with_flags(first, "c", 0, RWF_APPEND) == 1 && ::fsync(first) == 0 ? 1 : 0;
      require(is_confirmed != 0 || errno == EIO);
    });
    require(::write(second, "b", 1) == 1 && ::fsync(second) == 0);
  });
  require(wait_for_process(appender_id) == 0);
  require(read_file(1) == (is_confirmed != 0 ? "abc" : "ab"), read_file(1));
}

}  // namespace

std::vector<Scenario> list_writer_scenarios() {
  using enum AppendMethod;
  constexpr int appender = O_WRONLY | O_APPEND;
  constexpr std::size_t large_length = std::size_t{3} << 20U;
  return {
      {"small_appends", [] { check_appends(appender, {write}, 200); }},
      {"split_appends", [] { check_appends(appender, {many_buffers}, 2000); }},
      {"direct_appends", [] { check_appends(appender | O_DIRECT, {write, many_buffers}, 20'000); }},
      {"large_appends",
       [] { check_appends(O_RDWR | O_APPEND, {write, many_buffers, io_uring_flag}, large_length); }},
      {"large_write_only_appends",
       [] { check_appends(appender, {write, many_buffers, io_uring_flag}, large_length); }},
      {"appends_by_flag", [] { check_appends(O_WRONLY, {flag, io_uring_flag, aio_flag}, 6000); }},
      {"appends_under_size_limit", [] { check_appends(O_RDWR | O_APPEND, {write}, 200, true); }},
      {"appends_by_flag_under_size_limit", [] { check_appends(O_WRONLY, {flag}, 200, true); }},
      {"seek_end_under_flock", check_seek_end_under_flock},
      {"write_at_outdated_size", check_write_at_outdated_size},
      {"disjoint_writes", [] { check_disjoint_writes(O_WRONLY, 1000); }},
      {"disjoint_writes_and_reads", [] { check_disjoint_writes(O_RDWR, 10'000); }},
      {"append_beside_create", check_append_beside_create},
      {"crossed_buffers", check_crossed_buffers},
      {"failed_direct_write", check_failed_direct_write},
      {"paused_mapping", check_paused_mapping},
      {"paused_appender", check_paused_appender},
  };
}

}  // namespace fieldlock::page_scenarios
