#pragma once

#include <array>
#include <cstddef>

namespace fieldlock::preload {

/// Returns the length of `path`, or 0 if the kernel would refuse it with EFAULT or ENAMETOOLONG. It preserves
/// errno.
[[nodiscard]] std::size_t measure_path(const char* path);
/// Returns the index of the last component in a `path` of `length` bytes.
[[nodiscard]] std::size_t find_name_index(const char* path, std::size_t length);

/// An O_PATH descriptor of this thread's alias of the directory that contains the last component of a path.
/// Async-signal-safe.
class OpenAlias {
 public:
  /// `directory` and `path` are the arguments of a system call. It preserves errno.
  OpenAlias(int directory, const char* path);
  OpenAlias(const OpenAlias&) = delete;
  OpenAlias& operator=(const OpenAlias&) = delete;
  /// It preserves errno.
  ~OpenAlias();

  /// False outside a Fieldlock mount, and for a path that does not end with an ordinary name.
  [[nodiscard]] bool is_open() const { return descriptor_ >= 0; }
  /// Returns the errno if the walk to the directory has timed out, and otherwise 0.
  [[nodiscard]] int get_timeout_error() const { return timeout_error_; }
  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  /// Returns the last component, within the constructor's `path`.
  [[nodiscard]] const char* get_name() const { return name_; }

  using ProcPath = std::array<char, 320>;
  /// Returns a path through /proc to that name beneath the alias, for a function without a directory
  /// argument.
  [[nodiscard]] ProcPath make_proc_path() const;

 private:
  int descriptor_ = -1;
  int timeout_error_ = 0;
  const char* name_ = nullptr;
};

}  // namespace fieldlock::preload
