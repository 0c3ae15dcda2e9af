#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "client/grant_cache.h"
#include "common/protocol/client_messages.h"
#include "fieldlock/requests.h"

namespace fieldlock::client {

enum class WalkGoal : std::uint8_t {
  /// The inode, with WalkOptions::selection.
  inode,
  /// The inode if its binding is cached, else its directory and name.
  inode_or_name,
  /// The last component and its directory. The search check on that directory is left to the server if the
  /// component is a valid name without a trailing slash.
  parent,
  /// Like `parent`, but always with the search check.
  searched_parent,
};

struct WalkOptions {
  WalkGoal goal = WalkGoal::inode;
  bool follow = true;  ///< Whether a symlink in the last component is followed.
  Selection selection;
  Groups optional_groups = Groups::none;  ///< Of `selection`. They alone cause no read.
  bool reserves_names = false;            ///< See Stat.
};

[[nodiscard]] inline bool is_same_user(const Credentials& left, const Credentials& right) {
  return left.uid == right.uid && left.gid == right.gid &&
         left.supplementary_gids == right.supplementary_gids;
}

/// The directory that the latest walk of one thread reached on cached grants alone. A walk with the same
/// prefix and credentials continues from there while those grants are held.
struct ResolvedPrefix {
  std::uint64_t directory_version = 0;  ///< Of the GrantCache.
  InodeId base{};
  InodeId directory{};
  std::string path;  ///< Ends with a slash.
  Credentials credentials;
};

/// Resolves a Location as Linux does. It performs no I/O: it runs on cached grants until it needs a read, and
/// continues when it gets the answer. Without symlinks and reads it allocates only to grow the
/// ResolvedPrefix.
class PathWalk {
 public:
  /// `location` and `credentials` must outlive the walk.
  PathWalk(const Location& location, const Credentials& credentials, const WalkOptions& options);
  PathWalk(const PathWalk&) = delete;
  PathWalk& operator=(const PathWalk&) = delete;

  /// Returns the final status, or nothing if the walk needs the answer to make_read. `prefix` may be null.
  [[nodiscard]] std::optional<Status> advance(const GrantCache& cache, ResolvedPrefix* prefix, TimePoint now);

  /// Makes the walk read every further component from the server.
  void bypass_cache() { uses_cache_ = false; }

  /// A lookup includes the names that follow it, unless `reserves_name` is set.
  [[nodiscard]] ReadCall make_read(bool reserves_name) const;
  /// Returns whether the read concerns an ancestor, which other calls probably need too.
  [[nodiscard]] bool is_reading_ancestor() const { return is_reading_ancestor_; }
  /// Returns the last component, if it is a plain name and `read`, from make_read, looks up all before it.
  [[nodiscard]] std::optional<std::string_view> find_name_after(const ReadCall& read) const;
  /// `is_unreachable`: see CallResult::unreachable_inode.
  void accept_answer(ReadResult& answer, bool is_unreachable = false);

  // The results of a walk that ended with Status::ok. They are valid until the cache changes.

  /// Returns the inode; or the directory, if the goal is a parent or get_name is not empty.
  [[nodiscard]] InodeId get_inode() const { return inode_; }
  /// Returns the unresolved last component, which may be ".", ".." or too long. It is empty for "/".
  [[nodiscard]] std::string_view get_name() const { return name_; }
  [[nodiscard]] bool has_trailing_slash() const { return rest_.size() > name_.size(); }
  /// Known with WalkGoal::inode.
  [[nodiscard]] FileType get_type() const { return *type_; }
  [[nodiscard]] std::string_view get_link_target() const { return link_target_; }
  /// Null only if no selected group applies to the inode.
  [[nodiscard]] const InodeValue* get_value() const { return value_; }

 private:
  enum class State : std::uint8_t { walking, reading_handle_ancestor, reading_inode, reading_name, finished };

  void start();
  /// Precedes the first step from a handle. That step must not use the cache unless a server would permit it.
  void check_handle_ancestors();
  void accept_handle_ancestor(const ReadResult& answer);
  [[nodiscard]] bool is_first_step_cached();
  [[nodiscard]] bool may_pass(const Attributes& attributes) const;
  void skip_prefix();
  void record_prefix();
  void take_step();
  void parse_next_name();
  void take_special_step();
  void take_name_step();
  void finish_at_inode();
  void finish_at_parent();
  void finish(Status status);
  void enter_directory(InodeId directory);
  void enter_binding(Binding binding, std::string_view link_target);
  void follow_symlink(std::string_view link_target);
  void read_inode(const Selection& selection, bool is_ancestor);
  void read_name();
  void accept_value(Status status, std::optional<InodeValue>&& value);
  [[nodiscard]] std::vector<PathStep> list_further_steps() const;

  /// Returns whether the current inode is a directory that may be searched. Otherwise the state changes.
  [[nodiscard]] bool require_search();
  [[nodiscard]] std::optional<Status> check_search();
  [[nodiscard]] const InodeValue* find_value(const Selection& selection,
                                             Groups optional_groups = Groups::none);
  [[nodiscard]] bool is_plain_last_name() const;

  const Location& location_;
  const Credentials& credentials_;
  WalkOptions options_;
  bool uses_cache_;
  const GrantCache* cache_ = nullptr;  ///< Null without a valid lease.
  /// Null once a step has depended on more than the bindings and ownership of cached directories.
  ResolvedPrefix* prefix_ = nullptr;

  State state_ = State::walking;
  Status status_ = Status::ok;
  InodeId inode_{};
  std::optional<FileType> type_;  ///< Of inode_. A handle's is unknown at first.
  bool is_handle_unchecked_ = false;
  InodeId handle_ancestor_{};  ///< In State::reading_handle_ancestor. It may be the handle itself.
  bool is_searchable_ = false;
  bool is_last_ = false;  ///< Whether name_ is the last component.
  std::size_t symlink_count_ = 0;
  std::string_view rest_;  ///< The unresolved suffix, in location_ or expanded_path_.
  std::string_view name_;  ///< The first component of rest_.
  std::string expanded_path_;

  Selection read_selection_;
  bool is_reading_ancestor_ = false;
  bool needs_directory_ownership_ = false;
  std::optional<InodeValue> answer_;  ///< The latest value that this walk read.
  bool is_answer_outdated_ = false;   ///< A later step has used the cache, and steps must read in order.

  const InodeValue* value_ = nullptr;
  std::string_view link_target_;
};

}  // namespace fieldlock::client
