// Stores into shared mappings, beside every other kind of change.

#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <random>
#include <utility>

#include "cluster/page_cache/async_io.h"
#include "cluster/page_cache/scenario.h"

namespace fieldlock::page_scenarios {
namespace {

/// Keeps a loop without system calls from taking a whole core.
void pause_sometimes(std::uint64_t iteration) {
  if (iteration % 256 == 0) ::usleep(50);
}

/// Atomic increments of one word in each page. The words must add up to the count of increments.
void check_mapped_counters(std::size_t page_count, bool has_interference) {
  create_file(page_count * page_size);
  auto& [increment_count] = allocate_counters<1>();
  ProcessGroup group;
  if (has_interference) group.start_interference();
  group.start_workers(4, [&](std::size_t index) {
    auto* words = map_file<Counter>(open_file(index), page_count * page_size);
    std::mt19937 random(index);
    std::uint64_t count = 0;
    for (; group.should_continue(); pause_sometimes(++count))
      ++words[random() % page_count * page_size / sizeof(Counter)];
    increment_count += count;
  });
  group.wait_for_workers();
  const std::string bytes = read_file(1);
  std::uint64_t sum = 0;
  for (std::size_t offset = 0; offset < bytes.size(); offset += page_size) {
    std::uint64_t word = 0;
    std::memcpy(&word, &bytes[offset], sizeof word);
    sum += word;
  }
  require(sum == increment_count, "sum", sum, "expected", increment_count.load());
  fmt::print("increments={}\n", sum);
}

/// Each worker owns one word of one page, and uses either a mapping or pwrite and pread. No read may be older
/// than a change that completed before it.
void check_stores_beside_writes(int writer_flags) {
  create_file(page_size);
  auto& completed_values = allocate_counters<4>();
  ProcessGroup group;
  group.start_interference();
  group.start_workers(4, [&](std::size_t index) {
    const int descriptor = open_file(index, index < 2 ? O_RDWR : writer_flags);
    Counter* words = index < 2 ? map_file<Counter>(descriptor, page_size) : nullptr;
    for (std::uint64_t value = 1; group.should_continue(); pause_sometimes(++value)) {
      if (words != nullptr) {
        words[index] = value;
      } else {
        require(::pwrite(descriptor, &value, 8, index * 8) == 8);
      }
      completed_values.at(index) = value;
      for (std::size_t other = 0; other < 4; ++other) {
        const std::uint64_t minimum = completed_values.at(other);
        std::uint64_t actual = words != nullptr ? words[other].load() : 0;
        if (words == nullptr) require(::pread(descriptor, &actual, 8, other * 8) == 8);
        require(actual >= minimum, "reader", index, "word", other, "actual", actual, "minimum", minimum);
      }
    }
  });
  group.wait_for_workers();
  fmt::print("writes={}\n", completed_values[2] + completed_values[3]);
}

/// Appenders add records {1, 0, 0}. Each mount's mapping sets its own word in the newest records.
void check_stores_beside_appends(int access_mode) {
  using Record = std::array<std::uint64_t, 3>;
  constexpr std::size_t max_record_count = 1U << 22U;
  create_file(0);
  auto& [record_count] = allocate_counters<1>();
  auto& marked_counts = allocate_counters<2>();
  ProcessGroup group;
  group.start_interference();
  group.start_workers(2, [&](std::size_t index) {
    const int descriptor = open_file(index, access_mode | O_APPEND);
    for (const Record record{1, 0, 0}; record_count < max_record_count - 2 && group.should_continue();
         ++record_count)
      require(::write(descriptor, record.data(), sizeof record) == sizeof record);
  });
  group.start_workers(2, [&](std::size_t index) {
    auto* words = map_file<Counter>(open_file(index), max_record_count * sizeof(Record));
    Counter& count = marked_counts.at(index);
    for (std::uint64_t iteration = 0; group.should_continue(); pause_sometimes(++iteration)) {
      if (count < record_count) {
        require(words[count * 3] == 1, "a mapping has zeros in record", count.load());
        ++count;
      }
      if (count > 0) words[((count - 1) * 3) + 1 + index] = 1;
    }
  });
  group.wait_for_workers();
  const std::string bytes = read_file(0);
  require(bytes.size() == record_count * sizeof(Record), "size", bytes.size());
  for (std::uint64_t index = 0; index < record_count; ++index) {
    const Record expected{1, index < marked_counts[0] ? 1U : 0U, index < marked_counts[1] ? 1U : 0U};
    require(std::memcmp(&bytes[index * sizeof(Record)], expected.data(), sizeof(Record)) == 0, "record",
            index);
  }
  fmt::print("records={}\n", record_count.load());
}

/// Counters in the first 16 bytes must survive truncations within their page. Truncated bytes must not
/// return.
void check_stores_beside_truncations() {
  constexpr std::size_t min_size = 16;
  create_file(min_size);
  auto& [round_count] = allocate_counters<1>();
  ProcessGroup group;
  group.start_interference();
  group.start_workers(2, [&](std::size_t index) {
    auto* words = map_file<Counter>(open_file(index), page_size);
    for (std::uint64_t value = 0; group.should_continue(); pause_sometimes(++value))
      require(words[index]++ == value, "expected", value);
  });
  group.start_workers(2, [&](std::size_t index) {
    const int descriptor = open_file(index);
    volatile char* bytes = map_file(descriptor, 3 * page_size);
    for (std::mt19937 random(index); group.should_continue(); ++round_count) {
      require(::flock(descriptor, LOCK_EX) == 0);
      const std::size_t old_size = get_size(descriptor);
      require(old_size == min_size || bytes[old_size - 1] == 'x', "size", old_size);
      const std::size_t size = min_size + 1 + (random() % (2 * page_size));
      require(::ftruncate(descriptor, min_size) == 0 && ::ftruncate(descriptor, size) == 0);
      for (std::size_t offset = min_size; offset < size; ++offset)
        require(bytes[offset] == 0, "offset", offset);
      for (std::size_t offset = min_size; offset < size; ++offset) bytes[offset] = 'x';
      require(::flock(descriptor, LOCK_UN) == 0);
    }
  });
  group.wait_for_workers();
  fmt::print("rounds={}\n", round_count.load());
}

/// A write of a whole page makes it valid, and unlocks it, before its request. A store that follows must not
/// be lost, although its writeback races with that request.
void check_stores_after_page_writes() {
  constexpr std::uint64_t end_value = ~std::uint64_t{0};
  create_file(2 * page_size);
  const int descriptor = open_file(0);
  const int remote = open_file(1);
  volatile auto* words = map_file<std::uint64_t>(descriptor, page_size);
  words[(page_size / 8) - 1] = end_value;
  auto& [requested_value, written_value] = allocate_counters<2>();
  ProcessGroup group;
  group.start_interference();
  group.start_workers(1, [&](std::size_t) {
    for (; group.should_continue(); ::usleep(2000)) require(::pwrite(remote, "x", 1, page_size) == 1);
  });
  group.start_workers(1, [&](std::size_t) {
    for (std::vector<std::uint64_t> page(page_size / 8); true; written_value = page[0]) {
      while (requested_value == page[0]) ::usleep(20);
      page[0] = requested_value;
      if (page[0] == end_value) return;
      require(::pwrite(descriptor, page.data(), page_size, 0) == static_cast<ssize_t>(page_size));
    }
  });
  group.start_workers(1, [&](std::size_t) {
    while (group.should_continue()) {
      const std::uint64_t value = ++requested_value;
      // The last word shows that the kernel has copied the whole page.
      while (words[0] != value || words[(page_size / 8) - 1] != 0) ::sched_yield();
      words[(page_size / 8) - 1] = value;
      require(::sync_file_range(descriptor, 0, 0, SYNC_FILE_RANGE_WRITE) == 0);
      while (written_value != value) ::usleep(20);
      require(::fsync(descriptor) == 0);
      std::uint64_t actual = 0;
      require(::pread(remote, &actual, 8, page_size - 8) == 8);
      require(actual == value, "actual", actual, "expected", value);
    }
    fmt::print("rounds={}\n", requested_value.exchange(end_value));
  });
  group.wait_for_workers();
}

/// Writes extend the last page while a mapping dirties it and starts its writeback.
void check_extensions_beside_writebacks() {
  constexpr std::size_t max_size = 1U << 26U;
  create_file(0);
  auto& [size] = allocate_counters<1>();
  const int descriptor = open_file(0);
  require(::pwrite(descriptor, "xxxxxxxx", 8, 0) == 8);
  size = 8;
  ProcessGroup group;
  group.start_workers(1, [&](std::size_t) {
    for (volatile char* bytes = map_file(descriptor, max_size); group.should_continue();) {
      bytes[(size - 1) / page_size * page_size] = 'x';
      require(::sync_file_range(descriptor, 0, 0, SYNC_FILE_RANGE_WRITE) == 0);
    }
  });
  for (; size < max_size && group.should_continue(); size += 8)
    require(::pwrite(descriptor, "xxxxxxxx", 8, size) == 8);
  group.wait_for_workers();
  require(::fsync(descriptor) == 0);
  for (const std::size_t mount_index : {0, 1}) require(read_file(mount_index) == std::string(size, 'x'));
  fmt::print("writes={}\n", size / 8);
}

/// A mapping of a writable handle follows growth and truncation elsewhere without any system call.
void check_mapping_follows_size() {
  create_file(1);
  const volatile char* bytes = map_file(open_file(0), 100 * page_size, PROT_READ);
  require(bytes[0] == 0);
  const int writer = open_file(1);
  require(::pwrite(writer, "x", 1, 50 * page_size) == 1);
  const auto read_in_child = [&] {
    return wait_for_process(start_process([&] { require(bytes[50 * page_size] == 'x'); }));
  };
  require(read_in_child() == 0);
  require(::ftruncate(writer, 1) == 0);
  require(WTERMSIG(read_in_child()) == SIGBUS);
}

/// Sequential random calls on both mounts, through descriptors and mappings that stay open.
class RandomOperations {
 public:
  static constexpr std::size_t max_size = std::size_t{256} << 10U;
  static constexpr std::size_t max_length = 20'000;

