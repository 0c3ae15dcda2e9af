#include "mount/fuse/device.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <tuple>

#include "common/net/descriptor.h"
#include "mount/fuse/mount_root.h"

namespace fieldlock::mount {
namespace {

/// libfuse negotiates writes of 256 pages. One more holds the headers.
std::size_t get_max_request_bytes() { return std::size_t{257} * ::getpagesize(); }

std::unexpected<std::string> make_init_failure(int error_number) {
  return make_failure("cannot initialize the FUSE connection: {}", describe_errno(error_number));
}

struct InitReply {
  fuse_out_header header;
  fuse_init_out arguments;
};

}  // namespace

// NOLINTNEXTLINE(*-avoid-c-arrays)
RequestBuffer::RequestBuffer() : bytes_(std::make_unique_for_overwrite<char[]>(get_max_request_bytes())) {}

int RequestBuffer::read_request(int device, const DeviceReader& read_device) {
  const ssize_t byte_count = read_device(device, bytes_.get(), get_max_request_bytes());
  if (byte_count >= 0) {
    byte_count_ = byte_count;
    return byte_count_ >= sizeof(fuse_in_header) ? 0 : EIO;
  }
  if (errno == EINTR || errno == ENOENT) return EAGAIN;  // After ENOENT, the request was interrupted.
  // The connection has ended after the kernel took the request from its queue.
  return errno == ECONNABORTED ? ENODEV : errno;
}

fuse_in_header RequestBuffer::get_header() const {
  fuse_in_header header{};
  std::memcpy(&header, bytes_.get(), sizeof header);
  return header;
}

std::span<const char> RequestBuffer::get_arguments() const {
  return std::span{bytes_.get(), byte_count_}.subspan(sizeof(fuse_in_header));
}

void RequestBuffer::run_handler(fuse_session* session) {
  translate_root_node({bytes_.get(), byte_count_});
  const fuse_buf buffer{.size = byte_count_, .mem = bytes_.get()};
  fuse_session_process_buf(session, &buffer);
}

bool is_writeback(std::span<const char> arguments) {
  fuse_write_in write{};
  std::memcpy(&write, arguments.data(), sizeof write);
  return (write.write_flags & FUSE_WRITE_CACHE) != 0;
}

void refuse_request(int device, const fuse_in_header& request, int error_number) {
  if (request.opcode == FUSE_FORGET || request.opcode == FUSE_BATCH_FORGET ||
      request.opcode == FUSE_INTERRUPT || request.opcode == FUSE_NOTIFY_REPLY)
    return;
  const fuse_out_header reply{
      .len = sizeof(fuse_out_header), .error = -error_number, .unique = request.unique};
  std::ignore = ::write(device, &reply, sizeof reply);
}

OrError<std::string> read_init_request(int device) {
  RequestBuffer request;
  int error_number = EAGAIN;
  while (error_number == EAGAIN) error_number = request.read_request(device);
  if (error_number != 0) return make_init_failure(error_number);
  return std::string{request.get_bytes()};
}

// libfuse writes its reply to the session's descriptor, which refers to a pipe meanwhile.
OrError<std::string> make_init_reply(fuse_session* session, std::string request,
                                     absl::FunctionRef<std::uint64_t()> get_added_flags) {
  const int session_descriptor = fuse_session_fd(session);
  // ThreadSanitizer orders a reply before the requests that follow it, unless fcntl has copied the
  // descriptor.
  const Descriptor device{::dup(session_descriptor)};
  std::array<int, 2> ends{};
  if (!device.is_open() || ::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return make_init_failure(errno);
  const Descriptor read_end{ends[0]};
  const Descriptor write_end{ends[1]};
  if (::dup3(write_end.get(), session_descriptor, O_CLOEXEC) < 0) return make_init_failure(errno);
  const fuse_buf buffer{.size = request.size(), .mem = request.data()};
  fuse_session_process_buf(session, &buffer);
  if (::dup3(device.get(), session_descriptor, O_CLOEXEC) < 0) return make_init_failure(errno);

  InitReply reply{};
  const ssize_t byte_count = ::read(read_end.get(), &reply, sizeof reply);
  if (byte_count < 0) return make_init_failure(errno);
  if (reply.header.error != 0) return make_init_failure(-reply.header.error);
  const std::uint64_t flags = get_added_flags();
  reply.arguments.flags |= static_cast<std::uint32_t>(flags);
  reply.arguments.flags2 |= static_cast<std::uint32_t>(flags >> 32U);
  return std::string{reinterpret_cast<const char*>(&reply), static_cast<std::size_t>(byte_count)};
}

}  // namespace fieldlock::mount
