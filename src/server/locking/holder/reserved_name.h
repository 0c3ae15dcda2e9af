#pragma once

#include <cstdint>

#include "server/mesh/routing/router.h"

namespace fieldlock {

/// A session server's handle on a reservation that a ShardRead makes. Destroying it releases the name.
class ReservedName {
 public:
  ReservedName(Router& router, NameAddress address, std::uint64_t id)
      : router_(router), address_(address), id_(id) {}
  ReservedName(const ReservedName&) = delete;
  ReservedName& operator=(const ReservedName&) = delete;
  ReservedName(ReservedName&&) = delete;
  ReservedName& operator=(ReservedName&&) = delete;
  ~ReservedName() { router_.send_notification(router_.resolve_address(address_), ReleaseNameRequest{id_}); }

  [[nodiscard]] std::uint64_t get_id() const { return id_; }

 private:
  Router& router_;
  NameAddress address_;
  std::uint64_t id_;
};

}  // namespace fieldlock
