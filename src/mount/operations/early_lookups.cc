#include "mount/operations/early_lookups.h"

#include <filesystem>

#include "common/protocol/permissions.h"
#include "mount/caller/caller_state.h"
#include "mount/operations/file_system.h"

namespace fieldlock::mount {
namespace {

constexpr Duration contention_duration = 1s;

}  // namespace

void EarlyLookup::set_result(Result<AnyReply> result) {
  std::unique_lock lock{mutex_};
  if (!callback_) {
    result_ = std::move(result);
    return;
  }
  lock.unlock();
  callback_(std::move(result));
}

void EarlyLookup::wait_for_result(Callback<AnyReply> callback) {
  std::unique_lock lock{mutex_};
  if (!result_) {
    callback_ = std::move(callback);
    return;
  }
  lock.unlock();
  callback(std::move(*result_));
}

EarlyLookups::Activity& EarlyLookups::get_activity(InodeId directory) {
  return activities_.at(std::to_underlying(directory) % activities_.size());
}

void EarlyLookups::record_change(InodeId directory, pid_t thread_id, TimePoint time) {
  const std::scoped_lock lock{mutex_};
  Activity& activity = get_activity(directory);
  if (activity.directory != directory) activity = {directory, thread_id};
  if (std::exchange(activity.thread_id, thread_id) != thread_id)
    activity.contention_end_time = time + contention_duration;
}

bool EarlyLookups::is_contended(InodeId directory, TimePoint time) {
  const std::scoped_lock lock{mutex_};
  const Activity& activity = get_activity(directory);
  return activity.directory == directory && time < activity.contention_end_time;
}

// A wrong result only costs a call, so a path counts as one in `directory` if its parent has the same name.
std::optional<std::string> EarlyLookups::find_new_name(const Request& request, InodeId directory,
                                                       CallSite site) {
  const pid_t thread_id = request.deadline.caller_thread_id;
  const auto names = request.file_system.directories.find_names(directory);
  const auto is_in_directory = [&](const std::filesystem::path& path) {
    const std::filesystem::path parent_name = path.parent_path().filename();
    return !names || parent_name.empty() || parent_name == "." || parent_name == names->latest.name;
  };
  // Reading the caller's memory waits for the lock of its address space.
  RequestLoop::prepare_to_block();
  std::optional<std::string> path;
  if (site == CallSite::path_walk) {
    path = find_created_path(thread_id);
  } else if (std::optional<RenameCall> call = find_rename_call(thread_id)) {
    if (is_in_directory(call->source_path) && !source_walks_.take_value(thread_id)) {
      source_walks_.put_value(thread_id, true);
    } else {
      path = std::move(call->target_path);
    }
  }
  if (!path || !is_in_directory(*path)) return std::nullopt;
  return std::filesystem::path{*path}.filename();
}

void EarlyLookups::record_getattr(const Request& request, InodeId directory, CallSite site) {
  // It lies between the walk and the lookup of a create, and no other lookup can follow it directly.
  if (site == CallSite::open_check) return;
  const pid_t thread_id = request.deadline.caller_thread_id;
  std::ignore = lookups_.take_value(thread_id);
  if ((site != CallSite::path_walk && site != CallSite::rename_walk) ||
      !is_contended(directory, request.start_time))
    return;
  if (!is_root(request.file_system.client.get_effective_credentials({}))) return;
  const std::optional<std::string> name = find_new_name(request, directory, site);
  if (!name || name->empty()) return;
  const auto lookup = std::make_shared<EarlyLookup>(EntryName{directory, *name});
  lookups_.put_value(thread_id, lookup);
  CallOptions options = request.get_root_options();
  options.timeout = request.deadline.get_remaining_time();
  request.file_system.client.execute_async(make_lookup_call(lookup->get_name()), options,
                                           std::bind_front(&EarlyLookup::set_result, lookup));
}

std::shared_ptr<EarlyLookup> EarlyLookups::take_lookup(pid_t thread_id, const EntryName& name) {
  std::optional<std::shared_ptr<EarlyLookup>> lookup = lookups_.take_value(thread_id);
  if (!lookup) return nullptr;
  std::ignore = source_walks_.take_value(thread_id);
  if ((*lookup)->get_name() == name) return std::move(*lookup);
  // The lookup of a rename's source precedes that of its target.
  lookups_.put_value(thread_id, std::move(*lookup));
  return nullptr;
}

}  // namespace fieldlock::mount
