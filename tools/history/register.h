#pragma once

#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "history/call.h"

namespace fieldlock::history {

enum class Field : std::uint8_t { name, ownership, links, size, mtime, xattr };

/// `name` is the entry of Field::name or the attribute of Field::xattr. It points into the history.
struct RegisterKey {
  InodeId inode{};
  Field field = Field::name;
  std::string_view name;

  bool operator==(const RegisterKey&) const = default;
  template <class State>
  friend State AbslHashValue(State state, const RegisterKey& key) {  // NOLINT(readability-identifier-naming)
    return State::combine(std::move(state), key.inode, key.field, key.name);
  }
};

struct Ownership {
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::uint32_t mode = 0;
  std::shared_ptr<const OwnershipExtension>
      acls;  ///< Equal values share one object. See Model::to_ownership.
  auto operator<=>(const Ownership&) const = default;
};

/// `name` is empty in the link of a directory, which has only one.
struct ParentLink {
  InodeId directory{};
  std::string_view name;
  auto operator<=>(const ParentLink&) const = default;
};

/// Oldest first. Empty: the inode no longer exists.
using Links = std::vector<ParentLink>;
using XattrValue = std::optional<std::string_view>;
/// Absent: a time that a server chose.
using Mtime = std::optional<std::int64_t>;
/// A name holds an InodeId, zero if it is absent. A size is a std::uint64_t.
using Value = std::variant<InodeId, Ownership, Links, std::uint64_t, Mtime, XattrValue>;

class Register;

/// A value that one call wrote, or may have written.
struct Version {
  Register* owner = nullptr;
  Value value;
  CallIndex writer = no_call;
  std::vector<Links> old_links;   ///< For Field::links: the values that it may have replaced.
  bool is_committed = false;      ///< Its writer has applied, so `old_links` is complete.
  bool is_consumed = false;       ///< An atomic update replaced exactly this version.
  Time first_end = max_time;      ///< If it was written at all, then by this time.
  Time last_start = min_time;     ///< If it was written at all, it was current at this time or later.
  Time expiry = max_time;         ///< It was not current after this time.
  Time retired_time = max_time;   ///< When the sweep learned that it expires. Not less than `expiry`.
  Time announce_time = min_time;  ///< It was not current before this time.
  Time closed_end = min_time;     ///< Of an open writer: the part of `first_end` that no revision lowers.

  [[nodiscard]] bool is_live() const { return retired_time == max_time; }
};

/// The versions of one linearizable value. Version u precedes version v if u.first_end < v.last_start, and is
/// then invisible to every read that starts after v.first_end. With distinct values this is the zone test of
/// Gibbons and Korach, which is exact for one register.
class Register {
 public:
  explicit Register(const RegisterKey& key) : key_(key) {}

  [[nodiscard]] const RegisterKey& get_key() const { return key_; }
  [[nodiscard]] std::size_t get_live_count() const { return live_.size(); }
  [[nodiscard]] const std::vector<Version*>& get_live_versions() const { return live_; }
  void add_version(Version& version) { live_.push_back(&version); }

  /// Calls `visit` with each version that may have been current at `since` or later.
  template <class Visitor>
  void visit_candidates(Time since, Visitor visit) const {
    for (Version* version : live_) visit(*version);
    for (auto index = retired_.size(); index > 0 && retired_[index - 1]->retired_time >= since; --index) {
      if (retired_[index - 1]->expiry >= since) visit(*retired_[index - 1]);
    }
  }

  /// Returns whether a read that starts at `since` must not return some earlier version.
  [[nodiscard]] bool has_stale_version(Time since) const {
    return !retired_.empty() && retired_.front()->expiry < since;
  }

  /// Records that a version by `writer`, written by `first_end`, was current at `last_start` or later.
  void supersede(CallIndex writer, Time last_start, Time first_end, Time now);
  /// Records that the writer of `written` wrote that version, and so none of its others.
  void withdraw_alternatives(const Version& written, Time now);
  /// Records that a read from `since` until `now` returned one of `seen`.
  void expire_unseen(std::span<Version* const> seen, Time since, Time now);
  /// For Field::links, where each write derives from the last: records that `writer`, which started at
  /// `start`, has written. A version that cannot derive from that write is no longer current.
  void expire_underived(CallIndex writer, Time start, Time now);
  void expire(Version& version, Time expiry, Time now);

  /// Unfinished mutations that have read this register.
  std::vector<CallIndex> subscribers;

  /// The promise that the next read of this register tests, besides linearizability.
  struct Attribution {
    Check check = Check::name;
    bool is_counted = false;
  };
  std::optional<Attribution> attribution;

 private:
  [[nodiscard]] std::vector<Version*> list_underived(CallIndex writer, Time start) const;

  RegisterKey key_;
  std::vector<std::pair<CallIndex, Time>> recent_writers_;  ///< Arguments of expire_underived.
  std::vector<Version*> live_;
  std::vector<Version*> retired_;  ///< By retired_time.
};

}  // namespace fieldlock::history
