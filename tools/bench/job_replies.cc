#include <fmt/format.h>

#include "bench/job_runner.h"

namespace fieldlock::bench {
namespace {

Metric get_call_metric(const StepSpec& step, const Result<AnyReply>& result) {
  if (step.operation != Metric::stat) return step.operation;
  if (result ? std::get<StatReply>(*result).is_cached : result.error().is_cached) return Metric::stat_cached;
  return step.target == Target::directory && has_any(step.groups, Groups::dirstat) ? Metric::stat_directory
                                                                                   : Metric::stat;
}

}  // namespace

JobRunner::CallReport JobRunner::end_call(const Result<AnyReply>& result, TimePoint start_time,
                                          TimePoint now) {
  const Status status = result ? Status::ok : result.error().status;
  CallReport report{get_call_metric(*call_.step, result),
                    result ? Completion::ok : Completion::expected_error};
  end_changes(status, now);
  Violation violation = call_.pool != nullptr ? check_pool_status(status) : check_status(status);
  if (!violation && result) violation = check_reply(*result, start_time, report);
  if (!is_service_failure(status)) context_->verifier.record(path_, violation);
  if (violation || is_service_failure(status)) report.completion = Completion::failed;

  if (report.completion != Completion::ok) {
    listing_.reset();
    step_index_ = job_->steps.size();
  } else if (!listing_) {
    if (call_.step->operation == Metric::link) file_ = call_.change->file;
    if (call_.change && call_.change->change == Change::publish) file_.name.form = NameForm::final;
    ++step_index_;
  }
  return report;
}

void JobRunner::end_changes(Status status, TimePoint now) {
  if (call_.versions != nullptr) call_.versions->end_write(call_.write, get_outcome(status));
  if (call_.step->operation == Metric::mkdir) call_.directory->end_mkdir(get_outcome(status));
  if (call_.step->is_replacement)
    file_.directory->get_replacements().end_replacement(file_.inode, get_outcome(status));
  if (!call_.change) return;
  const auto& [file, change] = *call_.change;
  file.directory->end_change(file.name.index, change, get_outcome(status), now);
  if (call_.step->operation == Metric::publish)
    file.directory->end_change(file.name.index, Change::set_first_size, get_outcome(status), now);
}

Violation JobRunner::check_status(Status status) const {
  if (is_service_failure(status)) return std::nullopt;
  const Metric operation = call_.step->operation;
  const bool lacks_xattr = status == Status::no_data && operation == Metric::get_xattr;
  const bool is_present = status == Status::ok || lacks_xattr;
  if (call_.directory == nullptr && !is_file_creation(operation) &&
      (is_present || status == Status::not_found)) {
    const FileState after = file_.directory->get_file_state(file_.name.index);
    if (Violation violation = check_presence(file_.name.form, call_.file_before.state, after, is_present))
      return violation;
  } else if (!is_present) {
    return fmt::format("{} returned {}", get_metric_name(operation), get_status_name(status));
  }
  return lacks_xattr ? check_xattr_value(std::nullopt) : std::nullopt;
}

// Only the history checker can judge which inode a stat may find at a name of a pool.
Violation JobRunner::check_pool_status(Status status) const {
  if (call_.step->operation == Metric::rename) return call_.pool->end_move(call_.move, status);
  if (status == Status::ok || status == Status::not_found || is_service_failure(status)) return std::nullopt;
  return fmt::format("stat returned {}", get_status_name(status));
}

Violation JobRunner::check_reply(const AnyReply& reply, TimePoint start_time, CallReport& report) {
  if (const auto* created = std::get_if<InodeReply>(&reply)) file_.inode = created->inode;
  if (const auto* stat = std::get_if<StatReply>(&reply)) return check_stat(stat->attributes);
  if (const auto* xattr = std::get_if<GetXattrReply>(&reply)) return check_xattr_value(xattr->value);
  if (const auto* page = std::get_if<ListReply>(&reply)) {
    report.entry_count = page->entries.size();
    check_page(*page);
  }
  const auto* totals = std::get_if<TotalsReply>(&reply);
  if (totals == nullptr) return std::nullopt;
  report.totals_lag = call_.directory->get_totals_lag(totals->totals, start_time);
  const bool is_ancestor = call_.step->target == Target::ancestor;
  return call_.directory->check_totals(
      totals->totals, is_ancestor ? context_->tree.sets[call_.step->directory].descendant_count : 0);
}

Violation JobRunner::check_stat(const Attributes& attributes) const {
  if (Violation violation = check_groups(attributes, call_.step->groups)) return violation;
  if (call_.pool != nullptr) return std::nullopt;
  if (call_.step->target == Target::replaced)
    return call_.directory->get_replacements().check_read(call_.replacement_floor, attributes.inode);
  return call_.directory != nullptr
             ? call_.directory->check_directory(call_.directory_before, attributes)
             : file_.directory->check_file(file_.name.index, call_.file_before, attributes);
}

Violation JobRunner::check_xattr_value(std::optional<std::string_view> value) const {
  if (call_.directory != nullptr)
    return check_xattr(call_.directory->get_own_versions(), call_.directory_before.floors, value);
  return check_xattr(file_.directory->find_file_versions(file_.name.index), call_.file_before.floors, value);
}

void JobRunner::check_page(const ListReply& page) {
  for (const DirectoryEntry& entry : page.entries) listing_->check_entry(entry, call_.step->groups);
  if (page.cursor) {
    cursor_ = *page.cursor;
    return;
  }
  listing_->check_omissions();
  listing_.reset();
}

}  // namespace fieldlock::bench
