#include "client/message_codec.h"

#include <algorithm>

namespace fieldlock::client {

void append_hello(std::string& frame, Hello hello, std::uint32_t version) {
  hello.version = version;
  hello.max_version = protocol_version;
  append_message(frame, hello);
}

std::uint32_t get_initial_version(const Call& call) {
  return std::max(previous_protocol_version, find_required_version(call));
}

bool ServerMessageReader::read_message(ServerId server, Decoder& decoder, ServerMessage& message) {
  const std::size_t index = std::to_underlying(server);
  if (index >= versions_.size()) versions_.resize(index + 1, previous_protocol_version);
  decoder.set_version(versions_[index]);
  if (!decoder.read(message)) return false;
  const auto* welcome = std::get_if<Welcome>(&message);
  if (welcome == nullptr) return true;
  if (welcome->version < previous_protocol_version || welcome->version > protocol_version) return false;
  versions_[index] = welcome->version;
  return true;
}

}  // namespace fieldlock::client
