#include "mount/directory_path/retained_pages.h"

#include <algorithm>

namespace fieldlock::mount {

void RetainedPages::store_pages(std::span<const char> bytes, std::uint64_t offset) {
  const std::scoped_lock lock{mutex_};
  for (; !bytes.empty(); offset += page_bytes_) {
    const std::span page = bytes.first(std::min(bytes.size(), page_bytes_));
    pages_[offset].assign(page.begin(), page.end());
    bytes = bytes.subspan(page.size());
  }
}

void RetainedPages::overlay_bytes(std::span<char> buffer, std::uint64_t offset) const {
  const std::scoped_lock lock{mutex_};
  const std::uint64_t end_offset = offset + buffer.size();
  for (auto page = pages_.lower_bound(offset - (offset % page_bytes_));
       page != pages_.end() && page->first < end_offset; ++page) {
    const std::uint64_t begin = std::max(offset, page->first);
    const std::uint64_t end = std::min(end_offset, page->first + page->second.size());
    if (begin < end) std::copy_n(&page->second[begin - page->first], end - begin, &buffer[begin - offset]);
  }
}

bool RetainedPages::erase_pages(std::uint64_t offset, std::uint64_t length) {
  if (length == 0) return false;
  const std::scoped_lock lock{mutex_};
  const std::size_t page_count = pages_.size();
  auto first = pages_.lower_bound(offset - (offset % page_bytes_));
  if (first != pages_.end() && first->first + first->second.size() <= offset) ++first;
  pages_.erase(first, pages_.lower_bound(offset + length));
  return pages_.size() != page_count;
}

void RetainedPages::truncate_pages(std::uint64_t size) {
  const std::scoped_lock lock{mutex_};
  pages_.erase(pages_.lower_bound(size), pages_.end());
  if (pages_.empty()) return;
  auto& [offset, bytes] = *pages_.rbegin();
  bytes.resize(std::min(bytes.size(), size - offset));
}

bool RetainedPages::is_empty() const {
  const std::scoped_lock lock{mutex_};
  return pages_.empty();
}

}  // namespace fieldlock::mount
