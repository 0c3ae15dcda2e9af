// Runs one scenario on two empty directories, which may be the same.

#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>

#include "cluster/page_cache/scenario.h"

int main(int argument_count, char** argument_values) {
  using namespace fieldlock::page_scenarios;  // NOLINT(google-build-using-namespace)
  const std::vector<std::string> arguments{argument_values + 1, argument_values + argument_count};
  for (const Scenario& scenario : list_scenarios()) {
    if (arguments.empty()) fmt::print("{}\n", scenario.name);
    if (arguments.size() != 5 || scenario.name != arguments[0]) continue;
    get_settings() = {.mount_points = {arguments[1], arguments[2]},
                      .duration = std::chrono::milliseconds{std::stoi(arguments[3])},
                      .first_mount_process_id = std::stoi(arguments[4])};
    // Some workers must die of this signal, which a sanitizer would catch.
    std::signal(SIGBUS, SIG_DFL);
    const rlimit no_core_dumps{0, 0};
    ::setrlimit(RLIMIT_CORE, &no_core_dumps);
    scenario.run();
    std::fflush(stdout);
    ::_exit(0);
  }
  if (arguments.empty()) return 0;
  fmt::print(stderr, "usage: page-scenario [NAME DIRECTORY DIRECTORY DURATION_MS FIRST_MOUNT_PID]\n");
  return 2;
}
