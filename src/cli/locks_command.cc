#include <cstdlib>
#include <optional>
#include <ranges>

#include "cli/monitoring_commands.h"
#include "cli/terminal_text.h"
#include "common/json/terminal_escape.h"
#include "common/protocol/inspection_text.h"
#include "fieldlock/file_locks.h"

namespace fieldlock::cli {
namespace {

/// The other locks are reported without a quorum, so the file locks must not delay them for long.
constexpr std::chrono::milliseconds file_lock_timeout{5000};

struct LocksArguments {
  Location location;
  std::uint32_t max_holder_count = 10;
};

/// An absent name has a lock too, on which a create may wait. The session ends before the locks are
/// inspected, so that it is no holder.
LockSelection resolve_path(const Cluster& cluster, const std::string& path, const CallOptions& options) {
  Client client = get_value_or_throw(cluster.open_session());
  LockSelection selection;
  const auto stat = client.call(Stat{.location = path, .groups = Groups::none}, options);
  if (stat) {
    selection = {stat->attributes.inode, get_applicable_groups(stat->attributes.type)};
  } else if (stat.error().status != Status::not_found) {
    throw CommandError{fmt::format("locks {}: {}", escape_for_terminal(path), describe_error(stat.error()))};
  }
  const std::filesystem::path name_path = path.substr(0, path.find_last_not_of('/') + 1);
  const std::string name = name_path.filename();
  if (name.empty() || name == "." || name == "..") {
    if (stat) return selection;
  } else if (const auto parent = client.stat(name_path.parent_path().string(), Groups::none, options)) {
    return {selection.inode, selection.groups, parent->attributes.inode, name};
  }
  throw CommandError{fmt::format("locks {}: its directory cannot be resolved", escape_for_terminal(path))};
}

void write_holder(JsonWriter& writer, const LockHolder& holder) {
  writer.write("kind", get_holder_kind_name(holder.kind));
  writer.write("server", holder.server);
  write_client(writer, holder.client);
  writer.write("is_exclusive", holder.is_exclusive);
  writer.write("is_recalled", holder.is_recalled);
  if (holder.kind == HolderKind::grant) writer.write("lease_remaining_ms", holder.lease_remaining_ms);
}

void write_waiter(JsonWriter& writer, const LockWaiter& waiter) {
  write_client(writer, waiter.client);
  writer.write("reason", get_wait_reason_name(waiter.reason));
  writer.write("wait_ms", waiter.wait_ms);
  write_objects(writer, "blocked_by", waiter.blockers, write_holder);
}

void write_lock(JsonWriter& writer, const LockReport& lock) {
  writer.write("lock", get_lock_name(lock.group));
  writer.write("inode", lock.inode);
  writer.write("state", get_lock_state_name(lock.state));
  writer.write("holder_count", lock.holder_count);
  writer.write("waiter_count", lock.waiter_count);
  write_objects(writer, "holders", lock.holders, write_holder);
  write_objects(writer, "waiters", lock.waiters, write_waiter);
}

std::string format_lock(const LockReport& lock, std::size_t max_holder_count) {
  std::string text = fmt::format("{}: {}\n", get_lock_name(lock.group), get_lock_state_name(lock.state));
  const auto add_omission = [&](std::uint64_t count, std::string_view noun) {
    if (count > 0) text += fmt::format("  and {} more {}\n", count, noun);
  };
  const std::size_t holder_count = std::min(lock.holders.size(), max_holder_count);
  for (std::size_t index = 0; index < holder_count; ++index)
    text += fmt::format("  holder: {}\n", describe_holder(lock.holders[index]));
  add_omission(lock.holder_count - holder_count, "holders");
  for (const LockWaiter& waiter : lock.waiters) {
    text += fmt::format("  waiter: {}, for {} ms ({})\n", describe_client(waiter.client), waiter.wait_ms,
                        get_wait_reason_name(waiter.reason));
    for (const LockHolder& blocker : waiter.blockers)
      text += fmt::format("    blocked by: {}\n", describe_holder(blocker));
  }
  add_omission(lock.waiter_count - lock.waiters.size(), "waiters");
  return text;
}

std::string_view get_kind_name(const FileLock& lock) {
  return lock.kind == FileLockKind::flock ? "flock" : "fcntl";
}

void write_file_lock(JsonWriter& writer, const FileLockEntry& entry) {
  writer.write("kind", get_kind_name(entry.lock));
  writer.write("is_exclusive", entry.lock.mode == FileLockMode::exclusive);
  writer.write("start", entry.lock.start);
  writer.write("length", entry.lock.length);
  writer.write("owner_pid", entry.lock.pid);
  write_client(writer, entry.client);
}

void write_file_locks(JsonWriter& writer, const FileLockReport& report) {
  writer.write_key("file_locks");
  writer.begin_object();
  writer.write("holder_count", report.holder_count);
  writer.write("waiter_count", report.waiter_count);
  write_objects(writer, "holders", report.holders, write_file_lock);
  write_objects(writer, "waiters", report.waiters, [](JsonWriter& waiter_writer, const FileLockEntry& entry) {
    write_file_lock(waiter_writer, entry);
    waiter_writer.write("wait_ms", entry.wait_ms);
  });
  writer.end_object();
}

std::string describe_file_lock(const FileLockEntry& entry) {
  const FileLock& lock = entry.lock;
  std::string text = fmt::format("{} {}", lock.mode == FileLockMode::exclusive ? "exclusive" : "shared",
                                 get_kind_name(lock));
  if (lock.kind == FileLockKind::range) {
    text += fmt::format(" lock of bytes {} to {}", lock.start,
                        lock.length == 0 ? "the end" : std::to_string(lock.start + lock.length - 1));
  }
  return fmt::format("{}, pid {} through {}", text, lock.pid, describe_client(entry.client));
}

std::string format_file_locks(const FileLockReport& report, std::size_t max_entry_count) {
  if (report.holder_count + report.waiter_count == 0) return "";
  std::string text =
      fmt::format("file locks: {} held, {} awaited\n", report.holder_count, report.waiter_count);
  for (const FileLockEntry& holder : report.holders | std::views::take(max_entry_count))
    text += fmt::format("  holder: {}\n", describe_file_lock(holder));
  for (const FileLockEntry& waiter : report.waiters | std::views::take(max_entry_count))
    text += fmt::format("  waiter: {}, for {} ms\n", describe_file_lock(waiter), waiter.wait_ms);
  return text;
}

/// Returns nothing for any inode but a regular file.
std::optional<FileLockReport> read_file_locks(const Cluster& cluster, const LockSelection& selection) {
  if ((selection.groups & Groups::size) == Groups::none) return std::nullopt;
  Client client = get_value_or_throw(cluster.open_session());
  Result<FileLockReport> report =
      FileLocks{client}.list_locks(selection.inode, {.timeout = file_lock_timeout});
  if (report) return std::move(*report);
  if (report.error().status == Status::retry)
    print_diagnostic("fieldlock", "the file's shard did not report its file locks");
  return std::nullopt;
}

int run_locks(const LocksArguments& arguments, const Invocation& invocation) {
  const Cluster cluster = invocation.open_cluster();
  CallOptions options = invocation.get_call_options();
  // The command is for administrators, who may assert root.
  options.credentials = {};
  const LockSelection selection = resolve_path(cluster, arguments.location.path, options);
  const auto locks = get_value_or_throw(cluster.inspect_locks(selection));
  const std::optional<FileLockReport> file_locks = read_file_locks(cluster, selection);
  print_report(
      invocation, locks.silent_servers,
      [&](JsonWriter& writer) {
        write_objects(writer, "locks", locks.value, write_lock);
        if (file_locks) write_file_locks(writer, *file_locks);
      },
      [&] {
        std::string text = selection.groups == Groups::none
                               ? "The name is absent.\n"
                               : fmt::format("inode {}\n", std::to_underlying(selection.inode));
        for (const LockReport& lock : locks.value) text += format_lock(lock, arguments.max_holder_count);
        if (file_locks) text += format_file_locks(*file_locks, arguments.max_holder_count);
        return text;
      });
  return EXIT_SUCCESS;
}

}  // namespace

void add_locks_command(CommandLine& command_line) {
  command_line.add_command<LocksArguments>(
      command_line.get_app(),
      {"locks", monitoring_section, "Show the state, holders and waiters of the locks of a path",
       "locks /out/a.bam"},
      run_locks, [&](const Command& command, LocksArguments& arguments) {
        command.add_path("PATH", arguments.location);
        command.add_count("--limit", arguments.max_holder_count,
                          "Holders of each lock in the text (default: 10)");
        add_report_options(command, command_line);
        command.add_count("--timeout-ms", command_line.get_invocation().timeout_ms,
                          "Timeout of the lookup of PATH (default: 30000)");
      });
}

}  // namespace fieldlock::cli
