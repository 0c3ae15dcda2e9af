// The C functions for errors, handles and resends.

#include <pthread.h>

#include <cerrno>
#include <span>

#include "client/c_api/calls.h"
#include "common/base/check.h"

namespace fieldlock::c_api {
namespace {

static_assert(FIELDLOCK_EXDEV == std::to_underlying(Status::last));

/// Not a thread_local object, because exit() destroys those before it runs the program's atexit handlers.
Error& get_latest_error() {
  static const pthread_key_t key = [] {
    pthread_key_t created{};
    check(pthread_key_create(&created, [](void* error) { delete static_cast<Error*>(error); }) == 0,
          "a thread-specific key is available");
    return created;
  }();
  if (pthread_getspecific(key) == nullptr) pthread_setspecific(key, new Error);
  return *static_cast<Error*>(pthread_getspecific(key));
}

bool is_enumerator(fieldlock_status status) { return status <= FIELDLOCK_EXDEV; }

std::uint64_t get_reply_value(const AnyReply& reply) {
  if (const auto* created = std::get_if<InodeReply>(&reply)) return std::to_underlying(created->inode);
  if (const auto* locked = std::get_if<LockReply>(&reply)) return std::to_underlying(locked->token);
  return 0;
}

}  // namespace

fieldlock_status record_error(Error error) {
  const Error& latest_error = get_latest_error() = std::move(error);
  return static_cast<fieldlock_status>(latest_error.status);
}

fieldlock_status reject_argument(std::string message) {
  return record_error({.status = Status::invalid_argument, .message = std::move(message)});
}

Result<CallOptions> convert_options(const fieldlock_options* options) {
  if (options == nullptr) return {};
  const std::size_t gid_count = options->supplementary_gid_count;
  if (gid_count > (options->supplementary_gids == nullptr ? 0 : max_supplementary_gid_count)) {
    return std::unexpected(Error{.status = Status::invalid_argument,
                                 .message = "supplementary_gids is NULL or has more than " +
                                            std::to_string(max_supplementary_gid_count) + " elements"});
  }
  const std::span gids{options->supplementary_gids, gid_count};
  CallOptions converted{.credentials = {options->uid, options->gid, {gids.begin(), gids.end()}}};
  if (options->timeout_ms != 0) converted.timeout = std::chrono::milliseconds{options->timeout_ms};
  return converted;
}

}  // namespace fieldlock::c_api

using namespace fieldlock;
using namespace fieldlock::c_api;

const char* fieldlock_get_status_name(fieldlock_status status) {
  // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): the names are string literals.
  return is_enumerator(status) ? get_status_name(static_cast<Status>(status)).data() : nullptr;
}

int fieldlock_get_errno(fieldlock_status status) {
  return is_enumerator(status) ? get_errno(static_cast<Status>(status)) : EINVAL;
}

const char* fieldlock_get_error_message() { return get_latest_error().message.c_str(); }

fieldlock_status fieldlock_open_cluster(const char* config_path, fieldlock_cluster** cluster) {
  if (config_path == nullptr || cluster == nullptr) return reject_argument("config_path or cluster is NULL");
  Result<Cluster> opened = Cluster::open(config_path);
  if (!opened) return record_error(std::move(opened.error()));
  return write_output(cluster, new fieldlock_cluster{std::move(*opened)});
}

void fieldlock_close_cluster(fieldlock_cluster* cluster) { delete cluster; }

fieldlock_status fieldlock_open_session(const fieldlock_cluster* cluster, fieldlock_client** client) {
  if (cluster == nullptr || client == nullptr) return reject_argument("cluster or client is NULL");
  Result<Client> opened = cluster->cluster.open_session();
  if (!opened) return record_error(std::move(opened.error()));
  return write_output(client, new fieldlock_client{std::move(*opened)});
}

void fieldlock_close_session(fieldlock_client* client) { delete client; }

fieldlock_pending* fieldlock_take_pending() {
  Error& latest_error = get_latest_error();
  return latest_error.pending ? new fieldlock_pending{std::move(latest_error.pending)} : nullptr;
}

fieldlock_status fieldlock_resend(fieldlock_client* client, const fieldlock_pending* pending, uint64_t* value,
                                  const fieldlock_options* options) {
  if (client == nullptr || pending == nullptr) return reject_argument("client or pending is NULL");
  const Result<CallOptions> call_options = convert_options(options);
  if (!call_options) return record_error(call_options.error());
  Result<AnyReply> reply = client->client.resend(pending->mutation, call_options->timeout);
  if (reply) return write_output(value, get_reply_value(*reply));
  // The caller already owns the mutation, and a second reference would keep its result on the servers.
  reply.error().pending.reset();
  return record_error(std::move(reply.error()));
}

void fieldlock_free_pending(fieldlock_pending* pending) { delete pending; }
