#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "fieldlock/client.h"
#include "mount/directory_path/content_store.h"
#include "mount/directory_path/removal_reader.h"

namespace fieldlock::mount {

/// This mount's latest view of one regular file in the cluster, with a read-only descriptor of its contents.
/// Once the inode is removed, the file is an orphan, whose attributes continue here. Not thread-safe. Methods
/// throw std::system_error.
class PublishedFile {
 public:
  PublishedFile(InodeId inode, Client& client, const ContentStore& store, RemovalReader& removals)
      : inode_(inode), client_(client), store_(store), removals_(removals) {}

  [[nodiscard]] InodeId get_inode() const { return inode_; }
  [[nodiscard]] Client& get_client() const { return client_; }
  [[nodiscard]] const ContentStore& get_store() const { return store_; }
  [[nodiscard]] bool is_orphan() const { return is_orphan_; }
  /// Returns whether the orphan's size comes from its removal record.
  [[nodiscard]] bool has_final_size() const { return has_final_size_; }

  /// If attributes are known already, takes only those of `groups` that are newer.
  void seed_attributes(const Attributes& attributes, Groups groups);
  /// Returns whether the content state outlasts its writer, whose release otherwise restores the default one.
  [[nodiscard]] bool has_permanent_state() const;
  [[nodiscard]] bool has_attributes() const { return attributes_.has_value(); }
  // These need seed_attributes or refresh_attributes first.
  [[nodiscard]] Attributes& get_attributes() { return *attributes_; }
  [[nodiscard]] SizeGroup& get_size_group() { return *attributes_->size; }

  /// Returns whether the client's cache had the attributes.
  bool refresh_attributes(const CallOptions& options);
  void refresh_ownership(const CallOptions& options);

  /// Returns the current generation, or null if the store has no such file. It opens the file again after
  /// each change, which revalidates the cache of a network file system.
  [[nodiscard]] std::shared_ptr<const ContentFile> open_contents();
  /// The same, for a change that the attributes do not show.
  [[nodiscard]] std::shared_ptr<const ContentFile> reopen_contents();
  [[nodiscard]] bool has_open_contents() const { return contents_ != nullptr; }
  /// Returns the content file of which this object has a descriptor.
  [[nodiscard]] std::optional<ContentId> find_open_content() const;
  /// Gives an empty file a descriptor too, so that what another mount appends outlasts the file's deletion.
  /// Each later refresh repeats that. Throws nothing.
  void open_empty_contents();

  [[nodiscard]] Status send_request(const SetSize& request, const CallOptions& options);
  /// Sends `step` as a caller that has the file open for writing.
  [[nodiscard]] Status send_step(const write_lock::Step& step, std::uint64_t size,
                                 const CallOptions& options);
  /// Returns whether `status` is ok. The inode's removal and Status::lock_lost return false; other errors
  /// throw.
  bool accept_status(Status status);

 private:
  void become_orphan();
  /// Only the content file's length shows the appends that no mount has published.
  void include_content_tail();

  const InodeId inode_;
  Client& client_;
  const ContentStore& store_;
  RemovalReader& removals_;
  std::optional<Attributes> attributes_;
  bool is_orphan_ = false;
  bool has_final_size_ = false;
  bool should_open_empty_contents_ = false;

  /// Linux's NFS client keeps its cached pages of a file that is open for writing, so this one is not.
  std::shared_ptr<const ContentFile> contents_;
  std::uint64_t opened_generation_ = 0;
  std::int64_t opened_ctime_ns_ = 0;
  std::optional<ContentFile::Metadata> opened_metadata_;  ///< Read after the change of opened_ctime_ns_.
};

/// Returns how many bytes of a content file of `length` are written bytes, published or not.
[[nodiscard]] inline std::uint64_t get_valid_length(const SizeGroup& group, std::uint64_t length) {
  return group.content.is_tail_valid ? group.recovery.limit_length(length) : group.written_size;
}

/// Returns whether the content file may have bytes that a truncation has removed from the file.
[[nodiscard]] inline bool may_have_truncated_bytes(const SizeGroup& group) {
  return !group.content.is_tail_valid || group.recovery.tail_end_offset != 0;
}

}  // namespace fieldlock::mount
