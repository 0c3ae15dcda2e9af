#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>

#include "common/net/descriptor.h"
#include "fieldlock/types.h"

namespace fieldlock::bench {

/// The system calls of one step. A file's contents are `pattern`, repeated up to `size` bytes.
struct WorkerCommand {
  enum class Kind : std::uint8_t {
    create,           ///< The file stays open.
    write_and_close,  ///< Of the open file.
    rename,
    unlink,
    compare_contents,  ///< Gives EBADMSG if they differ.
  };

  Kind kind = Kind::create;
  std::string path;
  std::string new_path;
  std::string pattern;
  std::uint64_t size = 0;
  std::uint32_t mode = 0;
};

/// A child process that runs one command at a time. Methods throw a RunError.
class WorkerProcess {
 public:
  /// Forks, so the calling process must have only one thread. `is_beside_servers` selects avoid_server_cores.
  WorkerProcess(const Credentials& credentials, bool is_beside_servers);
  WorkerProcess(const WorkerProcess&) = delete;
  WorkerProcess& operator=(const WorkerProcess&) = delete;
  ~WorkerProcess();

  /// It becomes readable when the command has ended.
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  void send_command(const WorkerCommand& command) const;
  /// Returns 0, the errno of the first system call that failed, or ESRCH if the process has exited.
  [[nodiscard]] int receive_error_number() const;

 private:
  Descriptor socket_;
  pid_t process_id_ = 0;
};

}  // namespace fieldlock::bench
