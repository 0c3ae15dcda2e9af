#include "server/mesh/routing/layout_cache.h"

namespace fieldlock {

const Layout* LayoutCache::find(InodeId directory) {
  const auto position = entries_.find(directory);
  if (position == entries_.end()) return nullptr;
  mark_used(position->second);
  return &position->second.layout;
}

void LayoutCache::store(InodeId directory, const Layout& layout) {
  Entry& entry = entries_[directory];
  entry.directory = directory;
  entry.layout = layout;
  mark_used(entry);
  if (entries_.size() > max_layout_count) erase(eviction_order_.front().directory);
}

void LayoutCache::mark_used(Entry& entry) {
  entry.hook.unlink();
  eviction_order_.push_back(entry);
}

}  // namespace fieldlock
