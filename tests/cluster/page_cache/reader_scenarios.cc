// Read-only descriptors beside changes of the size.

#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <utility>

#include "cluster/page_cache/async_io.h"
#include "cluster/page_cache/scenario.h"

namespace fieldlock::page_scenarios {
namespace {

/// No read may return a zero byte while the other mount appends other bytes and truncates.
void check_reads_beside_size_changes(ReadMethod method) {
  create_file(0);
  auto& [read_count] = allocate_counters<1>();
  ProcessGroup group;
  group.start_workers(1, [&](std::size_t) {
    const int descriptor = open_file(0, O_WRONLY | O_APPEND);
    const std::string record(100, 'x');
    for (int count = 1; group.should_continue(); ++count, ::usleep(200))
      require(count % 30 == 0 ? ::ftruncate(descriptor, 50) == 0
                              : ::write(descriptor, record.data(), 100) == 100);
  });
  pin_to_current_core();
  group.start_workers(4, [&](std::size_t) {
    for (const int descriptor = open_file(1, O_RDONLY); group.should_continue();) {
      // A splice sends no getattr.
      if (++read_count % 64 == 0) get_size(descriptor);
      const std::string bytes = read_range(method, descriptor, 0, page_size);
      require(!bytes.contains('\0'), "a zero at", bytes.find('\0'), "of", bytes.size());
    }
  });
  group.wait_for_workers();
  fmt::print("reads={}\n", read_count.load());
}

/// Readers on the second mount follow a log. The writer on each mount pauses for `intervals_us[index]`, or is
/// absent if that is 0. Each byte that a reader gets must be the final one, and it must reach the final size.
void check_log_readers(int writer_flags, std::array<int, 2> intervals_us, bool uses_mappings = false) {
  create_file(0);
  const std::size_t writer_count = intervals_us[1] == 0 ? 1 : 2;
  auto& [byte_count, finished_count, read_count] = allocate_counters<3>();
  ProcessGroup group;
  group.start_workers(writer_count, [&](std::size_t index) {
    const int descriptor = open_file(index, writer_flags);
    for (std::mt19937 random(index); group.should_continue(); ::usleep(intervals_us.at(index))) {
      const std::string record(1 + (random() % (random() % 50 != 0 ? 200 : 10'000)),
                               static_cast<char>(1 + (random() % 255)));
      require(::write(descriptor, record.data(), record.size()) == std::ssize(record));
      byte_count += record.size();
    }
    ++finished_count;
    require(::close(descriptor) == 0);
  });
  pin_to_current_core();
  group.start_workers(6, [&](std::size_t index) {
    const auto method = static_cast<ReadMethod>(index % (uses_mappings ? 4 : 3));
    const int descriptor = open_file(1, O_RDONLY);
    std::string seen;
    for (bool is_final = false; !is_final || seen.size() < byte_count; ++read_count) {
      is_final = finished_count == writer_count;
      if (is_final || (method == ReadMethod::sendfile && read_count % 256 == 0)) get_size(descriptor);
      const std::size_t overlap = std::min<std::size_t>(seen.size(), 10);
      const std::string bytes = read_range(method, descriptor, seen.size() - overlap, 16'384);
      require(bytes.size() > overlap || !is_final || seen.size() == byte_count, "reader", index, "stops at",
              seen.size());
      if (bytes.size() > overlap) seen.append(bytes, overlap);
    }
    const std::string expected = read_file(1);
    require(expected.size() == byte_count && !expected.contains('\0'), "the file is damaged");
    const std::size_t offset = std::ranges::mismatch(seen, expected).in1 - seen.begin();
    require(seen == expected, "reader", index, "offset", offset, "byte", static_cast<int>(seen[offset]));
  });
  group.wait_for_workers();
  fmt::print("bytes={} reads={}\n", byte_count.load(), read_count.load());
}

/// Appenders write equal records, and the first mount truncates the log to 0. No reader on the second may get
/// another byte, or an error.
void check_copytruncate(std::size_t appender_count) {
  create_file(0);
  std::string record(100, '\0');
  std::iota(record.begin(), record.end(), 1);
  auto& [read_count] = allocate_counters<1>();
  ProcessGroup group;
  group.start_workers(appender_count, [&](std::size_t index) {
    for (const int descriptor = open_file(index, O_WRONLY | O_APPEND); group.should_continue(); ::usleep(100))
      require(::write(descriptor, record.data(), record.size()) == std::ssize(record));
  });
  group.start_workers(1, [&](std::size_t) {
    for (; group.should_continue(); ::usleep(30'000)) require(::truncate(get_path(0).c_str(), 0) == 0);
  });
  pin_to_current_core();
  group.start_workers(3, [&](std::size_t index) {
    for (const int descriptor = open_file(1, O_RDONLY); group.should_continue(); ++read_count) {
      const std::string bytes = read_range(static_cast<ReadMethod>(index), descriptor, 0, 65'536);
      for (std::size_t offset = 0; offset < bytes.size(); ++offset)
        require(bytes[offset] == record[offset % record.size()], "reader", index, "offset", offset);
    }
  });
  group.wait_for_workers();
  require(read_file(1).size() % record.size() == 0);
  fmt::print("reads={}\n", read_count.load());
}

/// The first mount rewrites a file. After an open, an fstat or a lock, each method on the second gets exactly
/// that version. Unsynchronized readers never get a zero byte.
void check_rewrite_in_place() {
  create_file(0);
  ProcessGroup group;
  group.start_workers(3, [&](std::size_t index) {
    for (const int descriptor = open_file(1, O_RDONLY); group.should_continue(); ::usleep(100)) {
      const std::string bytes = read_range(static_cast<ReadMethod>(index), descriptor, 0, 65'536);
      require(!bytes.contains('\0'), "reader", index, "size", bytes.size());
    }
  });
  int descriptor = open_file(1, O_RDONLY);
  std::uint64_t round = 0;
  for (std::mt19937 random(0); group.should_continue(); ++round) {
    const std::string expected(1 + (random() % 40'000), static_cast<char>(1 + (round % 255)));
    const int writer = open_file(0, O_WRONLY | O_TRUNC);
    require(::write(writer, expected.data(), expected.size()) == std::ssize(expected) &&
            ::close(writer) == 0);
    if (round % 3 == 0) ::close(std::exchange(descriptor, open_file(1, O_RDONLY)));
    if (round % 3 == 1) require(get_size(descriptor) == expected.size());
    if (round % 3 == 2) require(::flock(descriptor, LOCK_SH) == 0);
    require(read_range(static_cast<ReadMethod>(round % 4), descriptor, 0, 65'536) == expected, "round",
            round);
  }
  group.wait_for_workers();
  fmt::print("rounds={}\n", round);
}

/// A program that the first mount rewrites runs on the second, which keeps the inode open.
void check_exec_after_rewrite() {
  create_file(0);
  require(::chmod(get_path(0).c_str(), 0755) == 0);
  open_file(1, O_RDONLY);
  for (const auto& [program, exit_code] :
       {std::pair{"/bin/true", 0}, {"/bin/false", 1}, {"/bin/sh", 0}, {"/bin/false", 1}}) {
    const int target = open_file(0, O_WRONLY | O_TRUNC);
    require(::sendfile(target, ::open(program, O_RDONLY), nullptr, 1U << 30U) > 0 && ::close(target) == 0);
    const int status = wait_for_process(
        start_process([] { require(::execl(get_path(1).c_str(), "sh", "-c", ":", nullptr) == 0); }));
    require(status == exit_code << 8, program, "status", status);
  }
}

/// The pages of an unchanged file survive a close, a stat, a lock, an open and an mmap, on both mounts.
void check_page_retention() {
  constexpr std::size_t page_count = 64;
  const std::size_t size = (page_count * page_size) - 1;
  const int writer = open_file(0, O_WRONLY | O_CREAT);
  require(::write(writer, std::string(size, 'x').data(), size) == static_cast<ssize_t>(size) &&
          ::close(writer) == 0);
  // They keep the inodes and their pages from being reclaimed, but not from an invalidation.
  for (const std::size_t index : {0, 1}) {
    const int descriptor = open_file(index, O_RDONLY);
    const volatile char* bytes = map_file(descriptor, size, PROT_READ);
    for (std::size_t offset = 0; offset < size; offset += page_size) require(bytes[offset] == 'x');
    require(::close(descriptor) == 0);
  }
  for (const std::size_t index : {0, 1, 0, 1}) {
    const int descriptor = open_file(index, O_RDONLY);
    require(get_size(descriptor) == size && ::flock(descriptor, LOCK_SH) == 0);
    char* bytes = map_file(descriptor, size, PROT_READ);
    std::vector<unsigned char> flags(page_count);
    require(::mincore(bytes, size, flags.data()) == 0 && ::munmap(bytes, size) == 0 &&
            ::close(descriptor) == 0);
    require(std::ranges::count(flags, 1) == page_count, "mount", index, "pages",
            std::ranges::count(flags, 1));
  }
}

/// With direct I/O, some kernels repeat a short read of io_uring, and do not advance its position.
void check_io_uring_positions() {
  create_file(0);
  const int writer = open_file(0);
  for (const char* bytes : {"aa", "bb", "cc"})
    require(write_async(AsyncInterface::io_uring, writer, bytes, -1) == 2);
  require(read_file(1) == "aabbcc");
  const int reader = open_file(1, O_RDWR | O_APPEND);
  std::string bytes(6, '\0');
  for (const int offset : {0, 2, 4})
    require(read_async(AsyncInterface::io_uring, reader, std::span{bytes}.subspan(offset, 2), -1) == 2);
  require(bytes == "aabbcc", bytes);
  require(read_range(ReadMethod::io_uring, open_file(0, O_RDONLY), 0, 16) == "aabbcc");
}

/// A chmod on the first mount governs another user's next open on the second, while the file grows. The
/// kernel then discards many replies, and the modes in them.
void check_permissions() {
  if (::geteuid() != 0) skip_scenario("only root can act as another user");
  create_file(1);
  const int directory = ::open(get_path(1, ".").c_str(), O_PATH);
  ProcessGroup group;
  group.start_interference();
  group.start_workers(1, [&](std::size_t) {
    for (const int writer = open_file(0, O_WRONLY | O_APPEND); group.should_continue(); ::usleep(1000))
      require(::write(writer, "x", 1) == 1);
  });
  for (std::uint64_t round = 0; group.should_continue(); ++round) {
    const bool is_permitted = round % 2 != 0;
    require(::chmod(get_path(0).c_str(), is_permitted ? 0644 : 0600) == 0 && ::seteuid(1000) == 0);
    const int descriptor = ::openat(directory, "file", O_RDONLY);
    require(is_permitted ? descriptor >= 0 && ::close(descriptor) == 0 : descriptor < 0 && errno == EACCES,
            "round", round);
    require(::seteuid(0) == 0);
  }
  group.wait_for_workers();
}

}  // namespace

std::vector<Scenario> list_reader_scenarios() {
  constexpr int appender = O_WRONLY | O_APPEND;
  return {
      {"reads_beside_size_changes", [] { check_reads_beside_size_changes(ReadMethod::read); }},
      {"splices_beside_size_changes", [] { check_reads_beside_size_changes(ReadMethod::sendfile); }},
      {"tail_of_appender", [] { check_log_readers(appender, {100, 0}); }, true},
      {"tail_of_writer", [] { check_log_readers(O_WRONLY, {100, 0}); }, true},
      {"tail_with_mappings", [] { check_log_readers(appender, {100, 0}, true); }, true},
      {"tail_beside_local_appender", [] { check_log_readers(appender, {100, 100}); }},
      {"tail_beside_busy_appender", [] { check_log_readers(appender, {100'000, 100}); }},
      {"tail_beside_local_writer", [] { check_log_readers(O_RDWR | O_APPEND, {100, 100}); }},
      {"copytruncate", [] { check_copytruncate(1); }},
      {"copytruncate_beside_local_appender", [] { check_copytruncate(2); }},
      {"rewrite_in_place", check_rewrite_in_place},
      {"exec_after_rewrite", check_exec_after_rewrite},
      {"page_retention", check_page_retention},
      {"io_uring_positions", check_io_uring_positions},
      {"permissions", check_permissions},
  };
}

}  // namespace fieldlock::page_scenarios
