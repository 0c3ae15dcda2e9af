#include "mount/handover/successor.h"

#include <sys/xattr.h>

#include <algorithm>
#include <array>

#include "common/base/codec.h"
#include "common/protocol/version.h"
#include "mount/handover/saved_mount.h"

namespace fieldlock::mount {
namespace {

OrError<> compare_identities(const ProcessIdentity& running, const ProcessIdentity& own) {
  if (own.certificate != running.certificate) {
    return make_failure("its locks and leases belong to certificate {}, and this configuration has {}",
                        format_serial(running.certificate), format_serial(own.certificate));
  }
  if (own.epoch != running.epoch)
    return make_failure("the servers have been emptied or restored since it started");
  if (own.pid_namespace != running.pid_namespace || own.user_namespace != running.user_namespace)
    return make_failure("its process is in another PID namespace or user namespace");
  if (own.init_reply != running.init_reply) return make_failure("this program needs other features of FUSE");
  return {};
}

}  // namespace

OrError<Successor> Successor::connect_to_mount(const std::filesystem::path& mount_point, Duration timeout) {
  std::array<char, 64> name{};
  const ssize_t name_bytes = ::getxattr(mount_point.c_str(), control_xattr_name, name.data(), name.size());
  if (name_bytes < 0) return make_failure("cannot ask it for its control socket: {}", describe_errno());
  OrError<ControlSocket> socket =
      ControlSocket::connect_to({name.data(), static_cast<std::size_t>(name_bytes)});
  if (!socket) return std::unexpected(socket.error());
  Successor successor{std::move(*socket)};
  if (OrError<> result = successor.receive_description(timeout); !result)
    return std::unexpected(result.error());
  return successor;
}

template <class Message>
OrError<Message> Successor::receive_message(Duration timeout) {
  OrError<ControlMessage> received = socket_.receive_message(BootClock::now() + timeout);
  if (!received) return std::unexpected(received.error());
  descriptors_ = std::move(received->descriptors);
  std::optional<Message> message = decode<Message>(received->bytes, version_);
  if (!message)
    return make_failure("its process has sent a message that is malformed in version {}", version_);
  return std::move(*message);
}

OrError<> Successor::receive_description(Duration timeout) {
  const OrError<HandoverGreeting> greeting = receive_message<HandoverGreeting>(timeout);
  if (!greeting) return std::unexpected(greeting.error());
  if (!greeting->refusal.empty()) return std::unexpected(greeting->refusal);
  version_ = std::min(greeting->max_version, protocol_version);
  if (version_ < std::max(greeting->min_version, oldest_client_version)) {
    return make_failure("its process has the protocol versions {} to {}, and this program {} to {}",
                        greeting->min_version, greeting->max_version, oldest_client_version,
                        protocol_version);
  }
  if (OrError<> sent = socket_.send_message(encode(HandoverVersion{version_})); !sent) return sent;
  OrError<MountDescription> description = receive_message<MountDescription>(timeout);
  if (!description) return std::unexpected(description.error());
  description_ = std::move(*description);
  if (descriptors_.size() != (description_.metrics_address.empty() ? 1 : 2))
    return make_failure("its process has sent {} descriptors", descriptors_.size());
  return {};
}

OrError<> Successor::take_over(FileSystem& file_system, const ProcessIdentity& identity,
                               const HandoverRequest& request) {
  if (OrError<> result = compare_identities(description_.identity, identity); !result) return result;
  if (OrError<> sent = socket_.send_message(encode(request, version_)); !sent) return sent;
  OrError<HandoverState> state = receive_message<HandoverState>(2 * (request.timeout + request.max_pause));
  if (!state) return std::unexpected(state.error());
  if (!state->failure.empty()) return std::unexpected(state->failure);
  saved_ = std::move(state->mount);
  restore_tables(file_system, saved_);
  if (!socket_.send_message({}))
    return make_failure("its process has ended, or the handover took longer than --max-pause-ms {}",
                        request.max_pause / 1ms);
  // A server sends recalls to the latest connection of a client, so the predecessor closes its own first.
  std::ignore = socket_.receive_message(BootClock::now() + (request.max_pause / 16));
  restore_sessions(file_system, saved_);
  return {};
}

}  // namespace fieldlock::mount
