#include "cluster/promises/holders.h"

#include <sys/wait.h>

#include <csignal>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/config/client_config.h"
#include "common/net/random_seed.h"
#include "common/protocol/cluster_map.h"

namespace fieldlock {

void cache_ownership(Client& client, const Location& location) {
  const auto is_cached = [&] { return take_value(client.stat(location, Groups::ownership)).is_cached; };
  if (!is_cached()) require_condition("a stat is cached", is_cached);
}

nlohmann::json call_until_cached(BatchProcess& process, const nlohmann::json& request) {
  nlohmann::json reply = process.call(request);
  require_condition(request.dump() + " is cached", [&] {
    reply = process.call(request);
    return reply.at("cached") == true;
  });
  return reply;
}

nlohmann::json make_ownership_request(const std::string& path, std::size_t session) {
  return {{"op", "stat"}, {"path", path}, {"groups", {"ownership"}}, {"session", session}};
}

void pause_process(const ChildProcess& process) {
  process.send_signal(SIGSTOP);
  waitpid(process.get_pid(), nullptr, WUNTRACED);
}

UnresponsiveHolder::UnresponsiveHolder(const std::filesystem::path& config_path, std::uint32_t server) {
  const ClientConfig config = take_value(read_client_config(config_path));
  connection_ = Connection::connect(loop_, take_value(TlsContext::create(config.credentials)),
                                    config.servers.at(server), {},
                                    {.on_frame = [this](std::string_view frame) { receive_frame(frame); }});
  connection_.send(encode(ClientMessage{Hello{protocol_version, ClientId{read_random_seed()}}}));
  renew_lease();
  thread_ = std::jthread{[this] { loop_.run(); }};
}

std::uint32_t UnresponsiveHolder::acquire_grant(InodeId inode) {
  std::optional<ReadResult> result;
  const auto take_result = [&] {
    const std::lock_guard lock{mutex_};
    result = std::exchange(result_, std::nullopt);
    return result.has_value();
  };
  require_condition("the unresponsive holder has a grant", [&] {
    const Call call{++call_count_, 60'000, ReadCall{.target = {inode}, .selection = {Groups::ownership}}};
    loop_.post([this, call] { connection_.send(encode(ClientMessage{call})); });
    require_condition("a read is answered", take_result);
    return result->value.value().granted == Groups::ownership && get_grant_end_time() > BootClock::now();
  });
  return result->value->attributes.ownership->mode;
}

TimePoint UnresponsiveHolder::get_grant_end_time() {
  const std::lock_guard lock{mutex_};
  return grant_end_time_;
}

void UnresponsiveHolder::renew_lease() {
  connection_.send(encode(ClientMessage{RenewLease{BootClock::now()}}));
  renewal_timer_ = Timer{loop_.get_scheduler(), 20ms, [this] { renew_lease(); }};
}

void UnresponsiveHolder::receive_frame(std::string_view frame) {
  const std::lock_guard lock{mutex_};
  for (Decoder decoder{frame}; !decoder.is_at_end();) {
    ServerMessage message;
    check(decoder.read(message), "a server sends well-formed messages");
    if (const auto* update = std::get_if<LeaseUpdate>(&message)) apply_update(*update);
    if (const auto* result = std::get_if<CallResult>(&message)) {
      result_ = std::get<ReadResult>(result->body);
      grant_end_time_ = lease_end_time_;
    }
  }
}

void UnresponsiveHolder::apply_update(const LeaseUpdate& update) {
  const TimePoint now = BootClock::now();
  const bool is_same_epoch = std::exchange(lease_epoch_, update.lease_epoch) == update.lease_epoch;
  lease_end_time_ = update.sent_time + subtract_drift(update.duration);
  if (grant_end_time_ > now) grant_end_time_ = is_same_epoch ? std::max(now, lease_end_time_) : now;
}

}  // namespace fieldlock
