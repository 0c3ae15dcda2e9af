#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/process/args.hpp>
#include <boost/process/child.hpp>
#include <boost/process/env.hpp>
#include <boost/process/io.hpp>
#include <boost/process/pipe.hpp>
#include <stdexcept>
#include <thread>

#include "common/json/call_json.h"
#include "timing/drivers.h"

namespace fieldlock::timing {

namespace process = boost::process;

struct BatchDriver::Process {
  explicit Process(const Program& program)
      : child(program.path, "batch", "--config", program.config_path, (process::std_in < requests),
              (process::std_out > replies)) {}

  void write_requests(const std::string& lines) { requests << lines << std::flush; }

  /// Reads every reply before it throws, so that the writer of the requests ends.
  void read_replies(const Calls& calls, std::size_t reply_count) {
    const std::string prefix = fmt::format(R"({{"status":"{}")", get_status_name(calls.expected_status));
    std::string unexpected_line;
    for (std::string line; reply_count > 0; --reply_count) {
      if (!std::getline(replies, line)) throw std::runtime_error{"batch exited before its last reply"};
      if (!line.starts_with(prefix)) unexpected_line = line;
    }
    if (!unexpected_line.empty())
      throw std::runtime_error{fmt::format("batch replied {:.200}, expected {}", unexpected_line, prefix)};
  }

  process::opstream requests;
  process::ipstream replies;
  process::child child;
};

BatchDriver::BatchDriver(const Program& program, std::size_t session_count)
    : process_(std::make_unique<Process>(program)), session_count_(session_count) {}

BatchDriver::~BatchDriver() {
  process_->requests.pipe().close();
  std::error_code ignored_error;
  process_->child.wait(ignored_error);
}

std::string BatchDriver::format_request(const Calls& calls, std::size_t index, std::size_t session) const {
  std::string line;
  append_batch_request(line, {.session = session % session_count_,
                              .options = {calls.credentials},
                              .request = calls.make_request(index)});
  return line;
}

Duration BatchDriver::time_call(const Calls& calls, std::size_t index) {
  const std::string line = format_request(calls, index, 0);
  return measure_duration([&] {
    process_->write_requests(line);
    process_->read_replies(calls, 1);
  });
}

Duration BatchDriver::time_calls(const Calls& calls) {
  std::string lines;
  for (std::size_t index = 0; index < calls.count; ++index) lines += format_request(calls, index, index);
  return measure_duration([&] {
    const std::jthread writer{[&] { process_->write_requests(lines); }};
    process_->read_replies(calls, calls.count);
  });
}

Duration Program::time_command(const std::vector<std::string>& arguments, int expected_exit_code) const {
  return measure_duration([&] {
    process::child child{path, process::args(arguments), process::env["FIELDLOCK_CONFIG"] = config_path,
                         (process::std_out & process::std_err) > process::null};
    child.wait();
    if (child.exit_code() == expected_exit_code) return;
    throw std::runtime_error{fmt::format("fieldlock {:.200} exited with {}, expected {}",
                                         fmt::to_string(fmt::join(arguments, " ")), child.exit_code(),
                                         expected_exit_code)};
  });
}

Duration Program::time_call(const Calls& calls, std::size_t index) const {
  const Credentials& credentials = calls.credentials;
  std::vector<std::string> arguments = make_command_arguments(calls.make_request(index));
  arguments.push_back(fmt::format("--uid={}", credentials.uid));
  arguments.push_back(fmt::format("--gid={}", credentials.gid));
  if (!credentials.supplementary_gids.empty())
    arguments.push_back(
        fmt::format("--supplementary-gids={}", fmt::join(credentials.supplementary_gids, ",")));
  return time_command(arguments, calls.expected_status == Status::ok ? 0 : 1);
}

}  // namespace fieldlock::timing
