#pragma once

#include <unistd.h>

#include <utility>

namespace fieldlock {

/// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() {
    if (is_open()) ::close(number_);
  }

  [[nodiscard]] bool is_open() const { return number_ >= 0; }
  [[nodiscard]] int get() const { return number_; }

 private:
  int number_ = -1;
};

/// Raises the process's soft limit on open descriptors to its hard limit.
void raise_descriptor_limit();

/// Grows the kernel's descriptor table to the soft limit, by copying `descriptor` briefly. Once a process has
/// several threads, each doubling of that table blocks for an RCU grace period, about 25 ms.
void reserve_descriptor_table(const Descriptor& descriptor);

}  // namespace fieldlock
