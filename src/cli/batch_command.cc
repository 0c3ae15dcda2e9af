#include <algorithm>
#include <cstdlib>
#include <thread>

#include "cli/batch_runner.h"
#include "cli/command_line.h"

namespace fieldlock::cli {
namespace {

struct BatchArguments {
  std::uint32_t io_thread_count = std::clamp(std::thread::hardware_concurrency() / 2, 1U, 4U);
};

int run_batch(const BatchArguments& arguments, const Invocation& invocation) {
  CompletionQueue completions;
  const Cluster cluster = invocation.open_cluster({.io_thread_count = arguments.io_thread_count});
  BatchRunner{completions, cluster}.run_until_end_of_input();
  return EXIT_SUCCESS;
}

}  // namespace

void add_batch_command(CommandLine& command_line) {
  command_line.add_command<BatchArguments>(
      command_line.get_app(),
      {.name = "batch",
       .section = "Tools",
       .summary = "Run one JSON request per input line, and print one JSON reply each",
       .examples = "batch --config demo/client.toml < requests.jsonl\n"
                   R"(batch <<< '{"id": 1, "session": 7, "uid": 1000, "op": "stat", "path": "/"}')"},
      run_batch, [&](const Command& command, BatchArguments& arguments) {
        command.add_config_option(command_line.get_invocation());
        command.add_parsed("--io-threads", "N", "Network threads for all sessions (default: up to 4)",
                           [&](const std::string& text) {
                             arguments.io_thread_count = parse_integer("--io-threads", text, 1, 256);
                           });
      });
}

}  // namespace fieldlock::cli
