#pragma once

// The payload of a log entry: the key-value changes that the authority computed. An empty payload has none.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace fieldlock {

enum class ChangeKind : std::uint8_t {
  put,
  insert,  ///< A put of a key that was absent. If the key is erased before a checkpoint, neither is stored.
  erase,
  last = erase,
};

struct Change {
  ChangeKind kind = ChangeKind::put;
  std::string_view key;
  std::string_view value;
};

class ChangeBatchBuilder {
 public:
  /// A batch changes each key at most once. Keys arrive in ascending order.
  void add(const Change& change);
  /// Returns the payload and resets the builder.
  [[nodiscard]] SharedBytes finish();

 private:
  std::string buffer_;
  std::string previous_key_;
};

/// Calls `visit` for each change, whose views are valid during that call. Returns false if `payload` is
/// malformed.
[[nodiscard]] bool for_each_change(std::string_view payload, absl::FunctionRef<void(const Change&)> visit);

}  // namespace fieldlock
