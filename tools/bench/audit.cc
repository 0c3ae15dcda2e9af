#include "bench/audit.h"

#include <fmt/format.h>

#include <algorithm>

#include "bench/content_pattern.h"

namespace fieldlock::bench {
namespace {

constexpr Groups listed_groups = Groups::ownership | Groups::link | Groups::size;
constexpr std::uint64_t max_read_file_count = 20'000;

std::vector<std::string> get_watched_paths(const Tree& tree) {
  std::vector<std::string> paths{tree.top_path};
  for (const DirectorySet& set : tree.sets) paths.push_back(set.ancestor_path);
  return paths;
}

Violation compare_counts(std::string_view name, const RecursiveTotals& observed,
                         const RecursiveTotals& expected) {
  if (observed == expected) return std::nullopt;
  return fmt::format("{} are {} files, {} subdirectories and {} bytes; the recount has {}, {} and {}", name,
                     observed.file_count, observed.subdirectory_count, observed.byte_count,
                     expected.file_count, expected.subdirectory_count, expected.byte_count);
}

Violation compare_link_count(std::uint32_t link_count, std::uint32_t name_count) {
  if (link_count == name_count) return std::nullopt;
  return fmt::format("link_count is {}; the recount has {} names", link_count, name_count);
}

}  // namespace

Audit::Audit(const RunContext& context, Service& service, Duration totals_deadline)
    : context_(&context),
      quiet_time_(BootClock::now()),
      totals_deadline_(totals_deadline),
      watch_(service, get_watched_paths(context.tree)),
      session_(service.open_session({})),
      has_links_(
          context.workload.has_step([](const StepSpec& step) { return step.operation == Metric::link; })) {
  for (const DirectorySet& set : context.tree.sets) {
    if (set.pool) pool_contents_[set.pool.get()] = {};
    for (const auto& copy : set.copies) {
      if (set.pool) {
        pool_directories_[copy->get_path()] = set.pool.get();
      } else {
        tracked_directories_[copy->get_path()] = copy.get();
      }
    }
  }
}

AuditReport Audit::run(bool reads_after_deadline) {
  Verifier& verifier = context_->verifier;
  const TimePoint start = BootClock::now();
  recount_directory(context_->tree.top_path, nullptr);
  report_.listing_time = BootClock::now() - start;
  for (const DirectorySet& set : context_->tree.sets) {
    for (const auto& copy : set.copies) {
      verifier.record(copy->get_path(), expected_totals_.contains(copy->get_path())
                                            ? Violation{}
                                            : "no listing leads to the directory");
    }
  }
  for (const auto& [pool, contents] : pool_contents_) pool->check_contents(contents, verifier);
  for (const auto& [inode, linked] : linked_inodes_) {
    verifier.record(fmt::format("inode {}", std::to_underlying(inode)),
                    compare_link_count(linked.link_count, linked.name_count));
  }
  if (reads_after_deadline) std::this_thread::sleep_for(quiet_time_ + totals_deadline_ - BootClock::now());
  check_recursive_totals();
  for (std::size_t index = 0; index < context_->tree.sets.size(); ++index) {
    const DirectorySpec& spec = context_->workload.directories[index];
    if (!spec.has_contents) continue;
    for (const auto& copy : context_->tree.sets[index].copies) check_contents(*copy, spec.preload_count);
  }
  return report_;
}

void Audit::check_contents(const TrackedDirectory& directory, std::uint64_t preload_count) {
  const std::uint64_t file_count = std::max(directory.get_index_limit(), preload_count) - preload_count;
  const std::uint64_t sample_count = std::min(file_count, max_read_file_count);
  run_in_parallel(sample_count, [&](std::size_t sample_index) {
    const std::uint64_t index = preload_count + (sample_index * file_count / sample_count);
    const FileState state = directory.get_file_state(index);
    if (!state.has_applied(Change::set_first_size) || state.has_started(Change::remove)) return;
    std::string path;
    directory.write_file_path(path, {index});
    const std::string expected = repeat_pattern(path, 0, directory.get_first_size(index));
    // A set_size can only have extended the file.
    const bool is_equal = get_or_throw(session_->read_file(path), "reading " + path).starts_with(expected);
    context_->verifier.record(path,
                              is_equal ? Violation{} : "the contents differ from those that were published");
  });
}

RecursiveTotals Audit::recount_directory(const std::string& path, PoolContents* pool_contents) {
  const Attributes attributes = session_->call(Stat{path}).attributes;
  if (!record_visit(path, attributes.inode)) return {};
  if (const auto pool = pool_directories_.find(path); pool != pool_directories_.end())
    pool_contents = &pool_contents_.at(pool->second);
  std::vector<std::string> subdirectories;
  RecursiveTotals totals = recount_entries(path, attributes, pool_contents, subdirectories);
  check_statistics(path, attributes, totals);
  run_in_parallel(subdirectories.size(), [&](std::size_t index) {
    const RecursiveTotals child = recount_directory(subdirectories[index], pool_contents);
    const std::lock_guard lock{mutex_};
    totals.file_count += child.file_count;
    totals.subdirectory_count += child.subdirectory_count;
    totals.byte_count += child.byte_count;
  });
  const std::lock_guard lock{mutex_};
  return expected_totals_[path] = totals;
}

bool Audit::record_visit(const std::string& path, InodeId directory) {
  const std::lock_guard lock{mutex_};
  const bool is_first_visit = visited_directories_.insert(directory).second;
  context_->verifier.record(path, is_first_visit ? Violation{} : "the directory has a second name");
  return is_first_visit;
}

RecursiveTotals Audit::recount_entries(const std::string& path, const Attributes& attributes,
                                       PoolContents* pool_contents,
                                       std::vector<std::string>& subdirectories) {
  std::optional<ListingCheck> listing;
  if (const auto tracked = tracked_directories_.find(path); tracked != tracked_directories_.end()) {
    listing.emplace(*tracked->second, context_->verifier, true);
    context_->verifier.record(
        path, tracked->second->check_directory(tracked->second->get_snapshot(Groups::all), attributes));
  }
  RecursiveTotals totals;
  for (std::optional<std::string> cursor = ""; cursor;) {
    ListReply page = session_->call(List{path, *cursor, max_list_entry_count, listed_groups});
    const std::lock_guard lock{mutex_};
    for (const DirectoryEntry& entry : page.entries) {
      if (listing) listing->check_entry(entry, listed_groups);
      if (pool_contents != nullptr) pool_contents->emplace(path + "/" + entry.name, entry.attributes.inode);
      if (entry.attributes.type == FileType::directory) {
        subdirectories.push_back(path + "/" + entry.name);
      } else {
        ++totals.file_count;
        totals.byte_count += count_file(path, entry.attributes, attributes.inode);
      }
    }
    report_.entry_count += page.entries.size();
    cursor = std::move(page.cursor);
  }
  if (listing) listing->check_omissions();
  totals.subdirectory_count = subdirectories.size();
  return totals;
}

std::uint64_t Audit::count_file(const std::string& path, const Attributes& file, InodeId directory) {
  if (const Violation violation = check_groups(file, listed_groups)) {
    context_->verifier.record(path, violation);
    return 0;
  }
  if (!has_links_) {
    // Without links no table of all inodes is needed.
    context_->verifier.record(path, compare_link_count(file.link->link_count, 1));
    return file.size->size;
  }
  LinkedInode& linked = linked_inodes_[file.inode];
  linked.link_count = file.link->link_count;
  ++linked.name_count;
  return file.link->parent == directory && !std::exchange(linked.has_counted_bytes, true) ? file.size->size
                                                                                          : 0;
}

void Audit::check_statistics(const std::string& path, const Attributes& observed,
                             const RecursiveTotals& direct) {
  const auto& dirstat = observed.dirstat;
  context_->verifier.record(
      path, dirstat ? compare_counts("the statistics",
                                     {dirstat->file_count, dirstat->subdirectory_count, dirstat->byte_count},
                                     direct)
                    : "the reply lacks dirstat");
}

bool Audit::wait_for_totals(const std::string& path, const RecursiveTotals& expected) {
  while (true) {
    const bool is_late = BootClock::now() > quiet_time_ + totals_deadline_;
    const Violation violation =
        compare_counts("the recursive totals", session_->call(Totals{path}).totals, expected);
    if (!violation || is_late) {
      context_->verifier.record(path, violation);
      return !violation;
    }
    std::this_thread::sleep_for(10ms);
  }
}

void Audit::check_recursive_totals() {
  const std::vector<std::pair<std::string, RecursiveTotals>> subtrees{expected_totals_.begin(),
                                                                      expected_totals_.end()};
  std::atomic<bool> are_exact{true};
  run_in_parallel(subtrees.size(), [&](std::size_t index) {
    if (!wait_for_totals(subtrees[index].first, subtrees[index].second)) are_exact = false;
  });
  const TotalsWatch::Observations observations = watch_.stop();
  if (!are_exact) return;
  report_.time_to_exact_totals = Duration::zero();
  for (const auto& [path, observation] : observations) {
    if (!observation.totals) throw RunError{fmt::format("no read of the totals of {:?} succeeded", path)};
    report_.time_to_exact_totals =
        std::max(*report_.time_to_exact_totals, observation.first_read_end - quiet_time_);
    Violation violation = compare_counts("the recursive totals", *observation.totals, expected_totals_[path]);
    const std::chrono::duration<double> inexact_time = observation.last_different_read_start - quiet_time_;
    if (inexact_time > totals_deadline_)
      violation = fmt::format("the recursive totals were inexact {:.1f} s after the last change",
                              inexact_time.count());
    context_->verifier.record(path, violation);
  }
}

}  // namespace fieldlock::bench
