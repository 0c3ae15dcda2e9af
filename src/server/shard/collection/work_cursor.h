#pragma once

#include <optional>
#include <string>
#include <vector>

#include "server/namespace/extent_rows.h"
#include "server/namespace/shard_namespace.h"

namespace fieldlock {

/// Iterates over the rows whose keys have one prefix, in passes.
class WorkCursor {
 public:
  WorkCursor(ShardNamespace& space, std::string prefix);

  /// Makes the next pass run. New pending work with the prefix does so too.
  void request_pass() { is_pass_requested_ = true; }
  /// Returns false if no pass is in progress or requested. A shard without work so pays for no scan.
  [[nodiscard]] bool has_work() const { return is_pass_requested_ || next_key_; }
  [[nodiscard]] bool is_in_pass() const { return next_key_.has_value(); }
  /// Returns up to `limit` rows, and starts a pass if none is in progress.
  Task<std::vector<KeyValue>> read_page(std::size_t limit);

 private:
  ShardNamespace& space_;
  std::string prefix_;
  bool is_pass_requested_ = true;
  std::optional<std::string> next_key_;
};

}  // namespace fieldlock
