#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <set>
#include <vector>

#include "contents/file/access_recorder.h"
#include "contents/file/content_file.h"

namespace fieldlock::contents {

/// The files of one client. It is single-threaded and deterministic. Destroying it acts as a crash.
class FileTable {
 public:
  /// Becomes the recall handler of `environment.calls`.
  FileTable(FileEnvironment environment, const FileOptions& options);
  FileTable(const FileTable&) = delete;
  FileTable& operator=(const FileTable&) = delete;
  ~FileTable() = default;

  /// The file stays until the matching remove_user, and then until its publications have ended.
  [[nodiscard]] ContentFile& add_user(InodeId inode);
  void remove_user(InodeId inode);

  /// These enclose a create that takes a write lock, and its ContentFile::adopt_creation.
  [[nodiscard]] std::uint64_t begin_creation();
  void end_creation(std::uint64_t creation_id);

  Task<> wait_for_buffer_space(ContentFile& file);
  /// Publishes the changes of all files, and waits for the release of the locks of those without a user.
  Task<FileResult<>> flush_all();

  // ContentService describes these. They are in saved_files.cc.
  [[nodiscard]] FileResult<bool> shrink_buffers();
  void restore_buffer_limit();
  void set_recalls_paused(bool is_paused) { has_paused_recalls_ = is_paused; }
  [[nodiscard]] bool try_settle_files();
  [[nodiscard]] std::vector<SavedFile> save_files() const;

  [[nodiscard]] FileContext& get_context() { return context_; }
  [[nodiscard]] AccessRecorder& get_access_recorder() { return accesses_; }
  [[nodiscard]] std::size_t get_file_count() const { return files_.size(); }

 private:
  struct Entry {
    std::unique_ptr<ContentFile> file;
    std::size_t user_count = 0;
  };

  Entry& get_entry(InodeId inode);
  void handle_recall(const LeaseRecall& recall);
  Task<> dispatch_after_creations(LeaseRecall recall);
  void schedule_removal(InodeId inode);
  void remove_idle_files();
  /// A file that stays open counts as read, because reads of cached pages do not reach this client.
  Task<> record_open_files_periodically();

  FileContext context_;
  AccessRecorder accesses_{context_};
  bool has_paused_recalls_ = false;
  std::shared_ptr<FileTable*> self_ = std::make_shared<FileTable*>(this);
  std::set<std::uint64_t> pending_creations_;
  std::uint64_t creation_count_ = 0;
  std::set<InodeId> awaited_creations_;
  std::optional<TimePoint> last_pressure_time_;
  std::vector<InodeId> removal_candidates_;
  Timer removal_timer_;
  WaitQueue changed_;
  absl::btree_map<InodeId, Entry> files_;
  TaskScope tasks_;
};

}  // namespace fieldlock::contents
