#pragma once

#include <string>
#include <utility>

#include "common/base/codec.h"
#include "common/protocol/client_messages.h"

namespace fieldlock::client {

/// Appends `message` to `frame` as a ClientMessage, without copying it into one.
template <class Message>
void append_message(std::string& frame, const Message& message) {
  static const std::size_t alternative_index = ClientMessage{std::in_place_type<Message>}.index();
  append_varint(frame, alternative_index);
  append_encoded(frame, message);
}

}  // namespace fieldlock::client