  explicit RandomOperations(bool uses_mappings) {
    for (std::size_t index = 0; index < 2; ++index) {
      descriptors_.at(index) = open_file(index);
      direct_descriptors_.at(index) = open_file(index, O_RDWR | O_DIRECT);
      if (uses_mappings) mappings_.at(index) = map_file(descriptors_.at(index), 2 * max_size);
    }
  }

  void run_operation() {
    if (random_() % 4 == 0) mount_index_ = 1 - mount_index_;
    // Byte 0 is outside the model.
    offset_ = 1 + (random_() % (random_() % 2 == 0 ? max_size : std::min(model_.size(), max_size)));
    bytes_.resize(1 + (random_() % (random_() % 2 == 0 ? 100 : max_length)));
    std::ranges::generate(bytes_, [&] { return static_cast<char>(1 + (random_() % 255)); });
    ++operation_count_;
    switch (random_() % 3) {
      case 0:
        return run_write(random_() % 7);
      case 1:
        return run_read(random_() % 8);
      default:
        return run_size_change(random_() % 4);
    }
  }

  void check_file() const {
    require(read_file(0) == model_ && read_file(1) == model_, "seed", seed_);
    fmt::print("operations={}\n", operation_count_);
  }

 private:
  [[nodiscard]] int get_descriptor() const { return descriptors_.at(mount_index_); }
  [[nodiscard]] std::string get_expected_bytes() const {
    return offset_ < model_.size() ? model_.substr(offset_, bytes_.size()) : "";
  }
  void check_step(bool condition, std::source_location location = std::source_location::current()) const {
    if (!condition) fail_scenario(fmt::format(" seed {} operation {}", seed_, operation_count_), location);
  }

