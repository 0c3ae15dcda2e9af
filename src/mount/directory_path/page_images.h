#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

namespace fieldlock::mount {

/// What the kernel's page cache held for one file before any store through a shared mapping.
///
/// The kernel writes back whole pages. Comparing a page with its image shows which bytes were stored, so that
/// the others cannot overwrite the writes of another mount. Not thread-safe.
class PageImages {
 public:
  /// Fills a page with the file's current bytes from an offset on, and with zeros beyond its end.
  using PageReader = std::function<void(std::span<char>, std::uint64_t)>;

  /// `available_bytes` is shared by all files. Without memory, an image is only a hash, which detects a
  /// conflict but cannot merge it.
  PageImages(std::size_t page_bytes, std::atomic<std::int64_t>& available_bytes)
      : page_bytes_(page_bytes), available_bytes_(available_bytes) {}
  PageImages(const PageImages&) = delete;
  PageImages& operator=(const PageImages&) = delete;
  ~PageImages() { clear_images(); }

  /// The kernel has filled pages with `bytes`, followed by zeros. `offset` starts a page.
  void record_read(std::span<const char> bytes, std::uint64_t offset);
  /// The kernel has copied `bytes` into its pages. For a write call, this precedes the write to the file.
  void record_write(std::span<const char> bytes, std::uint64_t offset, const PageReader& read_page);
  /// Replaces the `bytes` of a writeback that no mapping has stored with the file's current ones. `offset`
  /// starts a page. Throws EIO if the file has changed in a page of which only the hash is known. Once the
  /// result is written, record_write must follow with the original `bytes`.
  void merge_writeback(std::span<char> bytes, std::uint64_t offset, const PageReader& read_page);
  /// The kernel's size of the file is `size`. It may then zero the rest of that page in place, at a writeback
  /// or when it raises the size. So a zero there is no store, until the page is read or written again.
  void record_padding(std::uint64_t size);
  /// Precedes a change of that range on this mount that makes the file differ from the images. Their hashes
  /// could then not be told from a conflict.
  void retain_images(std::uint64_t offset, std::uint64_t byte_count, const PageReader& read_page);
  /// Precedes a truncation to `size`, after which the file no longer shows the image of that page.
  void retain_image(std::uint64_t size, const PageReader& read_page);
  /// The kernel is about to drop the page that contains `offset`.
  void record_drop(std::uint64_t offset);
  /// Returns false only if the kernel must read the page that contains `offset` before it can map it.
  [[nodiscard]] bool may_be_cached(std::uint64_t offset) const;
  /// Returns whether the images of a read of `byte_count` may be only hashes.
  [[nodiscard]] bool lacks_memory(std::size_t byte_count) const;
  void clear_images();

  /// The latest retained images, whose bytes may exceed `available_bytes`. An image is needed only until the
  /// kernel has dropped its page, which follows each write request. Such a request has at most 257 pages.
  static constexpr std::size_t max_retained_count = 1024;

 private:
  struct Image {
    std::uint64_t hash = 0;                ///< 0 for a page of zeros, which needs no `bytes`.
    std::unique_ptr<char[]> bytes;         // NOLINT(*-avoid-c-arrays)
    std::uint32_t padding_begin : 24 = 0;  ///< The range of record_padding, as indexes in the page.
    std::uint32_t padding_end : 24 = 0;
    bool is_dropped : 1 = false;
    bool is_retained : 1 = false;  ///< It is in `retained_offsets_`.
  };

  void replace_image(std::uint64_t offset, std::span<const char> page);
  void store_image(std::uint64_t offset, std::span<const char> page, bool is_required = false);
  /// Turns the oldest retained image into a hash if there are too many.
  void record_retention(std::uint64_t offset);
  /// Turns `page` from the file's current bytes into `image`. Returns false if that is not possible.
  [[nodiscard]] static bool load_image(const Image& image, std::span<char> page);

  const std::size_t page_bytes_;
  std::atomic<std::int64_t>& available_bytes_;
  /// By offset. It has an entry for each page that was ever cached, and a hash table would need thrice the
  /// memory to grow.
  absl::btree_map<std::uint64_t, Image> images_;
  std::vector<std::uint64_t> retained_offsets_;  ///< The oldest is first.
};

}  // namespace fieldlock::mount
