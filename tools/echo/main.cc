#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <numeric>
#include <sstream>
#include <stdexcept>
#include <thread>

#include "bench/workload.h"
#include "common/config/files.h"
#include "common/json/terminal_escape.h"
#include "common/net/descriptor.h"
#include "echo/echo.h"

namespace fieldlock::echo {
namespace {

struct Arguments {
  std::string listen_address;
  std::uint32_t thread_count = 8;
  double serve_seconds = 120;
  std::vector<std::string> server_addresses;
  LoadOptions load;
  double run_seconds = 5;
  std::uint32_t run_count = 3;
  std::vector<std::string> report_paths;
};

template <class Value>
Value get_or_throw(OrError<Value> result) {
  if (!result) throw std::runtime_error{result.error()};
  return std::move(*result);
}

double get_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>{duration}.count();
}

void run_server(const Arguments& arguments) {
  const Server server{get_or_throw(parse_address(arguments.listen_address)), arguments.thread_count};
  std::this_thread::sleep_for(bench::convert_seconds(arguments.serve_seconds));
}

void print_runs(Arguments& arguments) {
  for (const std::string& address : arguments.server_addresses)
    arguments.load.servers.push_back(get_or_throw(parse_address(address)));
  arguments.load.duration = bench::convert_seconds(arguments.run_seconds);
  for (std::uint32_t index = 0; index < arguments.run_count; ++index) {
    const bench::Histogram latencies = run_load(arguments.load);
    fmt::print("{}\n", nlohmann::ordered_json{{"p99_ms", get_milliseconds(latencies.get_quantile(0.99))},
                                              {"max_ns", latencies.max.count()},
                                              {"buckets", latencies.buckets}}
                           .dump());
  }
}

std::vector<bench::Histogram> read_runs(const std::string& path) try {
  std::istringstream input{get_or_throw(read_file(path))};
  std::vector<bench::Histogram> runs;
  for (nlohmann::json json; runs.empty() || !(input >> std::ws).eof();) {
    input >> json;
    bench::Histogram& run = runs.emplace_back();
    json.at("buckets").get_to(run.buckets);
    run.count = std::reduce(run.buckets.begin(), run.buckets.end());
    run.max = Duration{json.at("max_ns").get<Duration::rep>()};
  }
  return runs;
} catch (const nlohmann::json::exception& error) {
  throw std::runtime_error{
      fmt::format("{} is not the output of `fieldlock-echo load`: {}", path, error.what())};
}

void print_report(const Arguments& arguments) {
  std::vector<bench::Histogram> merged = read_runs(arguments.report_paths.front());
  for (const std::string& path : std::span{arguments.report_paths}.subspan(1)) {
    const std::vector<bench::Histogram> runs = read_runs(path);
    if (runs.size() != merged.size())
      throw std::runtime_error{fmt::format("{} has {} runs; expected {}", path, runs.size(), merged.size())};
    for (std::size_t index = 0; index < runs.size(); ++index) merged[index].merge(runs[index]);
  }
  for (const bench::Histogram& run : merged) {
    fmt::print("{} calls, p50 {:.2f} ms, p99 {:.2f} ms\n", run.get_count(),
               get_milliseconds(run.get_quantile(0.5)), get_milliseconds(run.get_quantile(0.99)));
  }
  fmt::print("network_tail_ms {:.2f}\n", get_milliseconds(compute_network_tail(merged)));
}

void add_subcommands(CLI::App& app, Arguments& arguments) {
  const CLI::Range seconds_range{1e-3, 1e6};
  app.require_subcommand(1)->option_defaults()->always_capture_default();

  CLI::App& serve = *app.add_subcommand("serve", "Return every byte to its sender");
  serve.add_option("--address", arguments.listen_address, "HOST:PORT to listen on")->required();
  serve.add_option("--threads", arguments.thread_count, "Threads")->check(CLI::Range(1, 256));
  serve.add_option("--duration", arguments.serve_seconds, "Seconds until the exit")->check(seconds_range);
  serve.callback([&arguments] { run_server(arguments); });

  CLI::App& load = *app.add_subcommand("load", "Send calls, and print one JSON line for each run");
  load.add_option("servers", arguments.server_addresses, "HOST:PORT of each server")->required();
  load.add_option("--connections", arguments.load.connection_count, "Connections of this process")
      ->check(CLI::Range(1, 100'000))
      ->required();
  load.add_option("--rate", arguments.load.calls_per_second, "Calls per second of this process")
      ->check(CLI::Range(1.0, 1e7))
      ->required();
  load.add_option("--duration", arguments.run_seconds, "Seconds of each run")->check(seconds_range);
  load.add_option("--runs", arguments.run_count, "Runs")->check(CLI::Range(1, 1000));
  load.callback([&arguments] { print_runs(arguments); });

  CLI::App& report = *app.add_subcommand("report", "Merge the outputs of load, and print the network tail");
  report.add_option("files", arguments.report_paths, "The output of each process")->required();
  report.callback([&arguments] { print_report(arguments); });
}

}  // namespace
}  // namespace fieldlock::echo

int main(int argument_count, char** argument_values) try {
  using namespace fieldlock;
  CLI::App app{"Measures the network tail: the p99 of TCP echo calls between machines.", "fieldlock-echo"};
  echo::Arguments arguments;
  echo::add_subcommands(app, arguments);
  app.failure_message(format_parse_error);
  raise_descriptor_limit();
  CLI11_PARSE(app, argument_count, argument_values);
  return 0;
} catch (const std::exception& error) {
  fieldlock::print_diagnostic("fieldlock-echo", error.what());
  return 1;
}
