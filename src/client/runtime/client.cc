#include "fieldlock/client.h"

#include <shared_mutex>

#include "client/inode_reads.h"
#include "client/runtime/blocking_call.h"
#include "client/runtime/session.h"

namespace fieldlock {
namespace {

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
    status_ = walk_.advance(cache, now);
  }

  /// Returns nothing after a cache miss.
  [[nodiscard]] std::optional<Status> get_status() const { return status_; }
  [[nodiscard]] const client::PathWalk& get_walk() const { return walk_; }

 private:
  client::PathWalk walk_;
  std::shared_lock<const client::ReaderWriterLock> hold_;
  std::optional<Status> status_;
};

std::optional<Result<AnyReply>> read_cache(const client::GrantCache& cache, const AnyRequest& request,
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
  if (client::IoThread::get_current() != nullptr) {
    // A callback must not block, so the session outlives the Client until it is closed.
    session_->shut_down([session = session_] {});
    return;
  }
  std::ignore = client::wait_for_result<void>([&](Callback<void> callback) {
    session_->shut_down([callback = std::move(callback)]() mutable { callback({}); });
  });
}

Result<StatReply> Client::stat(const Location& location, Groups groups, const CallOptions& options) {
  if (const CachedWalk cached{
          session_->get_cache(), location, {.selection = {groups & Groups::all}}, options.credentials};
      cached.get_status()) {
    if (cached.get_status() != Status::ok) return client::make_local_error(*cached.get_status());
    return client::make_stat_reply(cached.get_walk(), groups, true);
  }
  return call(Stat{location, groups}, options);
}

Result<AnyReply> Client::execute(AnyRequest request, const CallOptions& options) {
  if (auto cached = read_cache(session_->get_cache(), request, options.credentials))
    return std::move(*cached);
  return client::wait_for_result<AnyReply>([&](Callback<AnyReply> callback) {
    session_->execute(std::move(request), options, std::move(callback));
  });
}

void Client::execute_async(AnyRequest request, const CallOptions& options, Callback<AnyReply> callback) {
  // On its own thread the core answers from the cache too, and a miss is then not walked twice.
  if (!session_->is_on_io_thread()) {
    if (auto cached = read_cache(session_->get_cache(), request, options.credentials)) {
      return callback(std::move(*cached));
    }
  }
  session_->execute(std::move(request), options, std::move(callback));
}

Result<AnyReply> Client::resend(const std::shared_ptr<PendingMutation>& pending,
                                std::chrono::milliseconds timeout) {
  return client::wait_for_result<AnyReply>(
      [&](Callback<AnyReply> callback) { session_->resend(pending, timeout, std::move(callback)); });
}

}  // namespace fieldlock
