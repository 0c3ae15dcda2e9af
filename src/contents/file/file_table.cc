#include "contents/file/file_table.h"

#include <algorithm>

namespace fieldlock::contents {
namespace {

/// A full buffer makes all files publish, at most this often.
constexpr Duration pressure_interval = 100ms;
constexpr Duration open_file_access_interval = 6h;

}  // namespace

FileTable::FileTable(FileEnvironment environment, const FileOptions& options)
    : context_(std::move(environment), options) {
  context_.calls.set_recall_handler(
      [post = context_.post_action, table = std::weak_ptr{self_}](const LeaseRecall& recall) {
        post([table, recall] {
          if (const auto self = table.lock()) (*self)->handle_recall(recall);
        });
      });
  tasks_.spawn(record_open_files_periodically());
}

Task<> FileTable::record_open_files_periodically() {
  while (true) {
    co_await sleep_for(context_.scheduler, open_file_access_interval);
    for (auto entry = files_.begin(); entry != files_.end();) {
      const InodeId inode = entry->first;
      if (const Credentials* credentials = entry->second.file->find_read_credentials())
        co_await accesses_.send_step(inode, {}, *credentials);
      entry = files_.upper_bound(inode);
    }
  }
}

FileTable::Entry& FileTable::get_entry(InodeId inode) {
  Entry& entry = files_[inode];
  if (!entry.file)
    entry.file = std::make_unique<ContentFile>(context_, inode, [this, inode] { schedule_removal(inode); });
  return entry;
}

ContentFile& FileTable::add_user(InodeId inode) {
  Entry& entry = get_entry(inode);
  ++entry.user_count;
  return *entry.file;
}

void FileTable::remove_user(InodeId inode) {
  if (Entry& entry = files_.at(inode); --entry.user_count == 0) entry.file->abandon();
}

void FileTable::schedule_removal(InodeId inode) {
  if (files_.at(inode).user_count != 0) return;
  if (removal_candidates_.empty()) removal_timer_ = {context_.scheduler, 0s, [this] { remove_idle_files(); }};
  removal_candidates_.push_back(inode);
}

void FileTable::remove_idle_files() {
  for (const InodeId inode : std::exchange(removal_candidates_, {})) {
    const auto entry = files_.find(inode);
    if (entry != files_.end() && entry->second.user_count == 0 && entry->second.file->is_idle())
      files_.erase(entry);
  }
  changed_.notify_all();
}

std::uint64_t FileTable::begin_creation() { return *pending_creations_.insert(++creation_count_).first; }

void FileTable::end_creation(std::uint64_t creation_id) {
  pending_creations_.erase(creation_id);
  changed_.notify_all();
}

// A recall can overtake the reply to the create that took the lock.
void FileTable::handle_recall(const LeaseRecall& recall) {
  if (has_paused_recalls_ && recall.kind == RecallKind::release) return;
  const auto entry = files_.find(recall.inode);
  const bool is_known = entry != files_.end() && entry->second.file->get_last_generation() != 0;
  if (recall.generation == 1 && !is_known && !pending_creations_.empty()) {
    if (awaited_creations_.insert(recall.inode).second) tasks_.spawn(dispatch_after_creations(recall));
    return;
  }
  get_entry(recall.inode).file->handle_recall(recall);
}

Task<> FileTable::dispatch_after_creations(LeaseRecall recall) {
  context_.record("file.recall_awaited_creation");
  const std::uint64_t last_creation_id = creation_count_;
  while (!pending_creations_.empty() && *pending_creations_.begin() <= last_creation_id) {
    const auto entry = files_.find(recall.inode);
    if (entry != files_.end() && entry->second.file->get_last_generation() != 0) break;
    co_await changed_.wait(context_.scheduler);
  }
  awaited_creations_.erase(recall.inode);
  get_entry(recall.inode).file->handle_recall(recall);
}

Task<> FileTable::wait_for_buffer_space(ContentFile& file) {
  while (!file.has_buffer_space()) {
    context_.record("file.writer_waited");
    if (file.lacks_space()) {
      // The write fails only if a new attempt does.
      const Future<FileResult<>> attempt = file.flush_changes();
      if (!co_await attempt) co_return;
      continue;
    }
    file.request_publication();
    const TimePoint now = context_.scheduler.get_time();
    if (context_.buffered_bytes >= context_.writer_limit_bytes &&
        (!last_pressure_time_ || now >= *last_pressure_time_ + pressure_interval)) {
      last_pressure_time_ = now;
      for (auto& [inode, entry] : files_) entry.file->request_publication();
    }
    co_await context_.buffer_waiters.wait(context_.scheduler);
  }
}

Task<FileResult<>> FileTable::flush_all() {
  std::vector<Future<FileResult<>>> commits;
  for (auto& [inode, entry] : files_) {
    if (entry.file->get_state().has_unpublished_changes) commits.push_back(entry.file->flush_changes());
  }
  FileResult<> first_result;
  for (const Future<FileResult<>>& commit : commits) {
    FileResult<> result = co_await commit;
    if (first_result) first_result = std::move(result);
  }
  const auto is_releasing = [](const auto& entry) {
    return entry.second.user_count == 0 && entry.second.file->may_hold_lock();
  };
  while (std::ranges::any_of(files_, is_releasing)) co_await changed_.wait(context_.scheduler);
  co_return first_result;
}

}  // namespace fieldlock::contents
