#pragma once

// Messages between the library and a session server. A frame is a sequence of encoded ClientMessage or
// ServerMessage values. A connection is reliable and ordered; its lease and grants are not carried to
// another.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/base/clock.h"
#include "common/protocol/degradation.h"
#include "common/protocol/file_calls.h"
#include "common/protocol/file_lock_calls.h"
#include "common/protocol/grant_key.h"
#include "common/protocol/identity_call.h"
#include "common/protocol/inspection_calls.h"
#include "common/protocol/membership.h"
#include "common/protocol/mutation.h"
#include "common/protocol/quota_calls.h"
#include "common/protocol/reads.h"

namespace fieldlock {

/// Servers keep this much of each string of a ClientProcess.
inline constexpr std::size_t max_process_text_bytes = 64;

/// The first message of a connection. It never changes, nor do Welcome and ConnectionLimitNotice.
struct Hello {
  std::uint32_t version = 0;  ///< Of the client's messages, until SelectVersion.
  ClientId client{};
  ClientProcess process;
  NamespaceEpoch required_epoch{};  ///< Unless it is zero, no call runs in another epoch.
  std::uint32_t max_version = 0;    ///< The client's latest version, if that is later than `version`.
};

/// The client's following messages have `version`, which is at most that of Welcome.
struct SelectVersion {
  std::uint32_t version = 0;
};

/// A lookup in the directory that the previous lookup of a ReadCall has found.
struct PathStep {
  std::string name;
  Selection selection;
};
struct PathStepResult {
  Status status = Status::ok;  ///< The fields are as in ReadResult.
  bool is_name_granted = false;
  std::optional<InodeValue> value;
};
inline constexpr std::size_t max_path_step_count = 127;
inline constexpr std::uint16_t max_name_wait_ms = 10'000;

/// Reads an inode, or looks a name up (which needs search permission) and reads its inode.
struct ReadCall {
  Credentials credentials;
  Target target;
  Selection selection;
  bool with_directory_ownership =
      false;                   ///< For a name: the client has no grant on its directory's ownership.
  bool reserves_name = false;  ///< Keeps the name from being replaced until ReleaseName, or a short timeout.
  /// The rest of a path. Every lookup but the last selects at most Groups::ownership, and none reserves a
  /// name.
  std::vector<PathStep> further_steps;
  /// At most one. If the last lookup finds a directory, the server may start it with set_directory, as a call
  /// with the same id. It never does if is_resent is set.
  std::vector<Mutation> chained_mutations;
  std::uint32_t accounted_uid = 0;  ///< See CallOptions. It is ignored unless `credentials` are root's.
  /// If a name is absent, the server repeats all lookups whenever one of their names changes, for up to this
  /// long. It grants no absent name. Such a call has no reservation and no mutation.
  std::uint16_t wait_ms = 0;

  [[nodiscard]] std::uint32_t get_accounted_uid() const {
    return credentials.uid == 0 ? accounted_uid : credentials.uid;
  }
};
struct ReadResult {
  /// Status::stale: target.inode does not exist. Status::not_found: the name is absent.
  Status status = Status::ok;
  std::optional<InodeValue> directory;  ///< The ownership group, if requested.
  bool is_name_granted = false;         ///< Covers the binding to value's inode and type, or the absence.
  std::optional<InodeValue> value;      ///< Present with Status::ok.
  /// For a prefix of the further steps. Each result but the last is a directory.
  std::vector<PathStepResult> further_results;
  bool starts_mutation = false;  ///< The MutationResult of the chained mutation follows.

