// Appends whose flag or extent the kernel's write requests do not show.

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <atomic>
#include <bit>
#include <csignal>
#include <fstream>
#include <future>
#include <span>
#include <thread>

#include "cluster/mount/mount_fixture.h"

namespace fieldlock {
namespace {

constexpr int append_flags = O_WRONLY | O_CREAT | O_APPEND;
constexpr int no_append_flag = 0x20;  // RWF_NOAPPEND

struct VectoredWrite {
  int descriptor = -1;
  std::span<const iovec> buffers;
  std::uint64_t offset = 0;
  int flags = 0;
};

// These three return the count of bytes written, or a negated errno.
using WriteFunction = long (*)(const VectoredWrite&);

long write_by_pwritev2(const VectoredWrite& write) {
  const long result =
      ::pwritev2(write.descriptor, write.buffers.data(), static_cast<int>(write.buffers.size()),
                 static_cast<off_t>(write.offset), write.flags);
  return result < 0 ? -errno : result;
}

long write_by_aio(const VectoredWrite& write) {
  // Destroying a context takes tens of milliseconds.
  thread_local aio_context_t context = 0;
  if (context == 0 && ::syscall(SYS_io_setup, 1, &context) != 0) return -errno;
  iocb block{.aio_rw_flags = write.flags,
             .aio_lio_opcode = IOCB_CMD_PWRITEV,
             .aio_fildes = static_cast<std::uint32_t>(write.descriptor),
             .aio_buf = std::bit_cast<std::uintptr_t>(write.buffers.data()),
             .aio_nbytes = write.buffers.size(),
             .aio_offset = static_cast<std::int64_t>(write.offset)};
  iocb* blocks = &block;
  io_event event{};
  if (::syscall(SYS_io_submit, context, 1, &blocks) != 1) return -errno;
  while (::syscall(SYS_io_getevents, context, 1, 1, &event, nullptr) != 1) {
    if (errno != EINTR) return -errno;
  }
  return event.res;
}

/// An io_uring with one entry, so that every index is 0.
class Ring {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  Ring() : ring_(static_cast<int>(::syscall(SYS_io_uring_setup, 1, &parameters_))) {}
  ~Ring() {
    ::munmap(queues_, mapping_bytes);
    ::munmap(entry_, sizeof *entry_);
  }

  [[nodiscard]] bool is_open() const { return ring_.is_open(); }

  long execute_write(const VectoredWrite& write) {
    *entry_ = {};
    entry_->opcode = IORING_OP_WRITEV;
    entry_->fd = write.descriptor;
    // NOLINTBEGIN(cppcoreguidelines-pro-type-union-access)
    entry_->off = write.offset;
    entry_->addr = std::bit_cast<std::uintptr_t>(write.buffers.data());
    entry_->rw_flags = write.flags;
    // NOLINTEND(cppcoreguidelines-pro-type-union-access)
    entry_->len = write.buffers.size();
    ++get_counter(parameters_.sq_off.tail);
    const std::uint32_t head = get_counter(parameters_.cq_off.head);
    while (get_counter(parameters_.cq_off.tail) == head) {
      if (::syscall(SYS_io_uring_enter, ring_.get(), 1, 1, IORING_ENTER_GETEVENTS, nullptr, 0) < 0 &&
          errno != EINTR) {
        return -errno;
      }
    }
    const long result = reinterpret_cast<const io_uring_cqe*>(
                            queues_ + parameters_.cq_off.cqes)[head % parameters_.cq_entries]
                            .res;
    ++get_counter(parameters_.cq_off.head);
    return result;
  }

 private:
  static constexpr std::size_t mapping_bytes = 4096;

  [[nodiscard]] void* map_region(std::size_t byte_count, off_t offset) const {
    return ::mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED, ring_.get(), offset);
  }
  [[nodiscard]] std::atomic_ref<std::uint32_t> get_counter(std::uint32_t offset) const {
    return std::atomic_ref{*reinterpret_cast<std::uint32_t*>(queues_ + offset)};
  }

