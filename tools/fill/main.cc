#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <random>

#include "bench/service.h"
#include "common/json/terminal_escape.h"
#include "fill/creation.h"
#include "fill/verification.h"

namespace fieldlock::fill {
namespace {

constexpr Duration totals_timeout = 20s;

struct Arguments {
  std::string config_path;
  ClusterOptions cluster;
  FileSet files;
  CreationOptions creation;
  SampleOptions samples{.seed = std::random_device{}()};
  std::uint32_t sample_seconds = 5;
};

void print_latencies(std::string_view name, const bench::Histogram& latencies) {
  const auto convert = [](Duration duration) {
    return std::chrono::duration<double, std::milli>{duration}.count();
  };
  fmt::print("{}: {} calls, p50 {:.2f} ms, p99 {:.2f} ms, max {:.2f} ms\n", name, latencies.get_count(),
             convert(latencies.get_quantile(0.5)), convert(latencies.get_quantile(0.99)),
             convert(latencies.get_max()));
}

void run_creation(const Cluster& cluster, Arguments& arguments) {
  const bench::Process process = arguments.creation.process;
  if (process.index >= process.count) {
    throw std::runtime_error{
        fmt::format("--process-index {} must be below --process-count {}", process.index, process.count)};
  }
  arguments.creation.report_progress = [start_time = BootClock::now()](std::uint64_t file_count) {
    const double seconds = std::chrono::duration<double>{BootClock::now() - start_time}.count();
    fmt::print(stderr, "{} files in {:.1f} s, {:.0f} files/s\n", file_count, seconds,
               static_cast<double>(file_count) / seconds);
  };
  const bench::Histogram latencies = create_files(cluster, arguments.files, arguments.creation);
  arguments.creation.report_progress(latencies.get_count());
  print_latencies("create", latencies);
}

void run_verification(const Cluster& cluster, Arguments& arguments) {
  verify_totals(cluster, arguments.files, totals_timeout);
  fmt::print("totals: {} files\n", arguments.files.directory_count * arguments.files.files_per_directory);
  arguments.samples.duration = std::chrono::seconds{arguments.sample_seconds};
  const SampleLatencies latencies = verify_samples(cluster, arguments.files, arguments.samples);
  print_latencies("stat directory", latencies.stat_directory);
  print_latencies("stat file", latencies.stat_file);
  print_latencies("create", latencies.create);
  print_latencies("unlink", latencies.unlink);
}

template <class Number>
CLI::Option* add_number(CLI::App& app, const std::string& name, Number& number, int min_value, int max_value,
                        const std::string& description) {
  return app.add_option(name, number, description)
      ->check(CLI::Range(min_value, max_value))
      ->capture_default_str();
}

void add_options(CLI::App& app, Arguments& arguments) {
  constexpr int max_count = 1'000'000'000;
  app.add_option("--config", arguments.config_path, "The cluster's client.toml")
      ->envname("FIELDLOCK_CONFIG")
      ->required();
  app.add_option("--root", arguments.files.root, "The directory that holds the tree")->capture_default_str();
  add_number(app, "--directories", arguments.files.directory_count, 1, max_count, "Directories of files")
      ->required();
  add_number(app, "--files-per-directory", arguments.files.files_per_directory, 1, max_count,
             "Files in each");
  add_number(app, "--io-threads", arguments.cluster.io_thread_count, 1, 256,
             "I/O threads of the client library");
  app.require_subcommand(1)->fallthrough();

  CLI::App& create = *app.add_subcommand("create", "Create the tree, or extend it");
  CreationOptions& creation = arguments.creation;
  add_number(create, "--existing-directories", creation.first_directory_index, 0, max_count,
             "The value of --directories in the previous run");
  add_number(create, "--process-count", creation.process.count, 1, 10'000, "Processes that share the work");
  add_number(create, "--process-index", creation.process.index, 0, 9'999, "This process, from 0");
  add_number(create, "--writers", creation.writer_count, 1, 4096, "Directories that are filled at once");
  add_number(create, "--calls-per-writer", creation.calls_per_writer, 1, 4096, "Creates in flight in each");

  CLI::App& verify = *app.add_subcommand("verify", "Check the totals and random files, and print latencies");
  add_number(verify, "--duration", arguments.sample_seconds, 0, 1'000'000, "Seconds of sampling");
  add_number(verify, "--sessions", arguments.samples.session_count, 1, 1000,
             "Sessions, each with one call in flight");
}

}  // namespace
}  // namespace fieldlock::fill

int main(int argument_count, char** argument_values) try {
  using namespace fieldlock;
  CLI::App app{"Fills a Fieldlock cluster with any number of files in constant memory, and verifies them.",
               "fieldlock-fill"};
  fill::Arguments arguments;
  fill::add_options(app, arguments);
  app.failure_message(format_parse_error);
  CLI11_PARSE(app, argument_count, argument_values);
  const Cluster cluster =
      bench::get_or_throw(Cluster::open(arguments.config_path, arguments.cluster), "--config");
  (app.got_subcommand("create") ? fill::run_creation : fill::run_verification)(cluster, arguments);
  return 0;
} catch (const std::exception& error) {
  fieldlock::print_diagnostic("fieldlock-fill", error.what());
  return 1;
}
