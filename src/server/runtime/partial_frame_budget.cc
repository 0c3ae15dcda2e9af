#include "server/runtime/partial_frame_budget.h"

#include <algorithm>
#include <utility>

namespace fieldlock {

void PartialFrameBudget::set_byte_count(CertificateSerial certificate, ConnectionId connection,
                                        std::size_t byte_count) {
  Usage& usage = usages_[certificate];
  const std::size_t old_byte_count = std::exchange(usage.connections[connection], byte_count);
  usage.byte_count = usage.byte_count - old_byte_count + byte_count;
  byte_count_ = byte_count_ - old_byte_count + byte_count;
  if (byte_count == 0) usage.connections.erase(connection);
  if (usage.connections.empty()) usages_.erase(certificate);
}

std::optional<ConnectionId> PartialFrameBudget::find_excess_connection() const {
  if (byte_count_ <= max_byte_count) return std::nullopt;
  const auto largest =
      std::ranges::max_element(usages_, {}, [](const auto& usage) { return usage.second.byte_count; });
  return largest->second.connections.rbegin()->first;
}

}  // namespace fieldlock
