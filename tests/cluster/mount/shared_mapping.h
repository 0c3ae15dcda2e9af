#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <span>
#include <string>
#include <string_view>

#include "cluster/mount/mount_fixture.h"

namespace fieldlock {

class SharedMapping {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  SharedMapping(const Descriptor& file, std::size_t size)
      : size_(size), address_(::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)) {
    EXPECT_NE(address_, MAP_FAILED);
  }
  SharedMapping(const std::string& path, std::size_t size) : SharedMapping(open_path(path, O_RDWR), size) {}
  ~SharedMapping() { ::munmap(address_, size_); }

  void store_text(std::size_t offset, std::string_view text) const {
    std::ranges::copy(text, &get_bytes()[offset]);
  }
  [[nodiscard]] std::string load_text(std::size_t offset, std::size_t byte_count) const {
    return {&get_bytes()[offset], byte_count};
  }
  [[nodiscard]] int sync_pages() const { return get_error_number(::msync(address_, size_, MS_SYNC)); }

 private:
  [[nodiscard]] std::span<char> get_bytes() const { return {static_cast<char*>(address_), size_}; }

  std::size_t size_;
  void* address_;
};

}  // namespace fieldlock
