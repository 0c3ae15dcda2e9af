#pragma once

// The reports of Cluster's monitoring calls. They describe a moment, and promise no consistency.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "fieldlock/types.h"

namespace fieldlock {

/// What a client says about itself. Servers do not verify it, and keep 64 bytes of each string.
struct ClientProcess {
  std::string host;
  std::uint32_t pid = 0;
  std::string user;  ///< The effective user's name on `host`, or its number.
  std::string program;
};

struct ClientDescription {
  std::uint64_t id = 0;                  ///< Random, one for each Client. 0 stands for a server.
  std::optional<ClientProcess> process;  ///< Absent if no server that answered has a session of the client.
};

struct SessionReport {
  ClientDescription client;
  std::string certificate_name;
  std::uint32_t server = 0;
  bool is_connected = false;  ///< A disconnected session remains until its lease has expired.
  std::uint64_t age_ms = 0;
  std::uint64_t lease_remaining_ms = 0;  ///< Until the server may release its grants without an answer.
  std::uint64_t call_count = 0;          ///< In progress.
  std::uint64_t unacknowledged_revoke_count = 0;
};

enum class HolderKind : std::uint8_t {
  explicit_lock,
  transaction,
  grant,
  cached_value,
  replica = cached_value,  ///< The name in version 0.1, and in reports.
  last = cached_value,
};

struct LockHolder {
  HolderKind kind = HolderKind::grant;
  ClientDescription client;
  std::uint32_t server = 0;  ///< Of a grant or a cached value, the session server; otherwise the authority.
  bool is_exclusive = false;
  bool is_recalled = false;
  std::uint64_t lease_remaining_ms = 0;  ///< Of a grant.
};

enum class WaitReason : std::uint8_t {
  recall,
  explicit_lock,
  transaction_lock,
  grant_recovery,  ///< A new authority waits until it knows the grants of its predecessor.
  commit,
  disk,
  leader,
  other,
  last = other,
};

struct LockWaiter {
  ClientDescription client;
  WaitReason reason = WaitReason::recall;
  std::uint64_t wait_ms = 0;
  std::vector<LockHolder> blockers;  ///< At most 16.
};

/// docs/design/lock-manager.md describes the states.
enum class LockState : std::uint8_t {
  unknown,  ///< The authority did not answer.
  recovering,
  shared,
  recalling,
  invalidating,
  fencing = invalidating,  ///< The name in version 0.1, and in reports.
  exclusive,
  cooling,
  scattered,
  gathering,
  last = gathering,
};

struct LockReport {
  InodeId inode{};              ///< The directory, for a name.
  Groups group = Groups::none;  ///< Groups::none for a name.
  LockState state = LockState::unknown;
  std::uint64_t holder_count = 0;
  std::uint64_t waiter_count = 0;
  std::vector<LockHolder> holders;  ///< At most 1,024, with those that block others first.
  std::vector<LockWaiter> waiters;  ///< At most 64, oldest first.
};

/// The locks of an inode, of a name in a directory, or of both.
struct LockSelection {
  InodeId inode{};
  Groups groups = Groups::none;
  InodeId directory{};
  std::string name;
};

struct SlowOperation {
  std::uint32_t server = 0;
  std::int64_t start_time_ns = 0;
  std::uint64_t age_ms = 0;  ///< When the server examined it.
  std::string operation;
  std::string path;
  std::uint32_t uid = 0;
  ClientDescription client;
  WaitReason reason = WaitReason::other;
  std::string detail;  ///< For people. User text in it is quoted and escaped.
};

struct CallTotals {
  std::uint64_t call_count = 0;
  std::uint64_t error_count = 0;
  std::uint64_t total_latency_us = 0;
  std::uint64_t max_latency_us = 0;
};

template <class Key>
struct ActivityRow {
  Key key{};
  CallTotals totals;
};

/// The calls that servers completed during an interval, most frequent first. Cache hits reach no server.
struct Activity {
  CallTotals totals;
  std::vector<ActivityRow<std::string>> operations;
  std::vector<ActivityRow<std::uint32_t>> users;
  std::vector<ActivityRow<ClientDescription>> clients;
  /// A path whose top is not known starts with "inode:NUMBER".
  std::vector<ActivityRow<std::string>> directories;
  std::vector<ActivityRow<std::string>> jobs;  ///< Of the calls with CallOptions::job.
};

/// A report, and the servers whose share is missing from it.
template <class Value>
struct ClusterReport {
  Value value{};
  std::vector<std::uint32_t> silent_servers;
};

/// The name in version 0.1.
template <class Value>
using Surveyed = ClusterReport<Value>;

}  // namespace fieldlock
