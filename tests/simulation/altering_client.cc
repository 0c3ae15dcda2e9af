#include "simulation/altering_client.h"

#include "client/message_codec.h"
#include "common/base/codec.h"

namespace fieldlock::simulation {
namespace {

constexpr ClientId client_id{77};

}  // namespace

AlteringClient::AlteringClient(World& world, Network& network, std::uint64_t seed, std::size_t server_count)
    : world_(world),
      network_(network),
      random_(seed),
      host_(network.add_client()),
      server_count_(server_count),
      repetition_percent_(random_.pick({5U, 25U, 100U})) {}

void AlteringClient::repeat_call(const Call& call) {
  if (!is_started_ || !random_.draw_percent(repetition_percent_)) return;
  if (random_.draw_percent(20)) send_call(call);
  for (std::uint64_t count = random_.draw_between(1, 3); count > 0; --count) {
    std::optional<CallBody> body = alter_body(call.body);
    if (!body) continue;
    world_.get_counters().record("fault.call_altered");
    send_call({.timeout_ms = call.timeout_ms, .body = std::move(*body)});
  }
}

void AlteringClient::stop() {
  is_started_ = false;
  if (connection_) network_.send_to_server(*connection_, std::nullopt);
}

void AlteringClient::receive(ServerId /*server*/, ConnectionId connection, std::optional<std::string> frame) {
  if (frame || connection != connection_) return;
  network_.send_to_server(connection, std::nullopt);
  connection_.reset();
}

std::optional<CallBody> AlteringClient::alter_body(const CallBody& body) {
  std::string bytes = encode(body);
  // The first byte is the kind of the call.
  const std::size_t index = random_.draw_between(1, bytes.size() - 1);
  const auto value = static_cast<std::uint64_t>(static_cast<unsigned char>(bytes[index]));
  if (random_.draw_percent(20)) {
    bytes.replace(index, 1, encode(~std::uint64_t{0} >> random_.pick({0U, 1U, 32U, 33U, 48U})));
  } else {
    bytes[index] = static_cast<char>(
        random_.pick<std::uint64_t>({0, 1, value + 1, value - 1, value ^ 2U, random_.draw_below(256)}));
  }
  CallBody altered_body;
  Decoder decoder{bytes};
  return decoder.read(altered_body) ? std::optional{std::move(altered_body)} : std::nullopt;
}

void AlteringClient::send_call(Call call) {
  std::string frame;
  if (connection_ && random_.draw_below(100) == 0) receive({}, *connection_, std::nullopt);
  if (!connection_) {
    connection_ = network_.connect(host_, *this, static_cast<ServerId>(random_.draw_below(server_count_)));
    client::append_message(frame, Hello{protocol_version, client_id});
  }
  call.call_id = ++last_call_id_;
  call.sent_time.reset();
  client::append_message(frame, call);
  network_.send_to_server(*connection_, std::move(frame));
}

}  // namespace fieldlock::simulation
