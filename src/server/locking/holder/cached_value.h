#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/intrusive_list.h"
#include "common/protocol/reads.h"
#include "server/locking/holder/client_leases.h"

namespace fieldlock {

struct CachedValueSet;

/// The value of one key, held under a grant from its authority. The value never changes: a later one is
/// another CachedValue. It stays on the loop of its holder. The members that every lookup reads come first.
struct CachedValue : boost::intrusive_ref_counter<CachedValue, boost::thread_unsafe_counter> {
  explicit CachedValue(const GrantKey& cached_key) : key(cached_key) {}

  /// `value` is no version of the key, and serves only to permit access. See OwnershipCache.
  bool is_lower_bound = false;
  CachedValueSet* set = nullptr;        ///< Null once the cached value is erased.
  std::uint64_t eviction_sequence = 0;  ///< Ascends along the eviction order.
  /// Set while a recall forbids client grants.
  std::optional<TimePoint> retained_since;
  GrantKey key;
  std::vector<ClientGrant> client_grants;  ///< Sorted by connection.
  ListHook set_hook;
  ListHook eviction_hook;
  std::string name;                ///< Of a name key.
  std::optional<Binding> binding;  ///< Of a name key whose name is present.
  InodeValue value;                ///< Of a group key, with that group only.
};

/// Identifies the cached value that a value came from, also after that cached value is erased.
using CachedValueReference = boost::intrusive_ptr<CachedValue>;

[[nodiscard]] inline CachedValueReference make_cached_value(const GrantKey& key) {
  return {new CachedValue{key}};
}

}  // namespace fieldlock
