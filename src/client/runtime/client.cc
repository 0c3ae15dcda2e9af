#include "fieldlock/client.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <shared_mutex>

#include "client/argument_errors.h"
#include "client/explicit_locks.h"
#include "client/inode_reads.h"
#include "client/runtime/blocking_call.h"
#include "client/runtime/session.h"

namespace fieldlock {
namespace {

constexpr unsigned max_callback_nesting_depth = 16;

/// Readers write no memory of the session, so each calling thread has its own prefix. It is null for a call
/// from a destructor that runs while the thread or the process exits.
client::ResolvedPrefix* find_thread_prefix() {
  thread_local bool is_destroyed = false;
  if (is_destroyed) return nullptr;
  thread_local struct Owner {  // NOLINT(cppcoreguidelines-special-member-functions)
    client::ResolvedPrefix prefix;
    ~Owner() { is_destroyed = true; }
  } owner;
  return &owner.prefix;
}

/// A walk on the calling thread that uses only the cache, and holds the cache's lock while it exists.
class CachedWalk {
 public:
  CachedWalk(const client::GrantCache& cache, const Location& location, const client::WalkOptions& options,
             const Credentials& credentials)
      : walk_(location, credentials, options) {
    if (credentials.supplementary_gids.size() > max_supplementary_gid_count) return;
    const TimePoint now = BootClock::now();
    hold_ = std::shared_lock{cache.get_lock()};
    cache.mark_read();
    status_ = walk_.advance(cache, location.path.empty() ? nullptr : find_thread_prefix(), now);
  }

  /// Returns nothing after a cache miss.
  [[nodiscard]] std::optional<Status> get_status() const { return status_; }
  [[nodiscard]] const client::PathWalk& get_walk() const { return walk_; }

 private:
  client::PathWalk walk_;
  std::shared_lock<const client::ReaderWriterLock> hold_;
  std::optional<Status> status_;
};

/// The options of a call with the credentials that the server will use, so that the cache answers as it
/// would.
class EffectiveOptions {
 public:
  EffectiveOptions(const Principal& principal, const CallOptions& asserted) : asserted_(asserted) {
    if (!principal.can_assert(asserted.credentials))
      principal.restrict_credentials(restricted_.emplace(asserted).credentials);
  }

  [[nodiscard]] const CallOptions& get_options() const { return restricted_ ? *restricted_ : asserted_; }

