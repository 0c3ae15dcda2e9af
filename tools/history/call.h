#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "history/checker.h"

namespace fieldlock::history {

using Time = std::int64_t;
inline constexpr Time min_time = std::numeric_limits<Time>::min();
inline constexpr Time max_time = std::numeric_limits<Time>::max();

using CallIndex = std::uint32_t;
inline constexpr CallIndex no_call = std::numeric_limits<CallIndex>::max();

/// One request with all its resends: from the first start to the first definite result.
struct Call {
  std::size_t record_index = 0;
  std::uint64_t session = 0;
  const AnyRequest* request = nullptr;
  const Credentials* credentials = nullptr;
  Status status = Status::unknown;
  const AnyReply* reply = nullptr;  ///< Present with Status::ok.
  bool is_cached = false;
  bool is_resent = false;
  Time start = 0;
  Time end = 0;

  /// Returns whether the request changes the namespace or an inode when it succeeds.
  [[nodiscard]] bool is_mutation() const;
  [[nodiscard]] bool may_have_applied() const { return status == Status::ok || status == Status::unknown; }
};

/// Returns the calls of `records` by start time. Reports resends whose results differ.
[[nodiscard]] std::vector<Call> collect_calls(std::span<const HistoryRecord> records, Report& report);

/// Returns the operation, paths, status and interval of `call`.
[[nodiscard]] std::string describe_call(const Call& call);

}  // namespace fieldlock::history
