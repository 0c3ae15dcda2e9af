#pragma once

#include <string_view>
#include <variant>
#include <vector>

#include "common/base/clock.h"
#include "common/base/ids.h"

namespace fieldlock {

/// A complete frame with its header, from `origin` to a relay and from there to `destination`.
struct RelayedFrame {
  ServerId origin{};
  ServerId destination{};
  std::string_view frame;
};

/// Sent on a link that is needed for relayed frames. Answered with LinkStatus.
struct LinkProbe {
  TimePoint sent_time;
};

struct LinkStatus {
  TimePoint probe_time;                  ///< Echoed from the probe.
  std::vector<ServerId> silent_servers;  ///< Those that do not answer the probes of the sender.
};

/// A frame that contains one of these is never relayed.
using RelayMessage = std::variant<RelayedFrame, LinkProbe, LinkStatus>;

}  // namespace fieldlock
