#pragma once

#include <string>
#include <utility>
#include <vector>

#include "common/base/codec.h"
#include "common/protocol/client_messages.h"

namespace fieldlock::client {

/// Appends `message` to `frame` as a ClientMessage, without copying it into one.
template <class Message>
void append_message(std::string& frame, const Message& message,
                    std::uint32_t version = previous_protocol_version) {
  static const std::size_t alternative_index = ClientMessage{std::in_place_type<Message>}.index();
  append_varint(frame, alternative_index);
  append_encoded(frame, message, version);
}

/// Starts a connection whose messages have `version`.
void append_hello(std::string& frame, Hello hello, std::uint32_t version = previous_protocol_version);

/// Returns the version in which to send `call` before the server's Welcome has arrived.
[[nodiscard]] std::uint32_t get_initial_version(const Call& call);

/// Decodes the messages of each server in the version of its latest Welcome.
class ServerMessageReader {
 public:
  /// Returns false if the message is malformed.
  [[nodiscard]] bool read_message(ServerId server, Decoder& decoder, ServerMessage& message);

 private:
  std::vector<std::uint32_t> versions_;
};

}  // namespace fieldlock::client
