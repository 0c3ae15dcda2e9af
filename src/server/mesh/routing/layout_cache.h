#pragma once

#include <absl/container/node_hash_map.h>

#include <cstddef>

#include "common/base/intrusive_list.h"
#include "common/protocol/layout.h"

namespace fieldlock {

/// The most recently used directory layouts.
class LayoutCache {
 public:
  static constexpr std::size_t max_layout_count = 8192;

  /// The pointer is valid until the next store or erase.
  [[nodiscard]] const Layout* find(InodeId directory);
  void store(InodeId directory, const Layout& layout);
  void erase(InodeId directory) { entries_.erase(directory); }

 private:
  struct Entry {
    ListHook hook;
    InodeId directory{};
    Layout layout;
  };

  void mark_used(Entry& entry);

  absl::node_hash_map<InodeId, Entry> entries_;
  IntrusiveList<Entry, &Entry::hook> eviction_order_;
};

}  // namespace fieldlock
