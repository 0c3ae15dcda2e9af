#pragma once

// A workload file in memory. docs/reference/benchmarks.md describes each key.

#include <algorithm>
#include <array>
#include <cstdint>
#include <expected>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bench/metric.h"
#include "bench/name_template.h"
#include "common/base/clock.h"
#include "fieldlock/types.h"

namespace fieldlock::bench {

inline Duration convert_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>{seconds});
}

/// What a step acts on.
enum class Target : std::uint8_t {
  current,
  new_file,
  temporary,
  existing,
  oldest,
  directory,
  ancestor,
  pool,
  replaced
};
inline constexpr std::array<std::string_view, 9> target_names{
    "current", "new", "temporary", "existing", "oldest", "directory", "ancestor", "pool", "replaced"};

struct PoolSpec {
  FileType type = FileType::file;
  std::uint64_t name_count = 0;
  bool is_private = false;  ///< Each worker has two names of its own.
  double occupied_share = 0;
  std::size_t origin = 0;  ///< Index of the directory in which the initial files are created.
};

/// The bounds of the size that a job gives to its new file.
inline constexpr std::uint64_t min_first_size_bytes = 4096;
inline constexpr std::uint64_t default_max_first_size_bytes = 100'004'102;

/// Sizes are log-uniform above the previous range's `max_bytes`, or above 0.
struct SizeRange {
  std::uint64_t max_bytes = 0;
  double weight = 1;
};

struct DirectorySpec {
  std::string name;
  std::uint32_t depth = 3;
  std::uint32_t copy_count = 1;
  bool is_tree = false;        ///< The copies are the leaves of a balanced tree instead of siblings.
  bool is_private = false;     ///< A worker always uses the same copy.
  bool is_sequential = false;  ///< A worker uses the next copy in each job.
  double copy_zipf_exponent = 0;
  std::uint32_t fragment_count = 0;
  std::uint32_t server_count = 0;
  std::vector<std::uint32_t> server_ids;
  std::uint64_t preload_count = 0;  ///< For each copy.
  std::uint64_t retained_count = 0;
  std::uint64_t max_first_size_bytes = default_max_first_size_bytes;
  std::vector<SizeRange> size_ranges;  ///< If not empty, they replace `max_first_size_bytes`.
  bool has_contents = false;           ///< A publish stores bytes, and not only a size.
  std::string name_template;
  std::string replaced_name;  ///< Empty: none.
  std::optional<PoolSpec> pool;
};

struct StepSpec {
  Metric operation = Metric::stat;  ///< Below operation_count.
  Target target = Target::current;
  std::size_t directory = 0;                 ///< Index into Workload::directories.
  std::optional<std::size_t> new_directory;  ///< Destination of a link, or of a rename into a pool.
  Groups groups = Groups::all;
  double zipf_exponent = 0;
  double absent_share = 0;
  double published_share = 0;
  std::uint64_t busiest_count = 0;  ///< 0: all preloaded files.
  std::uint32_t page_size = 1000;
  double opposing_share = 0;
  bool no_replace = false;
  bool is_replacement = false;  ///< A rename over DirectorySpec::replaced_name.
};

struct JobSpec {
  double weight = 1;
  std::vector<StepSpec> steps;
};

/// Arrivals happen only in the first `active` of each `period`, at the same mean rate.
struct BurstSpec {
  Duration period{};
  Duration active{};
};

/// The first `session_share` of a process's sessions get `job_share` of its arrivals.
struct SessionSkew {
  double session_share = 0;
  double job_share = 0;
};

/// After an idle period, the run starts at a multiple of its rate.
struct InitialBurst {
  Duration idle_duration{};
  Duration duration{};
  double rate_factor = 1;
  Duration max_recovery_time{};  ///< The limits on p99 apply only from this long after the burst.
};

/// A slower network does not extend the latency limits further.
inline constexpr Duration max_network_tail = std::chrono::milliseconds{25};

