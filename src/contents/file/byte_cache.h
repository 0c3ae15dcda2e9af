#pragma once

#include <cstdint>
#include <memory>

#include "common/base/intrusive_list.h"
#include "contents/file/file_types.h"
#include "contents/file/range_map.h"

namespace fieldlock::contents {

class ByteCache;

/// The memory that the ByteCaches of all files share. It must outlive them.
class CacheBudget {
 public:
  explicit CacheBudget(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_; }

 private:
  friend class ByteCache;

  struct Buffer {  // NOLINT(cppcoreguidelines-special-member-functions)
    ~Buffer() { budget->used_bytes_ -= charged_bytes; }

    CacheBudget* budget = nullptr;
    ByteCache* cache = nullptr;
    std::size_t charged_bytes = 0;
    SharedBytes bytes;
    FileRange range;  ///< That `bytes` holds.
    bool has_checksums = false;
    ListHook hook;
  };

  std::size_t max_bytes_;
  std::size_t used_bytes_ = 0;
  IntrusiveList<Buffer, &Buffer::hook> buffers_;  ///< In the order of eviction.
};

/// Verified bytes of one version of a file, by their offsets.
class ByteCache {
 public:
  explicit ByteCache(CacheBudget& budget) : budget_(budget) {}
  ByteCache(const ByteCache&) = delete;
  ByteCache& operator=(const ByteCache&) = delete;
  ~ByteCache() = default;

  /// `bytes` holds `stored_range`, as a piece if it `has_checksums`. Its part `range` belongs to the file.
  void insert_bytes(FileRange range, SharedBytes bytes, FileRange stored_range, bool has_checksums);
  void erase_range(FileRange range) { buffers_.erase(range); }
  void clear() { buffers_.clear(); }

  /// Appends the longest cached start of `range`, and returns its length.
  std::uint64_t append_slices(FileRange range, ByteSlices& slices);
  /// Returns the first part of `range` that is not cached. It is empty if there is none.
  [[nodiscard]] FileRange find_gap(FileRange range) const;

 private:
  using Buffer = CacheBudget::Buffer;

  void evict_buffer(const Buffer& buffer);

  CacheBudget& budget_;
  RangeMap<std::shared_ptr<Buffer>> buffers_;
};

void append_zeros(std::uint64_t length, ByteSlices& slices);

}  // namespace fieldlock::contents
