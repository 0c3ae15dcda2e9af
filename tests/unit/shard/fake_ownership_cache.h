#pragma once

#include <optional>

#include "common/base/future.h"
#include "server/locking/ownership_cache.h"

namespace fieldlock {

class FakeOwnershipCache final : public OwnershipCache {
 public:
  std::optional<OwnershipGroup> find_ownership(InodeId /*directory*/) override { return ownership; }
  std::optional<OwnershipGroup> find_ownership_lower_bound(InodeId /*directory*/) override {
    return std::nullopt;
  }
  Task<> fetch_ownership(InodeId /*directory*/) override {
    if (fetch_end) co_await *fetch_end;
  }

  std::optional<OwnershipGroup> ownership;
  std::optional<Future<>> fetch_end;
};

}  // namespace fieldlock
