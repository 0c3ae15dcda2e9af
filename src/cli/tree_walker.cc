#include "cli/tree_walker.h"

#include <algorithm>
#include <cstdio>
#include <ranges>
#include <thread>
#include <utility>
#include <vector>

#include "cli/terminal_text.h"
#include "common/json/json_writer.h"
#include "common/json/members.h"

namespace fieldlock::cli {

std::string format_json_row(std::string_view path, const Result<AnyReply>& result,
                            const std::optional<std::string>& target) {
  std::string line;
  JsonWriter writer{line};
  writer.begin_object();
  writer.write("path", path);
  write_result_members(writer, result, /*is_read=*/false, LineFormat::batch);
  writer.write("target", target);
  writer.end_line();
  return line;
}

std::string TreeEntry::build_path() const {
  std::vector<std::string_view> components;
  for (const TreeEntry* entry = this; entry != nullptr; entry = entry->parent)
    components.push_back(entry->location.path);
  std::string path;
  for (const std::string_view component : std::views::reverse(components)) {
    if (!path.empty() && !path.ends_with('/')) path += '/';
    path += component;
  }
  return path;
}

Task<> TreeWalker::TaskGroup::start_task(Task<> task) {
  if (walker_->active_task_count_ >= walker_->max_task_count_) {
    co_await task;
    co_return;
  }
  ++walker_->active_task_count_;
  ++running_count_;
  walker_->tasks_.spawn(run_spawned(std::move(task)));
}

Task<> TreeWalker::TaskGroup::run_spawned(Task<> task) {
  co_await task;
  if (--running_count_ == 0 && waiter_) {
    // The waiter takes over this task's slot.
    walker_->completions_.post([waiter = std::exchange(waiter_, nullptr)] { waiter.resume(); });
  } else {
    --walker_->active_task_count_;
  }
}

Task<> TreeWalker::TaskGroup::wait_for_tasks() {
  if (running_count_ == 0) co_return;
  --walker_->active_task_count_;
  co_await Suspension{.waiter = &waiter_};
}

TreeWalker::TreeWalker(const Invocation& invocation, Client client, std::string_view command_name,
                       bool is_quiet)
    : command_name_(command_name),
      is_json_(invocation.is_json),
      options_(invocation.get_call_options()),
      limiter_(invocation.max_entries_per_second.value_or(0)),
      client_(std::move(client)),
      progress_(command_name, is_quiet) {}

void TreeWalker::run_task(Task<> task) {
  tasks_.spawn(std::move(task));
  while (tasks_.get_task_count() != 0) {
    if (!completions_.run_completions())
      completions_.wait_for_event(std::nullopt, ProgressDisplay::refresh_interval);
    progress_.update(entry_count_);
  }
  progress_.clear_line();
}

Task<Result<TreeEntry>> TreeWalker::find_operand(std::string path, Groups groups, bool follow) {
  const Result<StatReply> stat = co_await call(Stat{.location = path, .groups = groups, .follow = follow});
  if (!stat) co_return std::unexpected(stat.error());
  co_return TreeEntry{.location = path, .attributes = stat->attributes};
}

Task<bool> TreeWalker::refresh_entry(TreeEntry& entry, Groups groups) {
  const Result<StatReply> stat =
      co_await call(Stat{.location = entry.location, .groups = groups, .follow = false});
  if (stat) {
    entry.attributes = stat->attributes;
  } else {
    report_entry_error(entry, stat.error());
  }
  co_return stat.has_value();
}

Task<Result<void>> TreeWalker::visit_children(const TreeEntry& directory, Groups groups, Visitor visit) {
  const InodeId handle = directory.attributes.inode;
  TaskGroup children{*this};
  Result<void> result;
  for (std::optional<std::string> cursor = ""; cursor;) {
    List request{.location = handle, .cursor = *cursor, .groups = groups};
    // Servers read a large page in parallel, but admit few of them at once.
    if (!cursor->empty() && directory.depth == 0) request.limit = max_list_entry_count;
    Result<ListReply> page = co_await call(std::move(request));
    if (!page) {
      result = std::unexpected(page.error());
      break;
    }
    for (const DirectoryEntry& entry : page->entries) {
      TreeEntry child{.location = {handle, entry.name},
                      .attributes = entry.attributes,
                      .depth = directory.depth + 1,
                      .parent = &directory,
                      .id = ++last_entry_id_};
      co_await children.start_task(visit(std::move(child)));
    }
    cursor = std::move(page->cursor);
  }
  co_await children.wait_for_tasks();
  co_return result;
}

void TreeWalker::pace_entry() {
  if (limiter_.get_rate() == 0) return;
  std::this_thread::sleep_for(limiter_.charge_units(BootClock::now(), 1));
  progress_.update(entry_count_);
}

void TreeWalker::report_entry_error(const TreeEntry& entry, const Error& error) {
  const bool is_gone = error.status == Status::not_found || error.status == Status::stale;
  if (!is_gone || (entry.depth == 0 && !entry.may_vanish)) report_error(entry.build_path(), error);
}

void TreeWalker::report_error(std::string_view path, const Error& error) {
  if (failure_count_++ == 0) first_failure_ = error.status;
  progress_.clear_line();
  print_call_error(command_name_, path, error, options_.credentials);
  if (prints_error_rows_) print_output(format_json_row(path, std::unexpected(error)));
}

void TreeWalker::print_output(std::string_view text) {
  progress_.clear_line();
  // A task must not throw, so the program checks the stream's error flag when it exits.
  std::ignore = std::fwrite(text.data(), 1, text.size(), stdout);
}

void TreeWalker::print_summary(
    std::initializer_list<std::pair<std::string_view, std::uint64_t>> further_counts) {
  progress_.print_summary(entry_count_, failure_count_);
  if (!is_json_) return;
  std::string output;
  JsonWriter writer{output};
  writer.begin_object();
  writer.write("status", get_status_name(first_failure_));
  writer.write("entry_count", entry_count_);
  writer.write("failure_count", failure_count_);
  for (const auto& [key, count] : further_counts) writer.write(key, count);
  writer.end_line();
  print_output(output);
}

}  // namespace fieldlock::cli