  [[nodiscard]] const std::optional<InodeValue>& get_last_value() const {
    return further_results.empty() ? value : further_results.back().value;
  }
  [[nodiscard]] Status get_last_status() const {
    return further_results.empty() ? status : further_results.back().status;
  }
};

/// Returns the directory that all lookups of `read` have led to, if they have.
[[nodiscard]] inline std::optional<InodeId> find_last_directory(const ReadCall& read,
                                                                const ReadResult& result) {
  const std::optional<InodeValue>& value = result.get_last_value();
  if (result.further_results.size() != read.further_steps.size() || !value ||
      value->attributes.type != FileType::directory)
    return std::nullopt;
  return value->attributes.inode;
}

/// Sets the directory of all names of a chained mutation.
inline void set_directory(Mutation& mutation, InodeId directory) {
  mutation.target.inode = directory;
  if (auto* rename = std::get_if<RenameOperation>(&mutation.operation)) rename->destination.inode = directory;
}

/// Needs read permission, and search permission too if `groups` is not empty. Returns `limit` entries unless
/// the directory ends. Answered with ListPage.
struct ListCall {
  Credentials credentials;
  InodeId directory{};
  ListCursor cursor{ListPosition{}};
  std::uint32_t limit = 0;
  Groups groups = Groups::none;
  bool is_open = false;  ///< Without `groups`, it replaces the permission check within `open_file_scope`.
  OpenFileScope open_file_scope = OpenFileScope::all_files;  ///< Set by the session server.
};

/// Answered with TotalsResult.
struct TotalsCall {
  InodeId directory{};
};

struct LocateCall {
  InodeId inode{};
};
struct LocateResult {
  Status status = Status::ok;
  ServerId server{};
  std::vector<ServerId> fragment_servers;
};

struct StatusCall {};
struct CounterValue {
  std::string name;
  std::uint64_t value = 0;
};
/// ServerReport describes the fields.
struct StorageStatus {
  bool is_disk_low = false;
  bool is_disk_full = false;
  bool is_out_of_space = false;
  bool is_rebuilding = false;
};
struct StatusResult {
  bool is_up = false;  ///< Confirmed in all its shards.
  std::uint32_t lease_ms = 0;
  std::uint32_t failure_tolerance = 0;
  std::uint32_t shard_count = 0;
  std::uint32_t led_shard_count = 0;
  std::uint32_t preferred_shard_count = 0;
  std::vector<ServerId> awaited_servers;
  std::vector<CounterValue> counters;
  Membership membership;  ///< As in ClusterMap: version 0 may have no servers.
  std::string build_version;
  std::uint32_t protocol_version = 0;  ///< The latest of the build.
  StorageStatus storage;
  std::vector<ServerId> detoured_servers;   ///< Those that this server reaches only through others.
  std::vector<std::string> store_warnings;  ///< Only from the leader of the root's shard.
  std::vector<ServerId> slow_link_servers;  ///< Those that it reaches much faster through others.
  Degradation degradation = Degradation::none;
};

/// Answered with StatusResult.
struct DeclareLostCall {
  std::vector<ServerId> servers;
};

/// Starts or ends Degradation::demoted of the receiver. Answered with StatusResult.
struct DemoteCall {
  bool is_demoted = true;
};

/// Answered at once with StatusResult. Only the leader of the membership group acts on it.
struct ChangeMembershipCall {
  MembershipChange change;
};

/// Carries an encoded MaintenanceRequest.
struct MaintenanceCall {
  std::string request;
};
struct MaintenanceResult {
  Status status = Status::ok;
  std::string body;  ///< With Status::ok, the request's encoded Result; else a message.
};

using CallBody = std::variant<ReadCall, Mutation, ListCall, TotalsCall, LocateCall, FileLockCall, StatusCall,
                              DeclareLostCall, ChangeMembershipCall, InspectCall, MaintenanceCall,
                              IdentityCall, FileCall, DemoteCall, QuotaCall>;
using ResultBody =
    std::variant<ReadResult, MutationResult, ListPage, TotalsResult, LocateResult, FileLockResult,
                 StatusResult, InspectResult, MaintenanceResult, IdentityResult, FileResult, QuotaResult>;

/// Proves that a server has given a handle to the holder of a certificate. docs/design/handles.md has the
/// rules.
struct SignedHandle {
  InodeId inode{};
  std::uint8_t access_mask = 0;  ///< The read_access and write_access that the holder had at that time.
  std::uint64_t mac = 0;
  bool is_open = false;  ///< In a Call: the handle stands for an open file.
};

/// The server answers once, unless `timeout` passes first; it then stops working on the call, silently.
struct Call {
  std::uint64_t call_id = 0;
  std::uint32_t timeout_ms = 0;
  CallBody body;
  std::optional<TimePoint> sent_time;   ///< On the client's clock. `timeout_ms` counts from it.
  std::vector<SignedHandle> handles{};  ///< For inodes that `body` addresses.
  std::uint8_t job_number = 0;          ///< Of a JobName, or 0.
};

inline constexpr std::size_t max_job_number = 64;
inline constexpr std::size_t max_job_name_bytes = 128;

/// Names the job of the connection's following calls with `job_number`, which is 1 to max_job_number.
struct JobName {
  std::uint8_t job_number = 0;
  std::string name;
};

/// Requests a LeaseUpdate. The library adds it to other traffic, and also uses it to detect a silent server.
struct RenewLease {
  TimePoint sent_time;  ///< On the client's clock.
};

/// The client has dropped the keys of every Revoke up to `revoke_sequence`.
struct RevokeAcknowledgement {
  std::uint64_t revoke_sequence = 0;
};

/// The client has dropped all grants and closes the connection.
struct Goodbye {};

/// Ends the reservation that the ReadCall `call_id` made.
struct ReleaseName {
  std::uint64_t call_id = 0;
};

/// Answers a ReceiptRequest.
struct Receipt {};

using ClientMessage = std::variant<Hello, Call, RenewLease, RevokeAcknowledgement, Goodbye, ResultRelease,
                                   ReleaseName, Receipt, SelectVersion, JobName, GrantReturn>;

struct Welcome {
  std::uint64_t name_hash_seed = 0;
  Duration lease_duration{};
  std::uint32_t request_epoch = 0;
  std::uint32_t version = first_negotiated_version;  ///< Of the server's following messages.
};

enum class RejectionCause : std::uint8_t {
  bad_message,
  version,
  revoked_certificate,
  evicted,
  connection_limit,
  last = connection_limit
};

/// The server closes the connection after this message. Its encoding, like Hello's first field, is the same
/// in every protocol version.
struct Rejection {
  std::string reason;
  RejectionCause cause = RejectionCause::bad_message;
};

struct CallResult {
  std::uint64_t call_id = 0;
  ResultBody body;
  /// Unless it is zero, `body` has Status::access_denied because the user cannot search an ancestor of this
  /// addressed inode. If a path led to it, the inode has moved or the path has changed since.
  InodeId unreachable_inode{};
  std::vector<SignedHandle> handles{};  ///< For inodes that `body` names. Only a restricted role gets any.
};

/// Replaces the client's lease, even with a shorter one: grants are valid until sent_time +
/// subtract_drift(duration). If the old lease has lapsed or `lease_epoch` changed, the client first drops all
/// grants. A grant that arrives without a valid lease is ignored.
struct LeaseUpdate {
  TimePoint sent_time;  ///< From the latest RenewLease.
  Duration duration{};
  std::uint64_t lease_epoch = 0;
  std::uint32_t request_epoch = 0;
  /// False if the server hears from no majority, or cannot reach a leader that this session's calls may wait
  /// for. The client then tries another server.
  bool is_connected = true;
};

/// The client drops `keys` and acknowledges at once, also for keys that it does not hold.
struct Revoke {
  std::uint64_t revoke_sequence = 0;
  std::vector<GrantKey> keys;
};

/// Precedes a LeaseUpdate if servers were added that this connection has not announced.
struct ServerAddresses {
  std::vector<std::string> client_addresses;  ///< Indexed by ServerId; empty for the initial servers.
};

/// Reads and other calls are admitted and paced apart, so that reads do not wait behind mutations.
[[nodiscard]] inline bool is_read_call(const CallBody& body) {
  return std::holds_alternative<ReadCall>(body) || std::holds_alternative<ListCall>(body) ||
         std::holds_alternative<TotalsCall>(body) || std::holds_alternative<LocateCall>(body);
}

/// The reads of one user, or its other calls.
struct CallFlow {
  std::uint32_t uid = 0;
  bool is_read = false;
  auto operator<=>(const CallFlow&) const = default;
};

/// Many calls of `flow` in this session await admission, and the client paces that flow. It is repeated while
/// the overload lasts.
struct OverloadNotice {
  CallFlow flow;
};

/// Advises the client to move its session to `server`, which is less loaded. The connection stays usable.
struct Redirect {
  ServerId server{};
  /// Of the sender. Unless it is none, the session moves whatever that costs its cache. A pinned session
  /// moves only for Degradation::stopping.
  Degradation degradation = Degradation::none;
};

/// The first message on an administrative connection to a server that refuses new sessions.
struct ConnectionLimitNotice {};

/// The client answers at once with a Receipt, which shows that it has read all earlier results.
struct ReceiptRequest {};

/// May precede the CallResult of a Mutation with `requests_grants` that has succeeded. `result` is that of a
/// read of the mutation's target after its commit.
struct MutationGrants {
  std::uint64_t call_id = 0;
  ReadResult result;
};

using ServerMessage =
    std::variant<Welcome, Rejection, CallResult, LeaseUpdate, Revoke, ServerAddresses, OverloadNotice,
                 Redirect, ConnectionLimitNotice, ReceiptRequest, LeaseRecall, MutationGrants>;

}  // namespace fieldlock