  io_uring_params parameters_{};
  Descriptor ring_;
  char* queues_ = static_cast<char*>(map_region(mapping_bytes, IORING_OFF_SQ_RING));
  io_uring_sqe* entry_ = static_cast<io_uring_sqe*>(map_region(sizeof(io_uring_sqe), IORING_OFF_SQES));
};

long write_by_io_uring(const VectoredWrite& write) {
  thread_local Ring ring;
  return ring.execute_write(write);
}

long write_string(WriteFunction write, const Descriptor& file, std::string text, off_t offset, int flags) {
  const iovec buffer{text.data(), text.size()};
  return write({file.get(), {&buffer, 1}, static_cast<std::uint64_t>(offset), flags});
}

struct Interface {
  const char* name;
  WriteFunction write;
  int open_flags = 0;
};

class MountAppends : public Mount, public testing::WithParamInterface<Interface> {
 protected:
  void SetUp() override {
    Mount::SetUp();
    if (is_io_uring() && !Ring{}.is_open()) GTEST_SKIP() << "io_uring is disabled";
  }

  [[nodiscard]] static bool is_io_uring() { return GetParam().write == write_by_io_uring; }
  [[nodiscard]] static Descriptor open_log(const TestMount& mount, int flags) {
    return open_path(mount.get_path("log"), flags | O_CREAT | GetParam().open_flags);
  }
  static long write_at(const Descriptor& file, const std::string& text, off_t offset, int flags = 0) {
    return write_string(GetParam().write, file, text, offset, flags);
  }
  void append_elsewhere(std::string_view text) const {
    write_text(open_path(second_->get_path("log"), append_flags), text);
  }
  [[nodiscard]] std::string read_log() const { return read_path(second_->get_path("log")); }
};

TEST_P(MountAppends, AnAppendByFlagNeverOverwritesAnotherMountsBytes) {
  const Descriptor file = open_log(*first_, O_WRONLY);
  std::string expected;
  for (int round = 0; round < 3; ++round) {
    append_elsewhere("BBB");
    expected += "BBB";
    for (int index = 0; index < 2; ++index) ASSERT_EQ(write_at(file, "a", 0, RWF_APPEND), 1);
    expected += "aa";
    ASSERT_EQ(read_log(), expected);
  }
}

TEST_P(MountAppends, OverwritesAndDisjointRangesKeepTheirOffsets) {
  constexpr off_t block_bytes = 65536;
  const auto make_block = [](char letter) { return std::string(block_bytes, letter); };
  const Descriptor first = open_log(*first_, O_WRONLY);
  const Descriptor second = open_log(*second_, O_WRONLY);
  ASSERT_EQ(write_at(first, make_block('x'), 0), block_bytes);
  ASSERT_EQ(write_at(second, make_block('c'), 2 * block_bytes), block_bytes);
  ASSERT_EQ(write_at(first, make_block('b'), block_bytes), block_bytes);
  ASSERT_EQ(write_at(first, make_block('a'), 0), block_bytes);
  EXPECT_TRUE(read_log() == make_block('a') + make_block('b') + make_block('c'));
}

TEST_P(MountAppends, AnAppendByFlagNeverLandsInSpaceThatAnotherMountHasReserved) {
  const Descriptor file = open_log(*first_, O_WRONLY);
  ASSERT_EQ(::truncate(second_->get_path("log").c_str(), 4), 0);
  ASSERT_EQ(write_at(file, "a", 0, RWF_APPEND), 1);
  EXPECT_EQ(read_log(), std::string(4, '\0') + "a");
}

TEST_P(MountAppends, AReadAfterAnAppendByFlagShowsItOnlyAtTheTrueEnd) {
  const Descriptor file = open_log(*first_, O_RDWR);
  const Descriptor reader = open_path(first_->get_path("log"), O_RDONLY);
  for (off_t offset = 0; offset < 100; offset += 2) {
    std::ignore = read_text(reader);
    append_elsewhere("B");
    ASSERT_EQ(write_at(file, "a", 0, RWF_APPEND), 1);
    char letter = 0;
    ASSERT_EQ(::pread(reader.get(), &letter, 1, offset), 1);
    ASSERT_EQ(letter, 'B') << "at offset " << offset;
  }
}

TEST_P(MountAppends, WritesAtTheFilePositionAdvanceIt) {
  if (GetParam().write == write_by_aio) GTEST_SKIP() << "AIO has no file position";
  const Descriptor file = open_log(*first_, O_RDWR);
  for (const std::string text : {"aa", "bb", "cc"}) ASSERT_EQ(write_at(file, text, -1), 2);
  EXPECT_EQ(read_log(), "aabbcc");
}

TEST_P(MountAppends, AWriteThatFailsInTheKernelDoesNotTruncateAnotherMountsBytes) {
  for (const int flags : {O_WRONLY, append_flags}) {
    write_path(second_->get_path("log"), "a");
    const Descriptor file = open_log(*first_, flags);
    append_elsewhere("BBB");
    const iovec unreadable{nullptr, 4096};
    ASSERT_EQ(GetParam().write({file.get(), {&unreadable, 1}}), -EFAULT);
    EXPECT_EQ(read_log(), "aBBB");
  }
}

TEST_P(MountAppends, ASizeFromBeforeTheOpenIsAnOrdinaryOffset) {
  write_path(first_->get_path("log"), "aa");
  append_elsewhere("BBB");
  EXPECT_EQ(write_at(open_log(*first_, O_WRONLY), "c", 2), 1);
  EXPECT_EQ(read_log(), "aacBB");
}

TEST_P(MountAppends, TheFlagThatCancelsAppendModeNeverAppends) {
  const Descriptor file = open_log(*first_, append_flags);
  ASSERT_EQ(write_at(file, "aaa", 0), 3);
  const long result = write_at(file, "b", 1, no_append_flag);
  if (result == -EOPNOTSUPP) GTEST_SKIP() << "the kernel lacks RWF_NOAPPEND";
  EXPECT_EQ(result, 1);
  EXPECT_EQ(read_log(), "aba");
  // This offset is the kernel's size of the file.
  append_elsewhere("BBB");
  EXPECT_EQ(write_at(file, "c", 3, no_append_flag), 1);
  EXPECT_EQ(read_log(), "abacBB");
}

TEST_P(MountAppends, AppendsOfManyBuffersStayWholeBesideStats) {
  // A recall waits for the rest of an append for a quarter of a lease, which a stalled machine must not
  // exceed.
  first_.reset();
  second_.reset();
  start_cluster({.lease_ms = 10'000});
  first_.emplace(*cluster_, "first");
  second_.emplace(*cluster_, "second");
  constexpr std::size_t buffer_count = 1024;
  constexpr std::size_t min_transfer_count = 10;
  for (const int open_flags : {append_flags, O_WRONLY}) {
    write_path(first_->get_path("log"), "");
    std::atomic<char> last_letter = 0;
    std::atomic<std::size_t> transfer_count = 0;
    const auto append_records = [&](const TestMount* mount, char letter) {
      const Descriptor log = open_log(*mount, open_flags);
      const std::vector<iovec> buffers(buffer_count, iovec{&letter, 1});
      std::size_t record_count = 0;
      while (transfer_count < min_transfer_count) {
        const long result = GetParam().write({log.get(), buffers, 0, RWF_APPEND});
        EXPECT_EQ(result, buffer_count);
        if (std::cmp_not_equal(result, buffer_count)) transfer_count = min_transfer_count;
        ++record_count;
        if (last_letter.exchange(letter) != letter) ++transfer_count;
      }
      return record_count;
    };
    const std::jthread poller{[&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) std::ignore = stat_path(first_->get_path("log"));
    }};
    auto other = std::async(std::launch::async, append_records, &*second_, 'b');
    const std::size_t record_count = append_records(&*first_, 'a');
    const std::size_t other_record_count = other.get();
    const std::string text = read_log();
    ASSERT_EQ(std::ranges::count(text, 'a'), record_count * buffer_count);
    ASSERT_EQ(std::ranges::count(text, 'b'), other_record_count * buffer_count);
    for (std::size_t offset = 0; offset != std::string::npos;
         offset = text.find_first_not_of(text[offset], offset))
      ASSERT_EQ(offset % buffer_count, 0) << "flags " << open_flags;
  }
}

TEST_P(MountAppends, AFailedWriteDoesNotTruncateAnotherMountsBytes) {
  const Descriptor file = open_log(*first_, O_WRONLY);
  append_elsewhere("BBB");
  ASSERT_EQ(write_at(file, "aa", std::numeric_limits<off_t>::max() - 2), -EFBIG);
  EXPECT_EQ(read_log(), "BBB");
  ASSERT_EQ(::ftruncate(file.get(), 0), 0);
  EXPECT_EQ(read_log(), "");
}

INSTANTIATE_TEST_SUITE_P(Interfaces, MountAppends,
                         testing::Values(Interface{"Pwritev2", write_by_pwritev2},
                                         Interface{"DirectPwritev2", write_by_pwritev2, O_DIRECT},
                                         Interface{"Aio", write_by_aio},
                                         Interface{"DirectAio", write_by_aio, O_DIRECT},
                                         Interface{"IoUring", write_by_io_uring},
                                         Interface{"DirectIoUring", write_by_io_uring, O_DIRECT}),
                         [](const auto& parameter) { return parameter.param.name; });

}  // namespace
}  // namespace fieldlock
