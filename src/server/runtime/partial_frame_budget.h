#pragma once

#include <cstddef>
#include <map>
#include <optional>

#include "common/base/ids.h"
#include "common/base/principal.h"

namespace fieldlock {

/// Bounds the memory of the frames that the clients of one event loop have sent in part, or have not read.
class PartialFrameBudget {
 public:
  /// The library's frames have about 256 KiB at most.
  static constexpr std::size_t max_byte_count = std::size_t{256} << 20U;

  /// A `byte_count` of 0 forgets the connection.
  void set_byte_count(CertificateSerial certificate, ConnectionId connection, std::size_t byte_count);

  /// Returns the connection to close if the budget is exceeded: the newest one of the certificate with the
  /// most bytes. So no certificate displaces one that uses less, and the frames of its older connections
  /// complete.
  [[nodiscard]] std::optional<ConnectionId> find_excess_connection() const;

 private:
  struct Usage {
    std::size_t byte_count = 0;
    std::map<ConnectionId, std::size_t> connections;
  };

  std::size_t byte_count_ = 0;
  std::map<CertificateSerial, Usage> usages_;
};

}  // namespace fieldlock
