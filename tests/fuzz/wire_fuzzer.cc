// Fuzzes the decoding of every message that arrives on a socket. The first byte selects the type.

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/protocol/client_messages.h"
#include "common/protocol/grant_messages.h"
#include "common/protocol/shard_messages.h"
#include "server/replication/replication_messages.h"

namespace fieldlock {
namespace {

template <class Message>
void check_round_trip(std::string_view input) {
  const std::optional<Message> message = decode<Message>(input);
  if (!message) return;
  const std::string encoded = encode(*message);
  check(encoded.size() <= input.size(), "the encoder produces the shortest encoding");
  const std::optional<Message> copy = decode<Message>(encoded);
  check(copy && encode(*copy) == encoded, "a decoded message survives a round trip");
}

constexpr std::array round_trip_checks{check_round_trip<ClientMessage>,     check_round_trip<ServerMessage>,
                                       check_round_trip<ShardRequest>,      check_round_trip<ShardReply>,
                                       check_round_trip<HolderMessage>,     check_round_trip<IssuerMessage>,
                                       check_round_trip<ReplicationMessage>};

}  // namespace
}  // namespace fieldlock

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using fieldlock::round_trip_checks;
  if (size == 0) return 0;
  const std::string_view input{reinterpret_cast<const char*>(data), size};
  round_trip_checks[data[0] % round_trip_checks.size()](input.substr(1));
  return 0;
}
