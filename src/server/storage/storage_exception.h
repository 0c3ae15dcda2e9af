#pragma once

#include <expected>
#include <stdexcept>
#include <system_error>
#include <type_traits>

#include "server/storage/open_error.h"

namespace fieldlock {

/// Internal to this component, where every disk error has one of two outcomes: during open it becomes an
/// OpenError, and afterwards it stops the process.
class StorageException : public std::runtime_error {
 public:
  explicit StorageException(const OpenError& error) : std::runtime_error(error.message), kind_(error.kind) {}
  [[nodiscard]] OpenError::Kind get_kind() const { return kind_; }

 private:
  OpenError::Kind kind_;
};

template <class Function>
std::expected<std::invoke_result_t<Function>, OpenError> catch_open_error(Function open) {
  try {
    if constexpr (std::is_void_v<std::invoke_result_t<Function>>) {
      open();
      return {};
    } else {
      return open();
    }
  } catch (const StorageException& error) {
    return std::unexpected(OpenError{.kind = error.get_kind(), .message = error.what()});
  } catch (const std::system_error& error) {
    return std::unexpected(OpenError{.kind = OpenError::Kind::io, .message = error.what()});
  }
}

}  // namespace fieldlock
