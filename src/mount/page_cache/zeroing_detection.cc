#include "mount/page_cache/zeroing_detection.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "common/net/descriptor.h"

namespace fieldlock::page_cache {
namespace {

constexpr int timeout_ms = 5000;
constexpr std::uint64_t file_node_id = 2;
constexpr std::uint32_t max_write_bytes = 4096;

/// A file system whose one file has one byte. Its users are child processes, so that no kill of this process
/// leaves a thread that waits for it.
class ScratchMount {
 public:
  ScratchMount() = default;
  ScratchMount(const ScratchMount&) = delete;
  ScratchMount& operator=(const ScratchMount&) = delete;
  ~ScratchMount() {
    device_ = {};  // It fails the children's requests.
    for (const pid_t child_id : child_ids_) ::waitpid(child_id, nullptr, 0);
  }

  /// One child extends the file. While its request has no reply, another writes the page back.
  std::optional<bool> run_test() {
    std::array<int, 2> pipe_ends{};
    if (!mount_privately() || ::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return std::nullopt;
    const Descriptor result_input{pipe_ends[0]};
    const Descriptor result_output{pipe_ends[1]};
    start_child([](int file, volatile char* /*bytes*/) { std::ignore = ::pwrite(file, "w", 1, 1); });
    std::array descriptors{pollfd{.fd = result_input.get(), .events = POLLIN},
                           pollfd{.fd = device_.get(), .events = POLLIN}};
    while (::poll(descriptors.data(), descriptors.size(), timeout_ms) > 0) {
      if (char byte = 0; descriptors[0].revents != 0 && ::read(result_input.get(), &byte, 1) == 1)
        return byte == '\0';
      const std::optional<bool> is_extension = serve_request();
      if (!is_extension) break;
      if (!*is_extension) continue;
      start_child([&](int file, volatile char* bytes) {
        bytes[0] = 's';
        ::sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
        const char byte = bytes[1];
        std::ignore = ::write(result_output.get(), &byte, 1);
      });
    }
    return std::nullopt;
  }

 private:
  bool mount_privately() {
    device_ = Descriptor{::open("/dev/fuse", O_RDWR | O_CLOEXEC)};
    const Descriptor context{::fsopen("fuse", FSOPEN_CLOEXEC)};
    if (!device_.is_open() || !context.is_open()) return false;
    for (const auto& [key, value] : {std::pair{"fd", std::to_string(device_.get())},
                                     {"rootmode", "40000"},
                                     {"user_id", std::to_string(::getuid())},
                                     {"group_id", std::to_string(::getgid())}}) {
      if (::fsconfig(context.get(), FSCONFIG_SET_STRING, key, value.c_str(), 0) != 0) return false;
    }
    if (::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) return false;
    root_ = Descriptor{::fsmount(context.get(), FSMOUNT_CLOEXEC, 0)};
    return root_.is_open();
  }

  /// `function` gets the file and its valid page. It may only make system calls.
  template <class Function>
  void start_child(Function function) {
    const pid_t child_id = ::fork();
    if (child_id > 0) child_ids_.push_back(child_id);
    if (child_id != 0) return;
    ::close(device_.get());
    const int file = ::openat(root_.get(), "file", O_RDWR);
    char byte = 0;
    void* page = ::mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (page != MAP_FAILED && ::pread(file, &byte, 1, 0) == 1) function(file, static_cast<char*>(page));
    ::_exit(0);
  }

  /// Returns whether the request is the write, which gets no reply.
  std::optional<bool> serve_request() {
    if (std::cmp_less(::read(device_.get(), buffer_.data(), buffer_.size()), sizeof(fuse_in_header)))
      return std::nullopt;
    fuse_in_header header{};
    std::memcpy(&header, buffer_.data(), sizeof header);
    const auto send_reply = [&](auto body, int error_number = 0) {
      const std::size_t body_bytes = error_number == 0 ? sizeof body : 0;
      fuse_out_header reply{static_cast<std::uint32_t>(sizeof(fuse_out_header) + body_bytes), -error_number,
                            header.unique};
      const std::array parts{iovec{&reply, sizeof reply}, iovec{&body, body_bytes}};
      std::ignore = ::writev(device_.get(), parts.data(), parts.size());
    };
    const fuse_attr attributes{.ino = file_node_id, .size = 1, .mode = S_IFREG | 0600, .nlink = 1};
    constexpr std::uint64_t valid_seconds = 3600;
    if (header.opcode == FUSE_INIT) {
      send_reply(fuse_init_out{
          .major = FUSE_KERNEL_VERSION, .minor = FUSE_KERNEL_MINOR_VERSION, .max_write = max_write_bytes});
    } else if (header.opcode == FUSE_LOOKUP) {
      send_reply(fuse_entry_out{.nodeid = file_node_id,
                                .entry_valid = valid_seconds,
                                .attr_valid = valid_seconds,
                                .attr = attributes});
    } else if (header.opcode == FUSE_GETATTR && header.nodeid == file_node_id) {
      send_reply(fuse_attr_out{.attr_valid = valid_seconds, .attr = attributes});
    } else if (header.opcode == FUSE_OPEN) {
      send_reply(fuse_open_out{.open_flags = FOPEN_KEEP_CACHE});
    } else if (header.opcode == FUSE_READ) {
      send_reply('r');
    } else if (header.opcode == FUSE_WRITE) {
      fuse_write_in write{};
      std::memcpy(&write, &buffer_[sizeof header], sizeof write);
      if ((write.write_flags & FUSE_WRITE_CACHE) == 0) return true;
      send_reply(fuse_write_out{.size = write.size});
    } else {
      send_reply(0, ENOSYS);
    }
    return false;
  }

  Descriptor root_;
  Descriptor device_;
  std::vector<pid_t> child_ids_;
  std::vector<char> buffer_ = std::vector<char>(std::size_t{1} << 17U);
};

}  // namespace

std::optional<bool> detect_zeroing_writeback() { return ScratchMount{}.run_test(); }

}  // namespace fieldlock::page_cache
