#pragma once

#include "common/base/scheduler.h"
#include "common/protocol/membership.h"

namespace fieldlock {

/// Keeps the latest membership that a server has learned, for its next start.
class MembershipStore {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~MembershipStore() = default;
  /// Calls `on_durable` later, on the event loop. At most one write is in flight. An error stops the process.
  virtual void write_membership(const Membership& membership, Action on_durable) = 0;
};

}  // namespace fieldlock
