#include "fieldlock/client.h"

#include <shared_mutex>

#include "client/inode_reads.h"
#include "client/runtime/blocking_call.h"
#include "client/runtime/session.h"

namespace fieldlock {
namespace {

/// Walks `location` on the calling thread. Returns nothing on a cache miss, else the error of the walk or
/// `make_reply(walk)`.
template <class Reply, class MakeReply>
std::optional<Result<Reply>> walk_cache(const client::GrantCache& cache, const Location& location,
                                        const client::WalkOptions& options, const Credentials& credentials,
                                        MakeReply make_reply) {
  if (credentials.supplementary_gids.size() > max_supplementary_gid_count) return std::nullopt;
  const TimePoint now = BootClock::now();
  client::PathWalk walk{location, credentials, options};
  const std::shared_lock hold{cache.get_lock()};
  cache.mark_read();
  const std::optional<Status> status = walk.advance(cache, now);
  if (!status) return std::nullopt;
  if (*status != Status::ok) return client::make_local_error(*status);
  return make_reply(walk);
}

std::optional<Result<AnyReply>> read_cache(const client::GrantCache& cache, const AnyRequest& request,
                                           const Credentials& credentials) {
  const std::optional<client::InodeRead> read = client::plan_inode_read(request);
  if (!read) return std::nullopt;
  if (read->argument_status != Status::ok) return client::make_local_error(read->argument_status);
  return walk_cache<AnyReply>(
      cache, read->location, read->options, credentials, [&](const client::PathWalk& walk) {
        Result<AnyReply> reply = client::make_read_reply(request, credentials, walk, true);
        if (!reply) reply.error().is_cached = true;
        return reply;
      });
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
  auto cached = walk_cache<StatReply>(
      session_->get_cache(), location, {.selection = {groups & Groups::all}}, options.credentials,
      [&](const client::PathWalk& walk) { return client::make_stat_reply(walk, groups, true); });
  if (cached) return std::move(*cached);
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