struct LatencyLimit {
  Metric metric = Metric::job;
  bool is_on_max = false;  ///< Otherwise on the 99th percentile.
  Duration limit{};

  [[nodiscard]] Duration add_network_tail(Duration network_tail) const {
    return limit + (std::min(network_tail, max_network_tail) * (metric == Metric::job ? 8 : 3));
  }
};

struct ActorSpec {
  std::string name;
  std::string label;  ///< If not empty, the key under which all its operations are reported.
  std::uint32_t session_count = 1;
  std::uint32_t workers_per_session = 1;
  std::size_t first_worker_index = 0;          ///< The count of the workers that run in earlier processes.
  std::optional<std::uint32_t> process_index;  ///< Modulo the process count. Runs the whole group.
  std::uint64_t cached_grant_count = 0;
  double rate = 0;         ///< Jobs per second.
  double rate_factor = 0;  ///< Jobs per second as a multiple of Workload::rate. Both 0: closed loop.
  bool has_even_arrivals = false;
  std::optional<BurstSpec> burst;
  std::optional<SessionSkew> skew;
  bool has_dedicated_threads = false;
  bool uses_system_calls = false;  ///< A session is a mount, and a worker a process.
  Credentials credentials;
  std::vector<LatencyLimit> limits;
  std::vector<JobSpec> jobs;

  [[nodiscard]] bool is_open_loop() const { return rate > 0 || rate_factor > 0; }
  [[nodiscard]] double get_rate(double base_rate) const { return rate + (rate_factor * base_rate); }
  [[nodiscard]] std::size_t get_worker_count() const {
    return std::size_t{session_count} * workers_per_session;
  }
  /// Returns whether any step satisfies `predicate`.
  template <class Predicate>
  [[nodiscard]] bool has_step(Predicate predicate) const {
    return std::ranges::any_of(jobs,
                               [&](const JobSpec& job) { return std::ranges::any_of(job.steps, predicate); });
  }
};

/// Values of command-line flags. They replace those of the file.
struct Overrides {
  std::optional<double> rate;
  std::optional<double> duration_seconds;
  std::optional<double> warmup_seconds;
  std::optional<std::uint64_t> preload_count;        ///< Of the first directory.
  std::optional<std::uint32_t> session_count;        ///< Of the first actor group.
  std::optional<std::uint32_t> workers_per_session;  ///< Likewise.
  std::optional<std::uint64_t> seed;
  std::optional<TemporaryNames> temporary_names;
};

struct Workload {
  double rate = 0;
  Duration duration{};
  Duration warmup{};
  std::chrono::milliseconds timeout{};
  std::uint64_t seed = 0;
  TemporaryNames temporary_names = TemporaryNames::mixed;
  std::optional<InitialBurst> initial_burst;
  Duration network_tail{};  ///< No key of the file: a run sets it.
  std::vector<DirectorySpec> directories;
  std::vector<ActorSpec> actors;  ///< The first group's jobs are the headline figure.

  /// Returns whether any step satisfies `predicate`.
  template <class Predicate>
  [[nodiscard]] bool has_step(Predicate predicate) const {
    return std::ranges::any_of(actors, [&](const ActorSpec& actor) { return actor.has_step(predicate); });
  }
};

/// The owner of preloaded files, and the default of actors.
inline constexpr std::uint32_t default_uid = 1000;
inline constexpr std::uint32_t default_gid = 100;

/// Returns why the steps of `job` cannot run in their order, or nothing.
[[nodiscard]] std::optional<std::string> find_job_error(const Workload& workload, const ActorSpec& actor,
                                                        const JobSpec& job);

/// Parses and validates the TOML `text`. An error names the key and the line.
[[nodiscard]] std::expected<Workload, std::string> parse_workload(std::string_view text,
                                                                  const Overrides& overrides = {});

}  // namespace fieldlock::bench
