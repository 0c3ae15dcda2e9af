#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <deque>
#include <map>

#include "history/change_log.h"
#include "history/register.h"

namespace fieldlock::history {

/// Stands for every untracked file.
inline constexpr InodeId any_file{~std::uint64_t{0}};

/// Returns the number that stands for the inode that call `index` creates, if no reply names that inode.
constexpr InodeId make_placeholder_inode(CallIndex index) {
  return InodeId{std::to_underlying(any_file) - 1 - index};
}
constexpr bool is_placeholder_inode(InodeId inode) { return inode >= make_placeholder_inode(no_call); }

/// Returns the mode bits that the model follows: all but the setuid bit, and a non-directory's setgid bit.
constexpr std::uint32_t get_tracked_mode(std::uint32_t mode, FileType type) {
  return mode & (type == FileType::directory ? 03777U : 01777U);
}

enum class Statistic : std::uint8_t { file_count, subdirectory_count, byte_count };
inline constexpr std::size_t statistic_count = 3;

struct InodeModel {
  FileType type = FileType::file;
  /// Too many renames of this file were concurrent to follow it. Its attributes are no longer checked.
  bool is_untracked = false;
  /// Too many changes of its links were concurrent. Its bytes and its parent are no longer checked.
  bool has_untracked_links = false;
  bool is_retained = false;  ///< It has contents, so it can outlive its last name.
  std::string_view link_target;
  std::vector<InodeId> parents;  ///< Directories that may ever have held it.
  std::vector<std::string_view> xattr_names;
};

struct DirectoryModel {
  std::array<CounterBounds, statistic_count> statistics;
  ChangeLog changes;
  bool has_untracked_bytes = false;
  std::vector<Register*> names;                       ///< Names that may ever have been present.
  absl::flat_hash_set<Register*> subdirectory_names;  ///< Those that may ever have held a directory.

  [[nodiscard]] CounterBounds& get_bounds(Statistic statistic) {
    return statistics.at(std::to_underlying(statistic));
  }
};

/// What links and unlinks have added to a non-directory's first link. It stays exact where the sets of links
/// are too many to track.
struct LinkCountModel {
  CounterBounds bounds;
  ChangeLog changes;
};

/// The values that mutations may have given to any untracked file.
struct UntrackedWrites {
  absl::flat_hash_set<std::uint32_t> uids;
  absl::flat_hash_set<std::uint32_t> gids;
  absl::flat_hash_set<std::uint32_t> modes;
  absl::flat_hash_set<std::uint64_t> sizes;
};

/// Every state that the namespace may have had up to the time of the sweep.
class Model {
 public:
  Model();

  /// Returns false if `inode` was already added.
  bool add_inode(InodeId inode, FileType type, std::string_view link_target = {});
  void retain_inode(InodeId inode) { inodes_.at(inode).is_retained = true; }
  /// Records that replies name the inode `placeholder` as `number`.
  void identify_placeholder(InodeId placeholder, InodeId number) {
    placeholders_.emplace(number, placeholder);
  }
  /// Returns the placeholders that may have been created.
  [[nodiscard]] const std::vector<InodeId>& get_possible_placeholders() const {
    return possible_placeholders_;
  }
  [[nodiscard]] UntrackedWrites& get_untracked_writes() { return untracked_writes_; }
  /// Returns the normalized inode that replies and handles name as `number`, if the model knows it.
  [[nodiscard]] std::optional<InodeId> find_inode(InodeId number) const;
  [[nodiscard]] const InodeModel& get_inode(InodeId inode) const { return inodes_.at(inode); }
  [[nodiscard]] DirectoryModel& get_directory(InodeId directory) { return directories_[directory]; }
  [[nodiscard]] LinkCountModel& get_link_count(InodeId inode) { return link_counts_[inode]; }
  [[nodiscard]] Register& get_register(const RegisterKey& key);

  /// Returns the part of `group` that the model follows.
  [[nodiscard]] Ownership to_ownership(const OwnershipGroup& group, FileType type);

  /// Adds a version whose writer started at `start`.
  Version& add_version(Register& owner, Value value, CallIndex writer, Time start);

  /// Returns false if `inode` is no regular file, or is already untracked.
  bool stop_tracking(InodeId inode);
  /// Returns false if `inode` is a directory, or its links are already untracked.
  bool stop_tracking_links(InodeId inode);
  /// Expires the versions of a non-directory's `links` that disagree with a name whose binding is certain.
  void expire_contradicted_links(Register& links, Time now);
  [[nodiscard]] bool has_untracked_links(InodeId inode) const { return get_inode(inode).has_untracked_links; }
  /// Returns whether `key` is an attribute of an untracked file.
  [[nodiscard]] bool is_untracked(const RegisterKey& key) const {
    return key.field == Field::links ? has_untracked_links(key.inode) : normalize(key.inode) == any_file;
  }
  /// Returns any_file for an untracked file, else `inode`.
  [[nodiscard]] InodeId normalize(InodeId inode) const;
  [[nodiscard]] bool is_same_value(const Value& left, const Value& right) const;
  /// Returns whether a reply may name `observed` for a name that holds `modeled`.
  [[nodiscard]] bool matches_inode(InodeId modeled, const Attributes& observed) const;

  /// Returns the tracked inodes that have a name in every possible state from `since` on.
  [[nodiscard]] std::vector<InodeId> list_existing_inodes(Time since);

 private:
  void add_initial_version(Register& owner, Value value);
  void record_binding(Register& name, InodeId inode);

  absl::node_hash_map<RegisterKey, Register> registers_;
  std::deque<Version> versions_;
  absl::flat_hash_map<InodeId, InodeModel> inodes_;
  absl::node_hash_map<InodeId, DirectoryModel> directories_;
  absl::node_hash_map<InodeId, LinkCountModel> link_counts_;
  absl::flat_hash_set<const Register*> bound_names_;
  absl::flat_hash_map<InodeId, InodeId> placeholders_;  ///< By inode number.
  std::vector<InodeId> possible_placeholders_;
  UntrackedWrites untracked_writes_;
  std::map<std::pair<Acl, Acl>, std::shared_ptr<const OwnershipExtension>> shared_acls_;
  bool has_untracked_file_ = false;
};

}  // namespace fieldlock::history
