#include <bit>
#include <random>

#include "bench/field_values.h"
#include "bench/name_template.h"
#include "bench/table_reader.h"
#include "bench/tracked_directory.h"
#include "bench/workload.h"
#include "common/json/enum_names.h"
#include "fieldlock/limits.h"

namespace fieldlock::bench {
namespace {

constexpr std::uint64_t max_file_count = 1'000'000'000;
constexpr double max_rate = 1e8;
constexpr double max_seconds = 1e6;
constexpr std::uint32_t max_worker_count = 1'000'000;

std::size_t read_directory_index(TableReader& table, std::string_view key, const Workload& workload,
                                 std::optional<std::size_t> fallback) {
  std::vector<std::string_view> names;
  for (const DirectorySpec& directory : workload.directories) names.push_back(directory.name);
  return table.read_choice(key, names, fallback);
}

std::string read_unique_name(TableReader& table, const auto& earlier_specs) {
  std::string name = table.read_text("name", std::nullopt);
  const auto is_allowed = [](unsigned char byte) {
    return std::isalnum(byte) != 0 || byte == '_' || byte == '-';
  };
  if (name.empty() || name.size() > 64 || !std::ranges::all_of(name, is_allowed)) {
    table.fail("name", "must have 1 to 64 letters, digits, '_' or '-'");
  }
  if (std::ranges::any_of(earlier_specs, [&](const auto& spec) { return spec.name == name; })) {
    table.fail("name", fmt::format("repeats {:?}", name));
  }
  return name;
}

PoolSpec read_pool(TableReader& table, const Workload& workload) {
  PoolSpec pool;
  pool.type = static_cast<FileType>(
      table.read_choice("type", std::array<std::string_view, 2>{"file", "directory"}, 0));
  pool.is_private = table.read_flag("private");
  if (!pool.is_private) {
    pool.name_count = table.read_number<std::uint64_t>("names", 100, 2, max_worker_count);
    pool.occupied_share = table.read_number("occupied_share", 0.5, 0.0, 1.0);
  }
  if (pool.type == FileType::file) {
    pool.origin = read_directory_index(table, "origin", workload, std::nullopt);
    if (!table.has_error() && workload.directories[pool.origin].pool)
      table.fail("origin", "must not have a pool");
  }
  return pool;
}

std::string read_name_template(TableReader& table) {
  std::string pattern = table.read_text("name_template", default_name_template);
  const std::size_t offset = pattern.find(NameTemplate::index_placeholder);
  if (offset == std::string::npos || offset != pattern.rfind(NameTemplate::index_placeholder) ||
      pattern.contains('/') || pattern.contains('\0') || pattern.size() > 200) {
    table.fail("name_template", "must contain {index} once, no '/' or NUL, and at most 200 bytes");
  }
  return pattern;
}

void read_sizes(TableReader& table, DirectorySpec& directory) {
  if (!table.has_key("sizes")) {
    directory.max_first_size_bytes = table.read_number<std::uint64_t>(
        "max_size_bytes", default_max_first_size_bytes, min_first_size_bytes, default_max_first_size_bytes);
    return;
  }
  std::vector<SizeRange>& ranges = directory.size_ranges;
  table.read_tables("sizes", [&](TableReader& range) {
    const std::uint64_t min_bytes = ranges.empty() ? 1 : ranges.back().max_bytes + 1;
    if (!range.has_key("max_bytes")) range.fail("max_bytes", "is required");
    ranges.push_back({range.read_number("max_bytes", min_bytes, min_bytes, default_max_first_size_bytes),
                      range.read_number("weight", 1.0, 1e-9, 1e9)});
  });
}

DirectorySpec read_directory(TableReader& table, const Workload& workload, const Overrides& overrides) {
  DirectorySpec directory;
  directory.name = read_unique_name(table, workload.directories);
  directory.depth = table.read_number<std::uint32_t>("depth", 3, 3, 256);
  directory.copy_count = table.read_number<std::uint32_t>("count", 1, 1, 100'000);
  directory.is_private = table.read_flag("private");
  if (!directory.is_private) directory.is_sequential = table.read_flag("sequential");
  if (!directory.is_private && !directory.is_sequential)
    directory.copy_zipf_exponent = table.read_number("zipf", 0.0, 0.0, 4.0);
  directory.fragment_count = table.read_number<std::uint32_t>("fragments", 0, 1, max_fragment_count);
  if (std::popcount(directory.fragment_count) > 1) table.fail("fragments", "must be a power of two");
  directory.server_count = table.read_number<std::uint32_t>("servers", 0, 1, max_fragment_count);
  directory.is_tree = table.read_flag("tree");
  if (!directory.is_tree) directory.server_ids = table.read_array<std::uint32_t>("server_ids", "server ids");
  directory.preload_count = table.read_number<std::uint64_t>("preload", 0, 0, max_file_count);
  if (workload.directories.empty())
    directory.preload_count = overrides.preload_count.value_or(directory.preload_count);
  directory.retained_count =
      std::min(table.read_number<std::uint64_t>("retain", 0, 0, max_file_count), directory.preload_count);
  read_sizes(table, directory);
  directory.has_contents = table.read_flag("contents");
  if (directory.has_contents && directory.max_first_size_bytes > max_published_bytes)
    table.fail("contents", fmt::format("needs a max_size_bytes of at most {}", max_published_bytes));
  directory.name_template = read_name_template(table);
  directory.replaced_name = table.read_text("replaced_name", "");
  if (directory.replaced_name.contains('/')) table.fail("replaced_name", "must not contain '/'");
  if (!directory.replaced_name.empty() && table.has_key("pool")) table.fail("replaced_name", "excludes pool");
  table.read_table("pool", [&](TableReader& pool) { directory.pool = read_pool(pool, workload); });
  if (directory.pool && (directory.copy_count < 2 || directory.preload_count > 0)) {
    table.fail("pool", "needs a count of at least 2 and no preload");
  }
  return directory;
}

Groups read_groups(TableReader& table, Groups fallback) {
  Groups groups = table.has_key("groups") ? Groups::none : fallback;
  for (const std::string& name : table.read_array<std::string>("groups", "group names")) {
    const std::optional<Groups> group = parse_enum_name<Groups>(name);
    if (!group)
      table.fail("groups", fmt::format("has {:?}; expected any of: {}", name, join_enum_names<Groups>()));
    groups = groups | group.value_or(Groups::none);
  }
  return groups;
}

Target get_default_target(Metric operation) {
  if (is_file_creation(operation) || operation == Metric::mkdir) return Target::new_file;
  if (operation == Metric::totals) return Target::ancestor;
  return operation == Metric::list ? Target::directory : Target::current;
}

// A key is read only where it has an effect, so that it is an unknown key elsewhere.
StepSpec read_step(TableReader& table, const Workload& workload, std::size_t actor_directory) {
  StepSpec step;
  step.operation = static_cast<Metric>(
      table.read_choice("op", std::span{metric_names}.first(operation_count), std::nullopt));
  step.target = static_cast<Target>(
      table.read_choice("target", target_names, std::to_underlying(get_default_target(step.operation))));
  if (step.target != Target::current)
    step.directory = read_directory_index(table, "directory", workload, actor_directory);
  if (step.operation == Metric::link) {
    step.new_directory = read_directory_index(table, "new_directory", workload, actor_directory);
  } else if (step.operation == Metric::rename && step.target == Target::current &&
             table.has_key("new_directory")) {
    step.new_directory = read_directory_index(table, "new_directory", workload, std::nullopt);
  } else if (step.operation == Metric::rename && step.target == Target::current) {
    step.is_replacement = table.read_flag("replace");
  }
  if (step.operation == Metric::stat) step.groups = read_groups(table, Groups::all);
  if (step.operation == Metric::list) {
    step.groups = read_groups(table, Groups::none);
    step.page_size = table.read_number<std::uint32_t>("page_size", 1000, 1, max_list_entry_count);
  }
  if (step.target == Target::existing) {
    step.zipf_exponent = table.read_number("zipf", 0.0, 0.0, 4.0);
    step.absent_share = table.read_number("absent_share", 0.0, 0.0, 1.0);
    if (step.operation == Metric::stat)
      step.published_share = table.read_number("published_share", 0.0, 0.0, 1.0);
    step.busiest_count = table.read_number<std::uint64_t>("busiest", 0, 1, max_file_count);
  }
  if (step.target == Target::pool && step.operation == Metric::rename) {
    step.opposing_share = table.read_number("opposing_share", 0.0, 0.0, 1.0);
    step.no_replace = table.read_flag("no_replace");
  }
  return step;
}

void read_arrivals(TableReader& table, const Workload& workload, ActorSpec& actor) {
  actor.rate = table.read_number("rate", 0.0, 1e-6, max_rate);
  actor.rate_factor = table.read_number("rate_factor", 0.0, 1e-9, max_rate);
  if (actor.rate > 0 && actor.rate_factor > 0) table.fail("rate", "excludes rate_factor");
  if (actor.rate_factor > 0 && workload.rate == 0) table.fail("rate_factor", "needs the workload's rate");
  if (!actor.is_open_loop()) {
    actor.has_dedicated_threads = table.read_flag("dedicated_threads");
    if (actor.has_dedicated_threads && actor.get_worker_count() > 1024)
      table.fail("dedicated_threads", "allows at most 1024 workers");
    return;
  }
  actor.has_even_arrivals =
      table.read_choice("arrivals", std::array<std::string_view, 2>{"poisson", "even"}, 0) == 1;
  if (!actor.has_even_arrivals) {
    table.read_table("skew", [&](TableReader& skew) {
      actor.skew = {skew.read_number("session_share", 0.1, 1e-6, 1.0),
                    skew.read_number("job_share", 0.5, 0.0, 1.0)};
    });
  }
  table.read_table("burst", [&](TableReader& burst) {
    const double period_ms = burst.read_number("period_ms", 1000.0, 1.0, max_seconds);
    const double active_ms = burst.read_number("active_ms", period_ms / 10, 0.1, period_ms);
    actor.burst = BurstSpec{convert_seconds(period_ms / 1000), convert_seconds(active_ms / 1000)};
  });
}

void read_limits(TableReader& table, bool is_on_max, ActorSpec& actor) {
  for (std::size_t index = 0; index < metric_names.size(); ++index) {
    const double limit_ms = table.read_number(metric_names.at(index), 0.0, 1e-6, max_seconds);
    if (limit_ms > 0)
      actor.limits.push_back({static_cast<Metric>(index), is_on_max, convert_seconds(limit_ms / 1000)});
  }
}

/// A limit without samples would always hold.
bool can_measure(const StepSpec& step, Metric metric) {
  if (step.operation == Metric::stat) {
    const bool is_gather = step.target == Target::directory && has_any(step.groups, Groups::dirstat);
    if (metric == Metric::stat_directory) return is_gather;
    if (metric == Metric::stat || metric == Metric::stat_cached) return !is_gather;
  }
  return metric == Metric::job || metric == step.operation ||
         (metric == Metric::totals_lag && step.operation == Metric::totals);
}

ActorSpec read_actor(TableReader& table, const Workload& workload, const Overrides& overrides) {
  ActorSpec actor;
  actor.name = read_unique_name(table, workload.actors);
  actor.label = table.read_text("label", "");
  actor.session_count = table.read_number<std::uint32_t>("sessions", 1, 1, max_worker_count);
  if (workload.actors.empty()) actor.session_count = overrides.session_count.value_or(actor.session_count);
  actor.workers_per_session = table.read_number<std::uint32_t>("workers", 1, 1, max_worker_count);
  if (workload.actors.empty())
    actor.workers_per_session = overrides.workers_per_session.value_or(actor.workers_per_session);
  if (actor.get_worker_count() > max_worker_count)
    table.fail("workers", fmt::format("times sessions exceeds {}", max_worker_count));
  if (table.has_key("process")) actor.process_index = table.read_number<std::uint32_t>("process", 0, 0, 9999);
  actor.uses_system_calls = table.read_flag("system_calls");
  if (actor.uses_system_calls && std::ranges::any_of(workload.actors, &ActorSpec::uses_system_calls))
    table.fail("system_calls", "is allowed in only one group");
  if (!actor.uses_system_calls)
    actor.cached_grant_count = table.read_number<std::uint64_t>("cached_grants", 65'536, 0, max_file_count);
  actor.credentials.uid = table.read_number<std::uint32_t>("uid", default_uid, 0, first_versioned_uid - 1);
  actor.credentials.gid = table.read_number<std::uint32_t>("gid", default_gid, 0, first_versioned_uid - 1);
  actor.credentials.supplementary_gids = table.read_array<std::uint32_t>("supplementary_gids", "gids");
  read_arrivals(table, workload, actor);
  table.read_table("p99_ms", [&](TableReader& limits) { read_limits(limits, false, actor); });
  table.read_table("max_ms", [&](TableReader& limits) { read_limits(limits, true, actor); });
  const std::size_t directory = read_directory_index(table, "directory", workload, 0);
  table.read_tables("jobs", [&](TableReader& job_table) {
    JobSpec& job = actor.jobs.emplace_back(JobSpec{job_table.read_number("weight", 1.0, 1e-9, 1e9)});
    job_table.read_tables(
        "steps", [&](TableReader& step) { job.steps.push_back(read_step(step, workload, directory)); });
    if (job_table.has_error()) return;
    if (const auto error = find_job_error(workload, actor, job)) job_table.fail("steps", *error);
  });
  for (const LatencyLimit& limit : actor.limits) {
    if (actor.has_step([&](const StepSpec& step) { return can_measure(step, limit.metric); })) continue;
    table.fail(limit.is_on_max ? "max_ms" : "p99_ms",
               fmt::format("limits {}, which no step of the group measures", get_metric_name(limit.metric)));
  }
  return actor;
}

Workload read_workload(TableReader table, const Overrides& overrides) {
  Workload workload;
  workload.rate = overrides.rate.value_or(table.read_number("rate", 0.0, 1e-6, max_rate));
  workload.duration = convert_seconds(
      overrides.duration_seconds.value_or(table.read_number("duration_seconds", 60.0, 0.001, max_seconds)));
  workload.warmup = convert_seconds(
      overrides.warmup_seconds.value_or(table.read_number("warmup_seconds", 0.0, 0.0, max_seconds)));
  workload.timeout =
      std::chrono::milliseconds{table.read_number<std::int64_t>("timeout_ms", 30'000, 1, 3'600'000)};
  workload.seed =
      overrides.seed.value_or(table.read_number<std::uint64_t>("seed", std::random_device{}(), 0, INT64_MAX));
  workload.temporary_names = overrides.temporary_names.value_or(
      static_cast<TemporaryNames>(table.read_choice("temporary_names", temporary_names_choices, 0)));
  table.read_table("initial_burst", [&](TableReader& burst) {
    workload.initial_burst = {
        convert_seconds(burst.read_number("idle_seconds", 5.0, 0.0, max_seconds)),
        convert_seconds(burst.read_number("duration_seconds", 2.0, 0.001, max_seconds)),
        burst.read_number("rate_factor", 2.0, 1.0, 1000.0),
        convert_seconds(burst.read_number("max_recovery_seconds", 1.0, 0.0, max_seconds))};
  });
  table.read_tables("directories", [&](TableReader& directory) {
    workload.directories.push_back(read_directory(directory, workload, overrides));
  });
  table.read_tables("actors", [&](TableReader& actor) {
    workload.actors.push_back(read_actor(actor, workload, overrides));
  });
  if (workload.actors.size() >= FileState::max_creator_count) {
    table.fail("actors", fmt::format("allows at most {} groups", FileState::max_creator_count - 1));
  }
  return workload;
}

}  // namespace

std::expected<Workload, std::string> parse_workload(std::string_view text, const Overrides& overrides) {
  toml::table document;
  try {
    document = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return std::unexpected(fmt::format("line {}: {}", error.source().begin.line, error.description()));
  }
  std::string error;
  Workload workload = read_workload({document, error}, overrides);
  if (!error.empty()) return std::unexpected(error);
  return workload;
}

}  // namespace fieldlock::bench
