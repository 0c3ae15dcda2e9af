// Rejects the jobs whose answers the model could not predict.

#include <fmt/format.h>

#include <algorithm>
#include <initializer_list>

#include "bench/workload.h"

namespace fieldlock::bench {
namespace {

/// What the target "current" denotes before a step.
enum class CurrentFile : std::uint8_t { none, shared, created, temporary, linked };

bool is_any_of(auto value, std::initializer_list<decltype(value)> candidates) {
  return std::ranges::find(candidates, value) != candidates.end();
}

bool is_attribute_write(Metric operation) {
  return is_any_of(operation, {Metric::set_size, Metric::chmod, Metric::chown, Metric::set_xattr});
}

bool accepts_target(Metric operation, Target target) {
  using enum Target;
  switch (operation) {
    case Metric::create:
      return is_any_of(target, {new_file, temporary});
    case Metric::mkdir:
    case Metric::publish:
      return target == new_file;
    case Metric::rename:
      return is_any_of(target, {current, pool});
    case Metric::unlink:
      return is_any_of(target, {current, oldest});
    case Metric::stat:
      return is_any_of(target, {current, existing, directory, pool, replaced});
    case Metric::list:
      return target == directory;
    case Metric::totals:
      return is_any_of(target, {directory, ancestor});
    case Metric::set_size:
    case Metric::link:
      return is_any_of(target, {current, existing});
    default:
      return is_any_of(target, {current, existing, directory});
  }
}

std::string_view find_directory_error(const Workload& workload, const StepSpec& step) {
  const DirectorySpec& directory = workload.directories[step.directory];
  if (step.target != Target::current && directory.pool.has_value() != (step.target == Target::pool)) {
    return R"(needs target = "pool" exactly if its directory has a pool)";
  }
  if (step.target == Target::ancestor && directory.copy_count > 1) return "needs a directory with count = 1";
  if (step.target == Target::replaced && directory.replaced_name.empty())
    return "needs a directory with a replaced_name";
  if (step.operation == Metric::create && directory.has_contents) return "needs a directory without contents";
  if (!step.new_directory) return {};
  const std::optional<PoolSpec>& pool = workload.directories[*step.new_directory].pool;
  if (step.operation == Metric::link) return pool ? "needs a new_directory without a pool" : "";
  return pool && pool->type == FileType::file && !pool->is_private
             ? ""
             : "needs a new_directory with a shared pool of files";
}

std::string_view find_current_file_error(const StepSpec& step, CurrentFile current) {
  if (step.target != Target::current) return {};
  if (current == CurrentFile::none) return "needs an earlier step that selects a file";
  if (is_any_of(step.operation, {Metric::rename, Metric::unlink}) && current == CurrentFile::shared) {
    return "needs a name that the job created";
  }
  if (step.operation == Metric::rename && !step.new_directory && current != CurrentFile::temporary) {
    return R"(needs a file created with target = "temporary", or a new_directory)";
  }
  if (current == CurrentFile::linked &&
      (is_attribute_write(step.operation) || step.operation == Metric::get_xattr)) {
    return "cannot use attributes through a link";
  }
  return {};
}

// The file stays empty, so the bounds of the directory's bytes do not depend on the order of the
// replacements.
std::string_view find_replacement_error(const Workload& workload, const JobSpec& job,
                                        std::size_t step_index) {
  if (!job.steps[step_index].is_replacement) return {};
  const bool follows_create =
      step_index > 0 && job.steps[step_index - 1].target == Target::temporary &&
      !workload.directories[job.steps[step_index - 1].directory].replaced_name.empty();
  return follows_create
             ? ""
             : R"(must directly follow a create with target = "temporary" in a directory with a replaced_name)";
}

std::string_view find_credentials_error(const ActorSpec& actor, const StepSpec& step, CurrentFile current) {
  if (actor.credentials.uid == 0) return {};
  if (actor.credentials.gid == 0 || std::ranges::count(actor.credentials.supplementary_gids, 0) > 0) {
    return "needs uid = 0 or no gid 0, because chmod changes what group 0 may do in a directory";
  }
  const bool is_own_file = step.target == Target::current && current != CurrentFile::shared;
  const bool needs_root =
      step.operation == Metric::chown ||
      (is_attribute_write(step.operation) && step.target == Target::directory) ||
      (is_attribute_write(step.operation) && !is_own_file && actor.credentials.uid != default_uid);
  return needs_root ? "needs uid = 0" : "";
}

// The set_size is the write and the close of the file that the create has opened.
std::string_view find_system_call_error(const ActorSpec& actor, const JobSpec& job, std::size_t step_index) {
  if (!actor.uses_system_calls) return {};
  const StepSpec& step = job.steps[step_index];
  if (step.operation == Metric::create) {
    return step_index + 1 < job.steps.size() && job.steps[step_index + 1].operation == Metric::set_size
               ? ""
               : "needs a set_size as the next step, because of system_calls";
  }
  const bool follows_create = step_index > 0 && job.steps[step_index - 1].operation == Metric::create;
  const bool is_supported =
      step.operation == Metric::set_size
          ? follows_create
          : is_any_of(step.operation, {Metric::rename, Metric::unlink}) && !step.new_directory;
  return is_supported && step.target == Target::current ? "" : "is not available with system_calls";
}

CurrentFile get_next_current_file(const StepSpec& step, CurrentFile current) {
  if (is_file_creation(step.operation))
    return step.target == Target::temporary ? CurrentFile::temporary : CurrentFile::created;
  if (step.operation == Metric::link) return CurrentFile::linked;
  if (step.operation == Metric::unlink || step.is_replacement ||
      (step.operation == Metric::rename && step.new_directory))
    return CurrentFile::none;
  if (step.operation == Metric::rename && step.target == Target::current) return CurrentFile::created;
  return step.target == Target::existing ? CurrentFile::shared : current;
}

}  // namespace

std::optional<std::string> find_job_error(const Workload& workload, const ActorSpec& actor,
                                          const JobSpec& job) {
  CurrentFile current = CurrentFile::none;
  for (std::size_t index = 0; index < job.steps.size(); ++index) {
    const StepSpec& step = job.steps[index];
    for (const std::string_view error :
         {std::string_view{accepts_target(step.operation, step.target) ? "" : "is not a valid combination"},
          find_directory_error(workload, step), find_replacement_error(workload, job, index),
          find_current_file_error(step, current), find_credentials_error(actor, step, current),
          find_system_call_error(actor, job, index)}) {
      if (error.empty()) continue;
      return fmt::format("has step {} ({} with target {:?}), which {}", index + 1,
                         get_metric_name(step.operation), target_names.at(std::to_underlying(step.target)),
                         error);
    }
    current = get_next_current_file(step, current);
  }
  return std::nullopt;
}

}  // namespace fieldlock::bench
