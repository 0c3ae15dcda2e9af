#pragma once

// The payload of a log entry: the key-value changes that the authority computed. An empty payload has none.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "common/base/bytes.h"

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

/// Decodes payloads into buffers that it reuses.
class ChangeBatchReader {
 public:
  /// A visitor that gets several changes at once can overlap their cache misses.
  static constexpr std::size_t max_group_size = 64;
  using GroupVisitor = absl::FunctionRef<void(std::span<const Change>)>;

  /// Calls `visit` with consecutive changes, whose views are valid during that call. Returns false if
  /// `payload` is malformed.
  [[nodiscard]] bool for_each_group(std::string_view payload, GroupVisitor visit);

 private:
  bool visit_body(std::string_view body, GroupVisitor visit);

  std::string body_;
  std::string keys_;
};

/// Calls `visit` for each change, whose views are valid during that call. Returns false if `payload` is
/// malformed.
[[nodiscard]] bool for_each_change(std::string_view payload, absl::FunctionRef<void(const Change&)> visit);

}  // namespace fieldlock
