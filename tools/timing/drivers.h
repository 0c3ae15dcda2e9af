#pragma once

// The three ways to make a call: the library, `fieldlock batch` and one process per call. Every function
// throws if a reply does not have the expected status.

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/base/clock.h"
#include "fieldlock/client.h"

namespace fieldlock::timing {

/// Returns the request with the given index.
using RequestFactory = std::function<AnyRequest(std::size_t)>;

struct Calls {
  RequestFactory make_request;
  std::size_t count = 0;
  Credentials credentials;
  Status expected_status = Status::ok;
};

class LibraryDriver {
 public:
  LibraryDriver(const Cluster& cluster, std::size_t session_count);

  /// Makes one call in the first session, and returns its latency.
  Duration time_call(const Calls& calls, std::size_t index);
  /// Makes all calls, with `calls_per_session` in flight in each session. Returns the elapsed time.
  Duration time_calls(const Calls& calls, std::size_t calls_per_session = 1);

 private:
  std::vector<Client> clients_;
};

/// The `fieldlock` executable, and the cluster that it connects to.
struct Program {
  std::string path;
  std::string config_path;

  /// Runs a subcommand, discards its output, and returns the elapsed time.
  [[nodiscard]] Duration time_command(const std::vector<std::string>& arguments,
                                      int expected_exit_code = 0) const;
  [[nodiscard]] Duration time_call(const Calls& calls, std::size_t index) const;
};

/// Its methods are those of LibraryDriver.
class BatchDriver {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  BatchDriver(const Program& program, std::size_t session_count);
  ~BatchDriver();

  Duration time_call(const Calls& calls, std::size_t index);
  Duration time_calls(const Calls& calls);

 private:
  struct Process;

  [[nodiscard]] std::string format_request(const Calls& calls, std::size_t index, std::size_t session) const;

  std::unique_ptr<Process> process_;
  std::size_t session_count_;
};

/// Returns the subcommand and the arguments that make `request`, whose locations must be absolute paths.
[[nodiscard]] std::vector<std::string> make_command_arguments(const AnyRequest& request);

[[nodiscard]] Duration measure_duration(const std::function<void()>& function);

}  // namespace fieldlock::timing
