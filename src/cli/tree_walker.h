#pragma once

#include <chrono>
#include <coroutine>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "cli/completion_queue.h"
#include "cli/invocation.h"
#include "cli/maintenance/rate_limiter.h"
#include "cli/progress_display.h"
#include "common/base/task.h"

namespace fieldlock::cli {

[[nodiscard]] std::string format_json_row(std::string_view path, const Result<AnyReply>& result,
                                          const std::optional<std::string>& target = std::nullopt);

struct TreeEntry {
  Location
      location;  ///< Below an operand, the parent's handle and a name, so that no symlink is ever followed.
  Attributes attributes;
  std::uint32_t depth = 0;            ///< 0 for an operand.
  const TreeEntry* parent = nullptr;  ///< Null for an operand. Valid until the visit of this entry ends.
  std::uint64_t id = 0;               ///< Unique among the entries below an operand, whose id is 0.
  bool may_vanish = false;            ///< For an operand: its removal by another client is no error.

  /// For output only. Entries store no path, because their paths together are quadratic in the depth.
  [[nodiscard]] std::string build_path() const;
  [[nodiscard]] bool is_directory() const { return attributes.type == FileType::directory; }
};

/// Runs the coroutines of a recursive command on one thread, with a bounded number of calls in flight.
class TreeWalker {
 public:
  using Visitor = std::function<Task<>(TreeEntry)>;

  /// Concurrent child tasks of one coroutine, which must await wait_for_tasks before it ends.
  class TaskGroup {
   public:
    explicit TaskGroup(TreeWalker& walker) : walker_(&walker) {}
    /// Spawns `task` if the walker is below its limit, else runs it to its end. Nothing waits for a free
    /// slot, so nested groups cannot deadlock.
    Task<> start_task(Task<> task);
    Task<> wait_for_tasks();

   private:
    Task<> run_spawned(Task<> task);

    TreeWalker* walker_;
    std::size_t running_count_ = 0;
    std::coroutine_handle<> waiter_;
  };

  TreeWalker(const Invocation& invocation, std::string_view command_name, bool is_quiet)
      : TreeWalker(invocation, invocation.open_session(), command_name, is_quiet) {}
  /// `client` must hold the only reference to its Cluster.
  TreeWalker(const Invocation& invocation, Client client, std::string_view command_name, bool is_quiet);

  /// Returns the credentials with which the servers run the calls.
  [[nodiscard]] Credentials get_effective_credentials() const {
    return client_.get_effective_credentials(options_.credentials);
  }

  [[nodiscard]] Client& get_client() { return client_; }
  [[nodiscard]] const CallOptions& get_call_options() const { return options_; }
  [[nodiscard]] ProgressDisplay& get_progress() { return progress_; }
  /// For a command whose tasks hold no listing.
  void set_max_task_count(std::size_t task_count) { max_task_count_ = task_count; }

  /// Runs `task` to its end, and shows progress meanwhile.
  void run_task(Task<> task);

  template <class Request>
  Task<Result<typename Request::Reply>> call(Request request) {
    return wait_for_callback<typename Request::Reply>(
        [this, request = std::move(request)](auto callback) mutable {
          client_.call_async(std::move(request), options_, std::move(callback));
        });
  }

  /// Runs `start_operation(Callback<Value>)`, and returns the result that any thread passes to the callback.
  template <class Value>
  Task<Result<Value>> wait_for_callback(auto start_operation) {
    std::optional<Result<Value>> result;
    std::coroutine_handle<> waiter;
    start_operation(completions_.make_callback<Value>([&](Result<Value> value) {
      result.emplace(std::move(value));
      waiter.resume();
    }));
    co_await Suspension{.waiter = &waiter};
    co_return std::move(*result);
  }

  [[nodiscard]] Task<Result<TreeEntry>> find_operand(std::string path, Groups groups, bool follow);

  /// Looks the name of `entry` up again, and replaces its attributes. A listing can be minutes old, and needs
  /// no search permission, so its inode numbers must not be used as handles without this. Reports an error,
  /// and returns false then.
  [[nodiscard]] Task<bool> refresh_entry(TreeEntry& entry, Groups groups = Groups::none);

  /// Visits the entries of `directory` concurrently, and waits for all visits. Returns the listing's error.
  [[nodiscard]] Task<Result<void>> visit_children(const TreeEntry& directory, Groups groups, Visitor visit);

  /// Counts `entry` as done, or reports the error. Another client's removal of an entry below an operand is
  /// none.
  template <class Reply>
  void record_result(const TreeEntry& entry, const Result<Reply>& result) {
    if (result) {
      count_entry();
    } else {
      report_entry_error(entry, result.error());
    }
  }
  void count_entry() {
    add_progress(1);
    pace_entry();
  }
  void add_progress(std::uint64_t entry_count) { entry_count_ += entry_count; }
  /// Blocks while the calls of this method are ahead of Invocation::max_entries_per_second.
  void pace_entry();
  void report_entry_error(const TreeEntry& entry, const Error& error);
  void report_error(std::string_view path, const Error& error);
  void print_output(std::string_view text);
  /// With --json, each later error is also a line of standard output. For commands without a summary.
  void enable_error_rows() { prints_error_rows_ = is_json_; }

  /// Prints the counts on standard error, and with --json on standard output, followed by `further_counts`.
  void print_summary(std::initializer_list<std::pair<std::string_view, std::uint64_t>> further_counts = {});
  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }
  [[nodiscard]] int get_exit_code() const { return failure_count_ == 0 ? 0 : 1; }

 private:
  struct Suspension : std::suspend_always {
    std::coroutine_handle<>* waiter = nullptr;
    void await_suspend(std::coroutine_handle<> handle) const { *waiter = handle; }
  };

  std::string command_name_;
  bool is_json_;
  bool prints_error_rows_ = false;
  CallOptions options_;
  RateLimiter limiter_;
  CompletionQueue completions_;
  Client client_;
  ProgressDisplay progress_;
  std::uint64_t last_entry_id_ = 0;
  std::uint64_t entry_count_ = 0;
  std::uint64_t failure_count_ = 0;
  Status first_failure_ = Status::ok;
  std::size_t active_task_count_ = 1;  ///< Tasks that are not waiting for their group.
  /// Each active task has at most one call in flight, and one page of entries for each level of its depth.
  std::size_t max_task_count_ = 256;
  TaskScope tasks_;
};

}  // namespace fieldlock::cli
