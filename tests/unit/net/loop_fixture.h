#pragma once

#include <gtest/gtest.h>

#include <functional>

#include "common/net/certificate_authority.h"
#include "common/net/event_loop.h"

namespace fieldlock {

/// An event loop that runs on the test's thread, and a certificate authority.
class LoopFixture : public ::testing::Test {
 protected:
  /// Returns false if `condition` is still false after `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout = 60s) {
    const TimePoint deadline = BootClock::now() + timeout;
    while (!condition()) {
      if (BootClock::now() >= deadline) return false;
      const Timer timer{loop.get_scheduler(), 1ms, [this] { loop.stop(); }};
      loop.run();
    }
    return true;
  }

  [[nodiscard]] TlsContext create_server_tls(std::uint16_t server) const {
    return TlsContext::create(authority.issue_server_credentials(ServerId{server})).value();
  }
  [[nodiscard]] TlsContext create_admin_tls() const {
    return TlsContext::create(authority.issue_admin_credentials()).value();
  }

  EventLoop loop;
  CertificateAuthority authority{"test"};
};

}  // namespace fieldlock
