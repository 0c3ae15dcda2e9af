#pragma once

#include <memory>
#include <string>

namespace fieldlock {

/// An immutable buffer that threads may share.
using SharedBytes = std::shared_ptr<const std::string>;

inline SharedBytes share_bytes(std::string bytes) {
  return std::make_shared<const std::string>(std::move(bytes));
}

}  // namespace fieldlock
