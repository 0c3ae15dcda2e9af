#pragma once

#include "server/shard/collection/collection_environment.h"

namespace fieldlock {

/// Deletes the objects of one shard that have no row and are closed: failed, repeated and late uploads.
class Sweeper {
 public:
  explicit Sweeper(const CollectionEnvironment& environment) : environment_(environment) {}

  void restore_progress(SweepRow row) { progress_ = std::move(row); }
  /// Sweeps once per sweep_interval, and continues the sweep of an earlier leader. It never ends.
  Task<> run_sweeps();
  Task<CollectionResult> sweep_page(SweepRequest request);

 private:
  void journal_progress();

  const CollectionEnvironment& environment_;
  SweepRow progress_;
};

}  // namespace fieldlock
