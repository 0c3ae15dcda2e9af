#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <regex>

#include "bench/histogram.h"
#include "bench/service.h"
#include "common/json/terminal_escape.h"
#include "common/net/descriptor.h"
#include "timing/inputs.h"

namespace fieldlock::timing {
namespace {

constexpr std::size_t setup_calls_per_session = 8;
/// Starting a process costs more than most calls, so the command gets fewer samples.
constexpr std::size_t samples_per_command_sample = 8;

struct Arguments {
  Program program;
  std::string root = "/operation-times";
  std::string input_pattern = ".*";
  std::size_t entry_count = 1'000'000;
  std::size_t sample_count = 24;
  std::size_t call_count = 2048;
  std::size_t session_count = 128;
};

double convert_to_seconds(Duration duration) { return std::chrono::duration<double>{duration}.count(); }

/// Returns the median latency in milliseconds.
template <class Driver>
std::string measure_latency(Driver& driver, const Calls& calls) {
  bench::Histogram latencies;
  for (std::size_t index = 0; index < calls.count; ++index) latencies.record(driver.time_call(calls, index));
  return fmt::format("{:.3g}", 1000 * convert_to_seconds(latencies.get_quantile(0.5)));
}

/// Returns thousands of calls per second.
template <class Driver>
std::string measure_throughput(Driver& driver, const Calls& calls) {
  const double seconds = convert_to_seconds(driver.time_calls(calls));
  return fmt::format("{:.1f}", static_cast<double>(calls.count) / seconds / 1000);
}

class Runner {
 public:
  Runner(const Arguments& arguments, const Cluster& cluster)
      : arguments_(&arguments),
        client_(bench::get_or_throw(cluster.open_session(), "open_session")),
        library_(cluster, arguments.session_count),
        batch_(arguments.program, arguments.session_count) {}

  /// Creates the tree of `input`, unless an earlier run has left it.
  void set_up(const Input& input) {
    std::ignore = client_.call(Mkdir{arguments_->root});
    const std::string top = arguments_->root + '/' + input.name;
    const Result<InodeReply> created = client_.call(Mkdir{top, 0777});
    if (!created && created.error().status == Status::exists) return;
    bench::get_or_throw(created, top);
    for (const Calls& calls : input.setup) library_.time_calls(calls, setup_calls_per_session);
  }

  void print_steps(const Input& input) {
    if (input.steps.empty()) return;
    open_paths(input);
    std::vector<std::string> rows;
    for (const Step& step : input.steps) rows.push_back(fmt::format("| {} | {} |", input.name, step.name));
    const auto add_column = [&]<class Driver>(Driver& driver, std::string (*measure)(Driver&, const Calls&),
                                              std::size_t count) {
      for (std::size_t index = 0; index < rows.size(); ++index) {
        const Step& step = input.steps[index];
        const Calls calls{step.make_request, std::min({count, input.max_call_count, step.max_call_count}),
                          input.credentials, step.expected_status};
        rows[index] += fmt::format(" {} |", measure(driver, calls));
      }
    };
    add_column(library_, measure_latency<LibraryDriver>, arguments_->sample_count);
    add_column(batch_, measure_latency<BatchDriver>, arguments_->sample_count);
    add_column(arguments_->program, measure_latency<const Program>,
               arguments_->sample_count / samples_per_command_sample);
    add_column(library_, measure_throughput<LibraryDriver>, arguments_->call_count);
    add_column(batch_, measure_throughput<BatchDriver>, arguments_->call_count);
    fmt::print("{}\n", fmt::join(rows, "\n"));
  }

  void print_commands(const Input& input) const {
    for (std::vector<std::string> command : input.commands) {
      const std::string name = fmt::to_string(fmt::join(command.begin(), command.end() - 1, " "));
      command.emplace_back("--uid=0");
      print_command_row(input.name, name, arguments_->program.time_command(command));
    }
  }

  void print_start_times() const {
    const Program& program = arguments_->program;
    print_command_row("start", "--version", program.time_command({"--version"}));
    const Calls calls{[](std::size_t /*index*/) { return Stat{"/"}; }, arguments_->call_count};
    print_command_row("start", fmt::format("batch, {} sessions with one stat each", calls.count),
                      measure_duration([&] { BatchDriver{program, calls.count}.time_calls(calls); }));
  }

 private:
  static void print_command_row(std::string_view input_name, std::string_view name, Duration duration) {
    fmt::print("| {} | `{}` | | | {:.0f} | | |\n", input_name, name, 1000 * convert_to_seconds(duration));
  }

  /// Connects every session and caches the ancestors in it, so that the first step does not pay for them.
  void open_paths(const Input& input) {
    const std::string path =
        std::visit([](const auto& request) { return request.location.path; }, input.steps[0].make_request(0));
    const Calls calls{[&](std::size_t /*index*/) { return Access{path.substr(0, path.rfind('/')), 1}; },
                      arguments_->session_count, input.credentials};
    library_.time_calls(calls);
    batch_.time_calls(calls);
  }

  const Arguments* arguments_;
  Client client_;
  LibraryDriver library_;
  BatchDriver batch_;
};

void add_options(CLI::App& app, Arguments& arguments) {
  app.option_defaults()->always_capture_default();
  app.add_option("--config", arguments.program.config_path,
                 "The cluster's client.toml, with admin credentials")
      ->envname("FIELDLOCK_CONFIG")
      ->required();
  app.add_option("--root", arguments.root, "The directory for the inputs; later runs reuse them");
  app.add_option("--inputs", arguments.input_pattern, "A regular expression that selects inputs by name");
  app.add_option("--entries", arguments.entry_count, "Entries of the large directory; scales other inputs")
      ->check(CLI::Range(1000, 100'000'000));
  app.add_option("--samples", arguments.sample_count, "Calls per latency figure")->check(CLI::Range(8, 256));
  app.add_option("--calls", arguments.call_count, "Calls per throughput figure")
      ->check(CLI::Range(1, 16'384));
  app.add_option("--sessions", arguments.session_count, "Sessions per throughput figure")
      ->check(CLI::Range(64, 4096));
}

void print_table(const Arguments& arguments) {
  const std::regex input_pattern{arguments.input_pattern};
  Runner runner{arguments,
                bench::get_or_throw(Cluster::open(arguments.program.config_path, {4}), "--config")};
  fmt::print(
      "| Input | Operation | Library, ms | `batch`, ms | Command, ms | Library, 1,000/s | `batch`, 1,000/s "
      "|\n"
      "|---|---|--:|--:|--:|--:|--:|\n");
  for (const Input& input : make_inputs(arguments.root, arguments.entry_count)) {
    if (!std::regex_match(input.name, input_pattern)) continue;
    runner.set_up(input);
    runner.print_steps(input);
    runner.print_commands(input);
    std::ignore = std::fflush(stdout);
  }
  if (std::regex_match("start", input_pattern)) runner.print_start_times();
}

}  // namespace
}  // namespace fieldlock::timing

int main(int argument_count, char** argument_values) try {
  using namespace fieldlock;
  CLI::App app{"Times every operation through the library, batch and the fieldlock command.",
               "fieldlock-time"};
  timing::Arguments arguments;
  timing::add_options(app, arguments);
  app.failure_message(format_parse_error);
  CLI11_PARSE(app, argument_count, argument_values);
  arguments.program.path = std::filesystem::read_symlink("/proc/self/exe").replace_filename("fieldlock");
  raise_descriptor_limit();
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  timing::print_table(arguments);
  return 0;
} catch (const std::exception& error) {
  fieldlock::print_diagnostic("fieldlock-time", error.what());
  return 1;
}
