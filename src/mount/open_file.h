#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <span>

#include "fieldlock/client.h"
#include "mount/content_store.h"
#include "mount/orphan.h"

namespace fieldlock::mount {

/// The state that all descriptors of one regular file share on this mount.
///
/// The cluster's size is the file's size, and bytes beyond its written size are zeros. Writes go to the
/// content file; publishing makes its length both sizes and sets the mtime. Every read or change of
/// attributes publishes first, so a late publication cannot undo a utimes or a chmod. Once the inode is gone,
/// its attributes continue here. Methods are thread-safe, throw std::system_error, and call
/// RequestLoop::prepare_to_block where they need it.
class OpenFile {
 public:
  OpenFile(InodeId inode, Client& client, const ContentStore& store)
      : inode_(inode), client_(client), store_(store) {}
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile();

  /// The file continues with `attributes` if the inode is gone before it has read any.
  void seed_attributes(const Attributes& attributes);
  /// Checks `access_mask` against the current permissions, and opens the contents.
  void open_existing(const CallOptions& options, std::uint32_t access_mask);
  /// The creator may write whatever the mode is.
  void open_created(const CallOptions& options, const Attributes& attributes);

  /// Returns the count of bytes read, which is short only at the end of the file.
  [[nodiscard]] std::size_t read_bytes(std::span<char> buffer, std::uint64_t offset);
  /// Appends if there is no `offset`.
  [[nodiscard]] std::size_t write_bytes(std::span<const char> bytes, std::optional<std::uint64_t> offset);
  void flush_writes();
  void sync_writes();

  [[nodiscard]] Attributes read_attributes(const CallOptions& options);
  void change_attributes(const AttributeChange& change, const CallOptions& options);

  /// Notes that a name of the inode was removed, so that its contents are examined at the last close.
  void mark_unlinked() { is_unlinked_ = true; }
  [[nodiscard]] bool is_unlinked() const { return is_unlinked_; }

 private:
  [[nodiscard]] std::unique_lock<std::timed_mutex> lock_for_blocking();

  // These need `mutex_`.
  void refresh_attributes(const CallOptions& options);
  void open_contents(bool should_create);
  [[nodiscard]] bool needs_repair(const CallOptions& options);
  /// Makes the content file equal to the published file. Returns false if another mount is writing.
  bool try_repair_contents(const CallOptions& options);
  void begin_writing(const CallOptions& options);
  void publish_writes();
  [[nodiscard]] bool is_privilege_removal(const AttributeChange& change) const;
  /// Returns false if the inode is gone and its attributes continue here. Throws any other error.
  [[nodiscard]] bool accept_status(Status status);

  const InodeId inode_;
  Client& client_;
  const ContentStore& store_;
  std::atomic<bool> is_unlinked_ = false;

  std::timed_mutex mutex_;
  std::optional<Attributes> attributes_;       ///< The latest that this mount has seen.
  std::optional<CallOptions> writer_options_;  ///< Of the latest caller that opened the file for writing.
  ContentFile contents_;                       ///< Never replaced once it is open.
  std::atomic<bool> is_dirty_ = false;         ///< Changes only under `mutex_`.
  bool is_name_synced_ = false;
};

}  // namespace fieldlock::mount