 private:
  const CallOptions& asserted_;
  std::optional<CallOptions> restricted_;
};

std::optional<Result<AnyReply>> walk_cache(const client::GrantCache& cache, const AnyRequest& request,
                                           const Credentials& credentials) {
  const std::optional<client::InodeRead> read = client::plan_inode_read(request);
  if (!read) return std::nullopt;
  if (read->argument_status != Status::ok) return client::make_local_error(read->argument_status);
  const CachedWalk cached{cache, read->location, read->options, credentials};
  if (!cached.get_status()) return std::nullopt;
  if (cached.get_status() != Status::ok) return client::make_local_error(*cached.get_status());
  Result<AnyReply> reply = client::make_read_reply(request, credentials, cached.get_walk(), true);
  if (!reply) reply.error().is_cached = true;
  return reply;
}

std::optional<Result<AnyReply>> read_cache(const client::GrantCache& cache, const AnyRequest& request,
                                           const Credentials& credentials) {
  std::optional<Result<AnyReply>> result = walk_cache(cache, request, credentials);
  if (result && !*result) client::explain_argument_error(request, result->error());
  return result;
}

void retain_until_process_ends(std::shared_ptr<Client::Session> session) {
  struct Node {
    std::shared_ptr<Client::Session> session;
    const Node* next = nullptr;
  };
  // The list keeps the sessions reachable, so that leak checkers do not report them.
  static std::atomic<const Node*> first_node = nullptr;
  auto* node = new Node{std::move(session)};
  node->next = first_node.exchange(node);
}

}  // namespace

Client::Client(std::shared_ptr<Session> session) : session_(std::move(session)) {}

Client::Client(Client&&) noexcept = default;

Client& Client::operator=(Client&& other) noexcept {
  Client previous{std::move(other)};
  std::swap(session_, previous.session_);
  return *this;
}

Client::~Client() {
  if (!session_) return;
  // The child of a fork must leave the parent's connection and locks alone. At exit, other threads may still
  // call a static Client.
  if (session_->is_inherited()) {
    retain_until_process_ends(session_);
    return;
  }
  detect_process_exit();
  if (is_process_exiting()) retain_until_process_ends(session_);
  if (client::IoThread::get_current() != nullptr) {
    // A callback must not block, so the session outlives the Client until it is closed.
    session_->shut_down([session = session_] {});
    return;
  }
  std::ignore = client::wait_for_result<void>([&](Callback<void> callback) {
    session_->shut_down([callback = std::move(callback)]() mutable { callback({}); });
  });
}

LockScope Client::make_lock_scope() {
  // Each thread draws from a range of its own, by which the session recognizes nested scopes.
  constexpr std::uint64_t range_size = std::uint64_t{1} << client::scope_counter_bit_count;
  static std::atomic<std::uint64_t> next_range_start = 0;
  thread_local std::uint64_t next_scope = 0;
  if (next_scope % range_size == 0) next_scope = next_range_start.fetch_add(range_size) + 1;
  return LockScope{next_scope++};
}

std::shared_ptr<void> Client::retain_handle(InodeId inode) const {
  // In the child of a fork, a thread that no longer exists may hold the table's lock.
  if (session_->get_principal().is_unrestricted() || session_->is_inherited()) return nullptr;
  const auto signatures = session_->get_handle_signatures();
  signatures->retain_handle(inode);
  return {signatures.get(), [signatures, inode](void* /*table*/) { signatures->release_handle(inode); }};
}

Credentials Client::get_effective_credentials(Credentials credentials) const {
  session_->get_principal().restrict_credentials(credentials);
  return credentials;
}

Result<StatReply> Client::stat(const Location& location, Groups groups, const CallOptions& options) {
  if (session_->is_inherited()) return Cluster::Runtime::make_inherited_error();
  const EffectiveOptions effective{session_->get_principal(), options};
  if (const CachedWalk cached{session_->get_cache(),
                              location,
                              {.selection = {groups & Groups::all}},
                              effective.get_options().credentials};
      cached.get_status() && cached.get_status() != Status::invalid_argument) {
    if (cached.get_status() != Status::ok) return client::make_local_error(*cached.get_status());
    return client::make_stat_reply(cached.get_walk(), groups, true);
  }
  return call(Stat{location, groups}, options);
}

Result<AnyReply> Client::execute(AnyRequest request, const CallOptions& options) {
  if (session_->is_inherited()) return Cluster::Runtime::make_inherited_error();
  const EffectiveOptions effective{session_->get_principal(), options};
  if (auto cached = read_cache(session_->get_cache(), request, effective.get_options().credentials))
    return std::move(*cached);
  return client::wait_for_result<AnyReply>([&](Callback<AnyReply> callback) {
    session_->execute(std::move(request), effective.get_options(), std::move(callback));
  });
}

void Client::execute_async(AnyRequest request, const CallOptions& options, Callback<AnyReply> callback) {
  if (session_->is_inherited()) return callback(Cluster::Runtime::make_inherited_error());
  const EffectiveOptions effective{session_->get_principal(), options};
  // A call that needs no message runs its callback here, and that callback may start the next call.
  thread_local unsigned nesting_depth = 0;
  if (nesting_depth >= max_callback_nesting_depth && !session_->is_closing_on_this_thread())
    callback = session_->defer_callback(std::move(callback));
  ++nesting_depth;
  const absl::Cleanup leave_call = [] { --nesting_depth; };
  // On its own thread the core answers from the cache too, and a miss is then not walked twice.
  if (!session_->is_on_io_thread()) {
    if (auto cached = read_cache(session_->get_cache(), request, effective.get_options().credentials)) {
      return callback(std::move(*cached));
    }
  }
  session_->execute(std::move(request), effective.get_options(), std::move(callback));
}

Result<AnyReply> Client::resend(const std::shared_ptr<PendingMutation>& pending,
                                std::chrono::milliseconds timeout) {
  if (session_->is_inherited()) return Cluster::Runtime::make_inherited_error();
  return client::wait_for_result<AnyReply>(
      [&](Callback<AnyReply> callback) { session_->resend(pending, timeout, std::move(callback)); });
}

}  // namespace fieldlock
