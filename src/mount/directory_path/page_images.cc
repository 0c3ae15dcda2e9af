#include "mount/directory_path/page_images.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "mount/fuse/errors.h"

namespace fieldlock::mount {
namespace {

std::uint64_t hash_page(std::span<const char> page) {
  if (std::ranges::all_of(page, [](char byte) { return byte == 0; })) return 0;
  return XXH3_64bits(page.data(), page.size()) | 1U;
}

}  // namespace

void PageImages::record_read(std::span<const char> bytes, std::uint64_t offset) {
  for (; bytes.size() >= page_bytes_; bytes = bytes.subspan(page_bytes_), offset += page_bytes_)
    replace_image(offset, bytes.first(page_bytes_));
  if (bytes.empty()) return;
  std::vector<char> page(page_bytes_);
  std::ranges::copy(bytes, page.begin());
  replace_image(offset, page);
}

void PageImages::record_write(std::span<const char> bytes, std::uint64_t offset,
                              const PageReader& read_page) {
  while (!bytes.empty()) {
    const std::size_t offset_in_page = offset % page_bytes_;
    const std::uint64_t page_offset = offset - offset_in_page;
    const std::span part = bytes.first(std::min(bytes.size(), page_bytes_ - offset_in_page));
    // The kernel reads a partly written page that it did not have before it maps it.
    if (part.size() == page_bytes_) {
      replace_image(page_offset, part);
    } else if (const auto position = images_.find(page_offset); position != images_.end()) {
      // After a write beyond the start of the padding, the caller drops the page.
      if (Image& image = position->second; offset_in_page <= image.padding_begin)
        image.padding_begin = std::max<std::uint32_t>(image.padding_begin, offset_in_page + part.size());
      std::vector<char> page(page_bytes_);
      if (!position->second.bytes) read_page(page, page_offset);
      if (load_image(position->second, page)) {
        std::ranges::copy(part, &page[offset_in_page]);
        store_image(page_offset, page);
      }
    }
    bytes = bytes.subspan(part.size());
    offset += part.size();
  }
}

void PageImages::merge_writeback(std::span<char> bytes, std::uint64_t offset, const PageReader& read_page) {
  std::vector<char> current(page_bytes_);
  for (; !bytes.empty(); offset += page_bytes_) {
    const std::span part = bytes.first(std::min(bytes.size(), page_bytes_));
    bytes = bytes.subspan(part.size());
    const auto position = images_.find(offset);
    if (position == images_.end()) continue;
    read_page(current, offset);
    std::vector<char> image = current;
    if (!load_image(position->second, image)) throw_errno(EIO);
    for (std::size_t index = 0; index < part.size(); ++index) {
      const bool is_padding =
          part[index] == 0 && position->second.padding_begin <= index && index < position->second.padding_end;
      if (is_padding || part[index] == image[index]) part[index] = current[index];
    }
    // The write changes the page, which could then not serve as its image.
    if (part.size() < page_bytes_) store_image(offset, image, /*is_required=*/true);
  }
}

void PageImages::record_padding(std::uint64_t size) {
  const auto position = images_.find(size - (size % page_bytes_));
  if (position == images_.end()) return;
  Image& image = position->second;
  const auto index = static_cast<std::uint32_t>(size % page_bytes_);
  const auto is_zero = [](char byte) { return byte == 0; };
  if (image.bytes ? std::ranges::all_of(std::span{image.bytes.get(), page_bytes_}.subspan(index), is_zero)
                  : image.hash == 0)
    return;
  image.padding_begin = image.padding_end != 0 ? std::min<std::uint32_t>(image.padding_begin, index) : index;
  image.padding_end = page_bytes_;
}

void PageImages::retain_images(std::uint64_t offset, std::uint64_t byte_count, const PageReader& read_page) {
  const std::uint64_t end_offset = offset + byte_count;
  for (offset -= offset % page_bytes_; offset < end_offset; offset += page_bytes_) {
    const auto position = images_.find(offset);
    if (position == images_.end()) continue;
    const Image& image = position->second;
    if (image.is_retained) record_retention(offset);
    if (image.bytes || (image.hash == 0 && !lacks_memory(byte_count))) continue;
    std::vector<char> page(page_bytes_);
    if (image.hash != 0) read_page(page, offset);
    if (load_image(image, page)) store_image(offset, page, /*is_required=*/true);
  }
}

void PageImages::retain_image(std::uint64_t size, const PageReader& read_page) {
  if (size % page_bytes_ != 0) retain_images(size, 1, read_page);
}

void PageImages::record_drop(std::uint64_t offset) {
  if (const auto position = images_.find(offset - (offset % page_bytes_)); position != images_.end())
    position->second.is_dropped = true;
}

bool PageImages::may_be_cached(std::uint64_t offset) const {
  const auto position = images_.find(offset - (offset % page_bytes_));
  return position != images_.end() && !position->second.is_dropped;
}

bool PageImages::lacks_memory(std::size_t byte_count) const {
  return std::cmp_less(available_bytes_.load(), byte_count);
}

void PageImages::clear_images() {
  const auto stored_count =
      std::ranges::count_if(images_, [](const auto& entry) { return entry.second.bytes != nullptr; });
  available_bytes_ += stored_count * static_cast<std::int64_t>(page_bytes_);
  images_.clear();
  retained_offsets_.clear();
}

void PageImages::replace_image(std::uint64_t offset, std::span<const char> page) {
  store_image(offset, page);
  Image& image = images_[offset];
  image.padding_end = 0;
  image.is_dropped = false;
}

void PageImages::store_image(std::uint64_t offset, std::span<const char> page, bool is_required) {
  Image& image = images_[offset];
  image.hash = hash_page(page);
  const bool has_memory = available_bytes_ > 0;
  if (is_required && (image.bytes ? image.is_retained : !has_memory)) record_retention(offset);
  if (!image.bytes && (has_memory ? image.hash != 0 : is_required)) {
    available_bytes_ -= std::ssize(page);
    image.bytes = std::make_unique_for_overwrite<char[]>(page.size());  // NOLINT(*-avoid-c-arrays)
  }
  if (image.bytes) std::ranges::copy(page, image.bytes.get());
}

void PageImages::record_retention(std::uint64_t offset) {
  Image& image = images_.at(offset);
  if (image.is_retained) std::erase(retained_offsets_, offset);
  image.is_retained = true;
  retained_offsets_.push_back(offset);
  if (retained_offsets_.size() <= max_retained_count) return;
  Image& oldest = images_.at(retained_offsets_.front());
  retained_offsets_.erase(retained_offsets_.begin());
  oldest.is_retained = false;
  oldest.bytes.reset();
  available_bytes_ += static_cast<std::int64_t>(page_bytes_);
}

bool PageImages::load_image(const Image& image, std::span<char> page) {
  if (image.bytes) {
    std::copy_n(image.bytes.get(), page.size(), page.begin());
  } else if (image.hash == 0) {
    std::ranges::fill(page, '\0');
  }
  return image.bytes || image.hash == hash_page(page);
}

}  // namespace fieldlock::mount
