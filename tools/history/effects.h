#pragma once

#include "history/evaluation.h"

namespace fieldlock::history {

/// What one mutation may have changed in the model.
class Effects {
 public:
  Effects(Model& model, CallIndex index, const Call& call) : model_(model), index_(index), call_(call) {}

  /// Adds the writes and deltas of `explanations` as possible. Returns the new versions.
  std::vector<Version*> announce(const std::vector<Trace>& explanations, Time now);

  /// `explanations` were announced, and cover the time since the previous revision. Bounds each version by
  /// the last moment at which it can have been written, so that later writes supersede it although the
  /// mutation is still open. Withdraws a version that has no such moment.
  void revise_bounds(const std::vector<Trace>& explanations, Time now);

  /// The mutation has applied by `now`, as one of `explanations`, which were announced. Withdraws the other
  /// versions, and supersedes older versions of the registers that every explanation writes.
  void commit(const std::vector<Trace>& explanations, Time now);

  /// Makes the deltas binding for later reads.
  void settle_deltas(Time now);

 private:
  struct CounterEffect {
    CounterBounds* counter = nullptr;
    Range announced;
    Range committed;
  };

  /// Returns the announced versions that may equal `write`.
  [[nodiscard]] std::vector<Version*>& get_bucket(const Write& write);

  Model& model_;
  CallIndex index_;
  const Call& call_;
  std::vector<Version*> versions_;
  std::vector<Version*> live_versions_;  ///< Those of versions_ that were live at the latest revision.
  /// Sets of links are too many for a linear search. Other values are not in the key, because two inodes
  /// become equal once both are untracked.
  std::map<std::pair<const Register*, Links>, std::vector<Version*>> buckets_;
  std::vector<CounterEffect> counters_;
  std::vector<ChangeLog*> logs_;
};

/// Returns whether every one of `explanations` writes `destination`.
[[nodiscard]] bool is_always_written(const std::vector<Trace>& explanations, const Register* destination);

}  // namespace fieldlock::history