  void run_write(unsigned variant) {
    ssize_t result = 0;
    if (variant <= 1) {
      result = ::pwrite((variant == 0 ? descriptors_ : direct_descriptors_).at(mount_index_), bytes_.data(),
                        bytes_.size(), offset_);
    } else if (variant <= 3) {
      result = write_async(variant == 2 ? AsyncInterface::io_uring : AsyncInterface::aio, get_descriptor(),
                           bytes_, offset_);
    } else if (variant == 4) {
      if (model_.size() >= max_size) return;
      offset_ = model_.size();
      result = write_with_flags(get_descriptor(), bytes_, 0, RWF_APPEND);
    } else if (variant == 5) {
      bytes_ = get_expected_bytes();
      if (model_.size() >= max_size || bytes_.empty()) return;
      auto source_offset = static_cast<off_t>(std::exchange(offset_, model_.size()));
      auto target_offset = static_cast<off_t>(offset_);
      result = ::copy_file_range(get_descriptor(), &source_offset, get_descriptor(), &target_offset,
                                 bytes_.size(), 0);
    } else {
      bytes_.resize(get_expected_bytes().size());
      if (mappings_.at(mount_index_) == nullptr || bytes_.empty()) return;
      std::ranges::copy(bytes_, mappings_.at(mount_index_) + offset_);
      result = std::ssize(bytes_);
    }
    check_step(result == std::ssize(bytes_));
    model_.resize(std::max(model_.size(), offset_ + bytes_.size()));
    model_.replace(offset_, bytes_.size(), bytes_);
  }

