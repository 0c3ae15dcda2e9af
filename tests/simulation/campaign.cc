#include "simulation/campaign.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>

#include "common/base/check.h"
#include "common/base/codec.h"

namespace fieldlock::simulation {
namespace {

/// Only ends an endless loop. The limits on a seed's events and on its checker's steps do not depend on the
/// machine or on a sanitizer.
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
constexpr rlim_t max_seed_cpu_seconds = 900;
#else
constexpr rlim_t max_seed_cpu_seconds = 60;
#endif

struct CounterRow {
  std::string name;
  std::uint64_t value = 0;
};

/// What a child reports. Its history stays in the child.
struct SeedSummary {
  std::vector<std::string> failures;
  std::uint64_t call_count = 0;
  std::uint64_t ambiguous_call_count = 0;
  std::vector<history::CheckCounts> checks;
  std::vector<CounterRow> counters;
  std::uint64_t digest = 0;
  std::int64_t duration_ms = 0;
};

struct Child {
  std::uint64_t seed = 0;
  int summary_descriptor = -1;
  int error_descriptor = -1;
};

[[noreturn]] void run_child(const Child& child, SimulationOptions options) {
  const rlimit cpu_limit{max_seed_cpu_seconds, max_seed_cpu_seconds + 1};
  const rlimit core_limit{0, 0};
  check(setrlimit(RLIMIT_CPU, &cpu_limit) == 0 && setrlimit(RLIMIT_CORE, &core_limit) == 0 &&
            dup2(child.error_descriptor, STDERR_FILENO) >= 0,
        "a child can set its limits and redirect standard error");
  options.seed = child.seed;
  const SimulationResult result = run_simulation(options);
  const history::Report& report = result.report;
  SeedSummary summary{result.failures,
                      report.call_count,
                      report.ambiguous_call_count,
                      {report.checks.begin(), report.checks.end()},
                      {},
                      result.digest,
                      result.duration_ms};
  for (const auto& [name, value] : result.counters) summary.counters.push_back({name, value});
  std::string bytes;
  append_encoded(bytes, summary);
  _exit(write(child.summary_descriptor, bytes.data(), bytes.size()) == std::ssize(bytes) ? 0 : 1);
}

std::string read_and_close(int descriptor) {
  std::string bytes(lseek(descriptor, 0, SEEK_END), '\0');
  check(pread(descriptor, bytes.data(), bytes.size(), 0) == std::ssize(bytes),
        "a child's output is readable");
  close(descriptor);
  return bytes;
}

SeedSummary collect_summary(const Child& child, int wait_status) {
  const std::string bytes = read_and_close(child.summary_descriptor);
  const std::string errors = read_and_close(child.error_descriptor);
  SeedSummary summary;
  if (wait_status == 0 && Decoder{bytes}.read(summary)) return summary;
  const std::string cause = WIFSIGNALED(wait_status) ? sigdescr_np(WTERMSIG(wait_status))
                                                     : fmt::format("exit code {}", WEXITSTATUS(wait_status));
  const std::string_view text = trim_line(errors);
  return {.failures = {fmt::format("{}: {}", cause, text.substr(0, 2000))}};
}

void add_summary(CampaignResult& result, std::uint64_t seed, const SeedSummary& summary) {
  history::Report report{summary.call_count, summary.ambiguous_call_count};
  std::ranges::copy(summary.checks, report.checks.begin());
  ++result.seed_count;
  result.report.add_counts(report);
  result.digests[seed] = summary.digest;
  result.duration_ms += summary.duration_ms;
  for (const CounterRow& row : summary.counters) result.counters[row.name] += row.value;
  if (!summary.failures.empty()) {
    result.failures[seed] = summary.failures.front();
  } else if (report.get_verdict() == history::Verdict::undecided) {
    result.undecided_seeds.push_back(seed);
  }
}

}  // namespace

CampaignResult run_campaign(const CampaignOptions& options, const FailureObserver& on_failure) {
  CampaignResult result;
  std::map<pid_t, Child> children;
  std::uint64_t next_seed = options.first_seed;
  while (next_seed <= options.last_seed || !children.empty()) {
    if (next_seed <= options.last_seed && children.size() < options.job_count) {
      const Child child{next_seed++, memfd_create("summary", 0), memfd_create("errors", 0)};
      std::fflush(stdout);
      const pid_t pid = fork();
      check(pid >= 0 && child.summary_descriptor >= 0 && child.error_descriptor >= 0,
            "a child process can start");
      if (pid == 0) run_child(child, options.simulation);
      children[pid] = child;
      continue;
    }
    int wait_status = 0;
    const auto finished = children.extract(wait(&wait_status));
    if (finished.empty()) continue;
    const SeedSummary summary = collect_summary(finished.mapped(), wait_status);
    add_summary(result, finished.mapped().seed, summary);
    if (on_failure && !summary.failures.empty()) on_failure(finished.mapped().seed, summary.failures.front());
  }
  std::ranges::sort(result.undecided_seeds);
  return result;
}

}  // namespace fieldlock::simulation
