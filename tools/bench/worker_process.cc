#include "bench/worker_process.h"

#include <fcntl.h>
#include <grp.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <vector>

#include "bench/content_pattern.h"
#include "bench/service.h"
#include "common/base/codec.h"
#include "common/base/thread_placement.h"
#include "common/net/or_error.h"

namespace fieldlock::bench {
namespace {

constexpr std::size_t max_command_bytes = 4 * PATH_MAX;
constexpr std::uint64_t block_bytes = 128 * 1024;

int get_error_number(long return_value) { return return_value < 0 ? errno : 0; }

/// Returns the contents from `offset` on, and at most block_bytes of them.
std::string make_block(const WorkerCommand& command, std::uint64_t offset) {
  return repeat_pattern(command.pattern, offset, std::min(block_bytes, command.size - offset));
}

int write_and_close(int descriptor, const WorkerCommand& command) {
  int error_number = 0;
  for (std::uint64_t offset = 0; offset < command.size && error_number == 0;) {
    const std::string block = make_block(command, offset);
    const ssize_t byte_count = ::write(descriptor, block.data(), block.size());
    error_number = get_error_number(byte_count);
    offset += byte_count;
  }
  const int close_error_number = get_error_number(::close(descriptor));
  return error_number != 0 ? error_number : close_error_number;
}

int compare_contents(const WorkerCommand& command) {
  const Descriptor file{::open(command.path.c_str(), O_RDONLY | O_CLOEXEC)};
  if (!file.is_open()) return errno;
  for (std::uint64_t offset = 0; offset <= command.size; offset += block_bytes) {
    const std::string expected = make_block(command, offset);
    // The further byte detects a file that is too long.
    std::string actual(std::min(expected.size() + 1, block_bytes), '\0');
    const ssize_t byte_count = ::read(file.get(), actual.data(), actual.size());
    if (byte_count < 0) return errno;
    actual.resize(byte_count);
    if (actual != expected) return EBADMSG;
  }
  return 0;
}

int run_command(const WorkerCommand& command, int& open_descriptor) {
  switch (command.kind) {
    case WorkerCommand::Kind::create:
      // These are the flags of fopen's mode "w".
      open_descriptor = ::open(command.path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, command.mode);
      return get_error_number(open_descriptor);
    case WorkerCommand::Kind::write_and_close:
      return write_and_close(std::exchange(open_descriptor, -1), command);
    case WorkerCommand::Kind::rename:
      return get_error_number(std::rename(command.path.c_str(), command.new_path.c_str()));
    case WorkerCommand::Kind::unlink:
      return get_error_number(::unlink(command.path.c_str()));
    case WorkerCommand::Kind::compare_contents:
      return compare_contents(command);
  }
  return EINVAL;
}

int assume_credentials(const Credentials& credentials) {
  const std::vector<gid_t> gids{credentials.supplementary_gids.begin(), credentials.supplementary_gids.end()};
  const bool is_set = ::setgroups(gids.size(), gids.data()) == 0 && ::setgid(credentials.gid) == 0 &&
                      ::setuid(credentials.uid) == 0;
  return is_set ? 0 : errno;
}

/// The first reply is the result of the set-up. Exits when the parent closes its socket.
[[noreturn]] void serve_commands(int socket, const Credentials& credentials) {
  // Each huge page of the allocator would be multiplied by thousands of processes.
  ::prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  ::prctl(PR_SET_NAME, "bench-worker", 0, 0, 0);
  ::dup2(socket, STDIN_FILENO);
  ::close_range(STDOUT_FILENO, ~0U, 0);
  ::umask(0);
  int error_number = assume_credentials(credentials);
  int open_descriptor = -1;
  std::array<char, max_command_bytes> buffer;
  while (::send(STDIN_FILENO, &error_number, sizeof error_number, MSG_NOSIGNAL) > 0) {
    const ssize_t byte_count = ::recv(STDIN_FILENO, buffer.data(), buffer.size(), 0);
    if (byte_count <= 0) break;
    const auto command = decode<WorkerCommand>({buffer.data(), static_cast<std::size_t>(byte_count)});
    error_number = command ? run_command(*command, open_descriptor) : ENAMETOOLONG;
  }
  ::_exit(0);
}

}  // namespace

WorkerProcess::WorkerProcess(const Credentials& credentials, bool is_beside_servers) {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0)
    throw RunError{fmt::format("cannot create the socket of a worker process: {}", describe_errno())};
  socket_ = Descriptor{sockets[0]};
  const Descriptor child_socket{sockets[1]};
  process_id_ = ::fork();
  if (process_id_ < 0) throw RunError{fmt::format("cannot start a worker process: {}", describe_errno())};
  if (process_id_ == 0) {
    if (is_beside_servers) avoid_server_cores();
    serve_commands(child_socket.get(), credentials);
  }
  if (const int error_number = receive_error_number(); error_number != 0) {
    throw RunError{fmt::format("a worker process cannot assume uid {} and gid {}, which needs root: {}",
                               credentials.uid, credentials.gid, describe_errno(error_number))};
  }
}

WorkerProcess::~WorkerProcess() {
  socket_ = {};
  ::waitpid(process_id_, nullptr, 0);
}

// If the process has exited, receive_error_number reports it.
void WorkerProcess::send_command(const WorkerCommand& command) const {
  const std::string bytes = encode(command);
  ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

int WorkerProcess::receive_error_number() const {
  int error_number = 0;
  return ::recv(socket_.get(), &error_number, sizeof error_number, 0) > 0 ? error_number : ESRCH;
}

}  // namespace fieldlock::bench