  void run_read(unsigned variant) {
    const std::string expected = get_expected_bytes();
    if (variant <= 2) {
      check_step(read_range(static_cast<ReadMethod>(variant), get_descriptor(), offset_, bytes_.size()) ==
                 expected);
    } else if (variant == 3) {
      check_step(read_range(ReadMethod::read, direct_descriptors_.at(mount_index_), offset_, bytes_.size()) ==
                 expected);
    } else if (variant == 4) {
      check_step(read_async(AsyncInterface::aio, get_descriptor(), bytes_, offset_) == std::ssize(expected) &&
                 bytes_.starts_with(expected));
    } else if (variant == 5) {
      check_step(::lseek(get_descriptor(), 0, SEEK_END) == std::ssize(model_));
    } else if (variant == 6) {
      check_step(get_size(get_descriptor()) == model_.size());
    } else if (const char* mapping = mappings_.at(mount_index_)) {
      check_step(std::string_view{mapping + offset_, expected.size()} == expected);
    }
  }

  void run_size_change(unsigned variant) {
    if (variant == 0) {
      check_step(::ftruncate(get_descriptor(), offset_) == 0);
      model_.resize(offset_);
    } else if (variant == 1) {
      check_step(::fallocate(get_descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset_,
                             bytes_.size()) == 0);
      if (const std::size_t length = get_expected_bytes().size(); length != 0)
        model_.replace(offset_, length, length, '\0');
    } else if (variant == 2) {
      check_step(::fallocate(get_descriptor(), 0, offset_, bytes_.size()) == 0);
      model_.resize(std::max(model_.size(), offset_ + bytes_.size()));
    } else {
      check_step(::fchmod(get_descriptor(), 0644) == 0);
    }
  }

