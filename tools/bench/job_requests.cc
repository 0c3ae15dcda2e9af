#include <algorithm>

#include "bench/content_pattern.h"
#include "bench/job_runner.h"

namespace fieldlock::bench {

JobRunner::JobRunner(const RunContext& context, const ActorSpec& actor, std::size_t creator_index,
                     std::size_t worker_index, Random random)
    : context_(&context),
      actor_(&actor),
      creator_index_(creator_index),
      worker_index_(worker_index),
      random_(random) {}

void JobRunner::begin_job(std::optional<std::uint64_t> copy_index) {
  double total_weight = 0;
  for (const JobSpec& job : actor_->jobs) {
    total_weight += job.weight;
    if (random_.draw_fraction() * total_weight < job.weight) job_ = &job;
  }
  ++job_count_;
  step_index_ = 0;
  copy_index_ = copy_index;
}

std::optional<AnyRequest> JobRunner::begin_call() {
  if (step_index_ < job_->steps.size()) {
    const StepSpec& step = job_->steps[step_index_];
    if (listing_) return make_request(step);
    call_ = {.step = &step};
    if (step.target == Target::pool)
      return step.operation == Metric::stat ? make_pool_stat(step) : make_pool_move(step);
    if (step.target == Target::replaced) return make_replaced_name_stat(step);
    if (select_target(step)) return make_request(step);
  }
  for (const File& file : own_files_) file.directory->release_file(file.name.index);
  own_files_.clear();
  return std::nullopt;
}

TrackedDirectory& JobRunner::select_directory(std::size_t set_index) {
  const DirectorySpec& spec = context_->workload.directories[set_index];
  const auto& copies = context_->tree.sets[set_index].copies;
  if (copy_index_ || spec.is_private) return *copies[copy_index_.value_or(worker_index_) % copies.size()];
  if (spec.is_sequential) return *copies[(worker_index_ + job_count_) % copies.size()];
  return *copies[random_.draw_zipf(copies.size(), spec.copy_zipf_exponent)];
}

JobRunner::File JobRunner::allocate_file(std::size_t set_index, NameForm form, bool is_link) {
  TrackedDirectory& directory = select_directory(set_index);
  return own_files_.emplace_back(
      File{&directory, {directory.allocate_file(creator_index_, is_link), form}, true});
}

JobRunner::File JobRunner::select_existing_file(const StepSpec& step) {
  std::uint64_t file_count =
      std::max<std::uint64_t>(context_->workload.directories[step.directory].preload_count, 1);
  if (step.busiest_count > 0) file_count = std::min(file_count, step.busiest_count);
  TrackedDirectory& directory = select_directory(step.directory);
  const std::uint64_t index =
      step.published_share > 0 && random_.draw_fraction() < step.published_share
          ? directory.get_published_file(random_.draw_fraction())
          : directory.get_ranked_file(random_.draw_zipf(file_count, step.zipf_exponent));
  return {&directory,
          {index, random_.draw_fraction() < step.absent_share ? NameForm::absent : NameForm::final}};
}

bool JobRunner::select_target(const StepSpec& step) {
  if (step.target == Target::directory || step.target == Target::ancestor) {
    call_.directory = &select_directory(step.directory);
    call_.directory_before = call_.directory->get_snapshot(step.groups);
    path_ = step.target == Target::ancestor ? context_->tree.sets[step.directory].ancestor_path
                                            : call_.directory->get_path();
    return true;
  }
  if (step.operation == Metric::mkdir) {
    call_.directory = &select_directory(step.directory);
    path_ = call_.directory->begin_mkdir();
    return true;
  }
  if (is_file_creation(step.operation)) {
    file_ = allocate_file(step.directory,
                          step.target == Target::temporary ? NameForm::temporary : NameForm::final, false);
  } else if (step.target == Target::existing) {
    file_ = select_existing_file(step);
  } else if (step.target == Target::oldest) {
    TrackedDirectory& directory = select_directory(step.directory);
    const std::optional<FileName> name = directory.claim_oldest_file();
    if (!name) return false;
    file_ = {&directory, *name};
  }
  file_.directory->write_file_path(path_, file_.name);
  call_.file_before = file_.directory->get_file_snapshot(file_.name.index);
  if (file_.is_own || step.operation == Metric::stat || step.operation == Metric::unlink) return true;
  // The versions of a file are predictable only through its first name, and after its creator is done.
  return call_.file_before.state.is_released() && !call_.file_before.state.is_link();
}

AnyRequest JobRunner::make_request(const StepSpec& step) {
  switch (step.operation) {
    case Metric::create:
      begin_change(file_, step.target == Target::temporary ? Change::create_temporary : Change::create);
      return Create{path_, encode_mode(FileType::file, 0)};
    case Metric::publish:
      return make_publish(step);
    case Metric::mkdir:
      return Mkdir{path_};
    case Metric::set_size:
      return make_set_size();
    case Metric::rename:
      return make_rename(step);
    case Metric::link:
      return make_link(step);
    case Metric::unlink:
      begin_change(file_, Change::remove);
      return Unlink{path_};
    case Metric::chmod:
      return Chmod{path_, encode_mode(call_.directory != nullptr ? FileType::directory : FileType::file,
                                      begin_write(Field::mode))};
    case Metric::chown:
      return Chown{path_, first_versioned_uid + begin_write(Field::owner)};
    case Metric::set_xattr:
      return SetXattr{path_, std::string{versioned_xattr_name}, std::to_string(begin_write(Field::xattr))};
    case Metric::get_xattr:
      return GetXattr{path_, std::string{versioned_xattr_name}};
    case Metric::list:
      if (!listing_) {
        listing_ = std::make_unique<ListingCheck>(*call_.directory, context_->verifier, false);
        cursor_.clear();
      }
      return List{path_, cursor_, step.page_size, step.groups};
    case Metric::totals:
      return Totals{path_};
    default:
      return Stat{path_, step.groups};
  }
}

AnyRequest JobRunner::make_publish(const StepSpec& step) {
  file_.directory->begin_change(file_.name.index, Change::set_first_size);
  begin_change(file_, Change::create);
  const auto size = static_cast<std::uint64_t>(file_.directory->get_first_size(file_.name.index));
  const bool has_contents = context_->workload.directories[step.directory].has_contents;
  return PublishFile{path_, has_contents ? repeat_pattern(path_, 0, size) : "", size,
                     encode_mode(FileType::file, 0)};
}

AnyRequest JobRunner::make_set_size() {
  const bool is_first = file_.is_own && !call_.file_before.state.has_started(Change::set_first_size);
  if (is_first) begin_change(file_, Change::set_first_size);
  return SetSize{path_,
                 file_.directory->reserve_size(file_.name.index, is_first ? 0 : begin_write(Field::size))};
}

AnyRequest JobRunner::make_rename(const StepSpec& step) {
  if (step.new_directory) {
    begin_change(file_, Change::remove);
    call_.pool = context_->tree.sets[*step.new_directory].pool.get();
    call_.move = call_.pool->begin_insertion(random_);
    return Rename{path_, call_.pool->get_path(call_.move.destination)};
  }
  if (step.is_replacement) {
    begin_change(file_, Change::remove);
    file_.directory->get_replacements().begin_replacement(file_.inode);
    return Rename{path_, file_.directory->get_replaced_path()};
  }
  begin_change(file_, Change::publish);
  Rename request{path_};
  file_.directory->write_file_path(request.new_location.path, {file_.name.index, NameForm::final});
  return request;
}

AnyRequest JobRunner::make_pool_move(const StepSpec& step) {
  call_.pool = context_->tree.sets[step.directory].pool.get();
  call_.move = context_->workload.directories[step.directory].pool->is_private
                   ? call_.pool->begin_private_move(worker_index_)
                   : call_.pool->begin_shared_move(random_, step.opposing_share, step.no_replace);
  path_ = call_.pool->get_path(*call_.move.source);
  return Rename{path_, call_.pool->get_path(call_.move.destination), call_.move.no_replace};
}

AnyRequest JobRunner::make_pool_stat(const StepSpec& step) {
  call_.pool = context_->tree.sets[step.directory].pool.get();
  path_ = call_.pool->get_path({random_.draw_index(call_.pool->get_slot_count())});
  return Stat{path_, step.groups};
}

AnyRequest JobRunner::make_replaced_name_stat(const StepSpec& step) {
  call_.directory = &select_directory(step.directory);
  call_.replacement_floor = call_.directory->get_replacements().begin_read();
  path_ = call_.directory->get_replaced_path();
  return Stat{path_, step.groups};
}

AnyRequest JobRunner::make_link(const StepSpec& step) {
  const File link = allocate_file(*step.new_directory, NameForm::final, true);
  begin_change(link, Change::create);
  Link request{path_};
  link.directory->write_file_path(request.new_location.path, link.name);
  return request;
}

void JobRunner::begin_change(const File& file, Change change) {
  file.directory->begin_change(file.name.index, change);
  call_.change = {file, change};
}

std::uint32_t JobRunner::begin_write(Field field) {
  call_.versions = call_.directory != nullptr ? &call_.directory->get_own_versions()
                                              : &file_.directory->get_file_versions(file_.name.index);
  call_.write = call_.versions->begin_write(field);
  return call_.write.version;
}

}  // namespace fieldlock::bench
