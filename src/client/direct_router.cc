#include "client/direct_router.h"

#include <cstdlib>

#include "client/message_codec.h"
#include "protocol/cluster_map.h"

namespace fieldlock::client {
namespace {

constexpr std::uint64_t first_route_call_id = std::uint64_t{1} << 62U;
constexpr std::uint32_t route_timeout_ms = 30'000;

bool is_enabled() {
  static const bool is_set = std::getenv("FIELDLOCK_DIRECT_ROUTING") != nullptr;
  return is_set;
}

}  // namespace

const LocateResult* DirectRouter::find_route(std::uint64_t key, InodeId inode) {
  const auto [position, is_new] = routes_.try_emplace(key);
  if (is_new) {
    channel_.send(Call{first_route_call_id + requested_keys_.size(), route_timeout_ms, LocateCall{inode}});
    requested_keys_.push_back(key);
  }
  return position->second ? &*position->second : nullptr;
}

bool DirectRouter::learn_route(CallResult& result) {
  auto* route = std::get_if<LocateResult>(&result.body);
  if (result.call_id < first_route_call_id || route == nullptr) return false;
  if (route->status == Status::ok)
    routes_[requested_keys_.at(result.call_id - first_route_call_id)] = std::move(*route);
  return true;
}

bool DirectRouter::send(const Call& call) {
  const auto* mutation = std::get_if<Mutation>(&call.body);
  if (!is_enabled() || mutation == nullptr || mutation->is_resent) return false;
  const Target& target = mutation->target;
  const LocateResult* route =
      find_route(target.name.empty() ? ~std::uint64_t{std::to_underlying(get_home_shard(target.inode))}
                                     : std::to_underlying(target.inode),
                 target.inode);
  if (route == nullptr) return false;
  ServerId server = route->server;
  if (!target.name.empty() && !route->fragment_servers.empty()) {
    // Exact if all fragments have the same depth.
    const std::uint64_t name_hash = hash_name(channel_.get_name_hash_seed(), target.inode, target.name);
    server = route->fragment_servers[static_cast<std::size_t>(
        absl::uint128{name_hash} * route->fragment_servers.size() >> name_hash_bit_count)];
  }
  if (server == channel_.get_server()) return false;
  const auto [position, is_new] = frames_.try_emplace(server);
  std::string& frame = position->second;
  ClientTransport& transport = context_.get_transport();
  if (frame.empty()) transport.request_flush();
  if (is_new) {
    transport.connect(server);
    append_message(frame, Hello{protocol_version, context_.get_client_id(), transport.get_process()});
  }
  append_message(frame, call);
  return true;
}

bool DirectRouter::receive(ServerId server, std::string_view frame) {
  if (!frames_.contains(server)) return false;
  Decoder decoder{frame};
  for (ServerMessage message; !decoder.is_at_end() && decoder.read(message); message = {}) {
    if (auto* result = std::get_if<CallResult>(&message)) std::ignore = observer_.handle_result(*result);
  }
  return true;
}

void DirectRouter::flush() {
  for (auto& [server, frame] : frames_) {
    if (frame.empty()) continue;
    context_.get_transport().send(server, frame);
    frame.clear();
  }
}

void DirectRouter::close() {
  for (const auto& [server, frame] : std::exchange(frames_, {})) context_.get_transport().close(server);
}

}  // namespace fieldlock::client