  const unsigned seed_ = std::random_device{}();
  std::mt19937 random_{seed_};
  std::string model_ = std::string(1, '\0');
  std::array<int, 2> descriptors_{};
  std::array<int, 2> direct_descriptors_{};
  std::array<char*, 2> mappings_{};
  std::size_t mount_index_ = 0;
  std::uint64_t operation_count_ = 0;
  // Of the current operation.
  std::size_t offset_ = 0;
  std::string bytes_;
};

void check_random_operations(bool uses_mappings) {
  create_file(1);
  ProcessGroup group;
  group.start_interference();
  // These stores keep the first page dirty.
  group.start_workers(uses_mappings ? 2 : 0, [&](std::size_t index) {
    for (volatile char* bytes = map_file(open_file(index), page_size); group.should_continue(); ::usleep(100))
      bytes[0] = 0;
  });
  group.start_workers(1, [&](std::size_t) {
    RandomOperations operations{uses_mappings};
    while (group.should_continue()) operations.run_operation();
    operations.check_file();
  });
  group.wait_for_workers();
}

/// A removed file keeps its lease, and the mount reaches its inode without a path.
void check_removed_file() {
  create_file(1);
  const int first = open_file(0);
  const int second = open_file(1);
  volatile char* bytes = map_file(first, page_size);
  require(::unlink(get_path(1).c_str()) == 0);
  bytes[0] = 'a';
  require(write_with_flags(second, "bx", 0, RWF_APPEND) == 2 && ::ftruncate(second, 2) == 0);
  require(write_with_flags(first, "c", 0, RWF_APPEND) == 1 && bytes[1] == 'b');
  require(::lseek(second, 0, SEEK_END) == 3 && read_range(ReadMethod::read, second, 0, 8) == "abc");
}

void check_large_recall() {
  constexpr std::size_t size = std::size_t{32} << 20U;
  create_file(size);
  const int reader = open_file(1);
  const int writer = open_file(0);
  std::memset(map_file(writer, size), 'x', size);
  require(read_range(ReadMethod::read, reader, 0, size) == std::string(size, 'x') && ::fsync(writer) == 0);
}

/// An unlock publishes the stores into a mapping, and a lock shows them to a read-only mapping.
void check_stores_under_locks() {
  create_file(page_size);
  const int writer = open_file(0);
  const int reader = open_file(1, O_RDONLY);
  auto* stored_word = map_file<Counter>(writer, page_size);
  const auto* loaded_word = map_file<Counter>(reader, page_size, PROT_READ);
  ProcessGroup group;
  for (std::uint64_t value = 1; group.should_continue(); ++value) {
    require(::flock(writer, LOCK_EX) == 0);
    *stored_word = value;
    require(::flock(writer, LOCK_UN) == 0 && ::flock(reader, LOCK_SH) == 0);
    require(*loaded_word == value && ::flock(reader, LOCK_UN) == 0, "expected", value);
  }
}

/// The buffers of buffered reads and writes are mappings that the other mount recalls.
void check_mapped_buffers() {
  create_file(page_size);
  create_file(0, "source");
  const int source = open_file(0, O_RDWR, "source");
  char* bytes = map_file(open_file(0), page_size);
  ProcessGroup group;
  group.start_workers(1, [&](std::size_t) {
    for (const int descriptor = open_file(1); group.should_continue(); ::usleep(500))
      require(::pwrite(descriptor, "x", 1, 100) == 1);
  });
  for (std::uint64_t value = 1; group.should_continue(); ++value) {
    require(::pwrite(source, &value, 8, 0) == 8 && ::pread(source, bytes, 8, 0) == 8);
    require(std::memcmp(bytes, &value, 8) == 0 && ::pwrite(source, bytes, 8, 8) == 8, "value", value);
    require(std::memcmp(read_range(ReadMethod::read, source, 8, 8).data(), &value, 8) == 0, "value", value);
  }
  group.wait_for_workers();
}

}  // namespace

std::vector<Scenario> list_mapping_scenarios() {
  return {
      {"mapped_counter", [] { check_mapped_counters(1, false); }},
      {"mapped_counters_with_eviction", [] { check_mapped_counters(256, true); }},
      {"stores_beside_writes", [] { check_stores_beside_writes(O_RDWR); }, true},
      {"stores_beside_direct_writes", [] { check_stores_beside_writes(O_RDWR | O_DIRECT); }},
      {"stores_beside_appends", [] { check_stores_beside_appends(O_WRONLY); }, true},
      {"stores_beside_read_write_appends", [] { check_stores_beside_appends(O_RDWR); }},
      {"stores_beside_truncations", check_stores_beside_truncations, true},
      {"stores_after_page_writes", check_stores_after_page_writes},
      {"stores_under_locks", check_stores_under_locks},
      {"extensions_beside_writebacks", check_extensions_beside_writebacks},
      {"mapping_follows_size", check_mapping_follows_size},
      {"random_operations", [] { check_random_operations(true); }, true},
      {"random_operations_without_mappings", [] { check_random_operations(false); }},
      {"removed_file", check_removed_file},
      {"large_recall", check_large_recall},
      {"mapped_buffers", check_mapped_buffers},
  };
}

}  // namespace fieldlock::page_scenarios
