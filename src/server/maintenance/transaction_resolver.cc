// Runs the authority's own StepApplier on a private ShardState, so that steps have one implementation.

#include "server/maintenance/transaction_resolver.h"

#include <algorithm>
#include <limits>

#include "server/maintenance/shard_image.h"
#include "server/namespace/step_applier.h"

namespace fieldlock {
namespace {

/// Answers every try_get, so that a ShardState calls nothing else.
class BlockingStore final : public StoreReader {
 public:
  explicit BlockingStore(const PairSource& rows) : rows_(rows) {}

  Lookup try_get(ShardId /*shard*/, std::string_view key, std::string& value) override {
    std::optional<std::string> found_value = find_value(rows_, key);
    if (!found_value) return Lookup::absent;
    value = std::move(*found_value);
    return Lookup::found;
  }

  // NOLINTBEGIN(readability-named-parameter)
  void get(ShardId, std::vector<std::string>,
           std::move_only_function<void(std::vector<std::optional<std::string>>)>) override {
    refuse_call();
  }
  void scan(ShardId, std::string, std::string, std::size_t,
            std::move_only_function<void(std::vector<KeyValue>)>) override {
    refuse_call();
  }
  // NOLINTEND(readability-named-parameter)

 private:
  [[noreturn]] static void refuse_call() { abort_with_message("a step reads the store only with try_get"); }

  const PairSource& rows_;
};

/// Keeps the proposals, and never commits them.
class RecordingLog final : public ShardLog {
 public:
  [[nodiscard]] Term get_term() const override { return Term{1}; }
  [[nodiscard]] LogIndex get_last_index() const override { return payloads_.size(); }
  [[nodiscard]] LogIndex get_commit_index() const override { return 0; }
  [[nodiscard]] LogIndex get_checkpoint_index() const override { return 0; }
  [[nodiscard]] std::vector<SharedBytes> get_payloads_after_checkpoint() const override { return payloads_; }
  [[nodiscard]] bool is_ready_for_proposal() const override { return true; }
  void propose(SharedBytes payload) override { payloads_.push_back(std::move(payload)); }
  [[nodiscard]] bool has_read_lease() const override { return false; }
  [[nodiscard]] TimePoint get_quorum_contact_time() const override { return {}; }
  [[nodiscard]] TimePoint get_predecessor_contact_bound() const override { return {}; }

 private:
  std::vector<SharedBytes> payloads_;
};

void apply_work(ShardNamespace& space, const PreparedWork& work) {
  Workspace workspace{space};
  for (const Step& step : work.steps) {
    // Results of requests are neither checked nor backed up.
    if (!std::holds_alternative<AddResultSourcesStep>(step) &&
        !std::holds_alternative<RecordResultStep>(step))
      std::visit(StepApplier{workspace, work.time_ns}, step);
  }
  workspace.commit();
}

}  // namespace

std::vector<SharedBytes> resolve_transactions(const PairSource& rows, const ImageContext& context) {
  Scheduler scheduler;
  // No stored mtime then counts as one from a wrong clock.
  scheduler.set_time({}, std::numeric_limits<std::int64_t>::max());
  BlockingStore store{rows};
  RecordingLog log;
  ShardState state{scheduler, store, context.shard, log, {}};
  LockTable locks{scheduler};
  ShardNamespace space{.cluster_map = context.cluster_map,
                       .shard = context.shard,
                       .state = state,
                       .locks = locks,
                       .on_part_changed = [](const PartChange& /*change*/) {}};
  const RowRange usage_range = RowRange::for_kind(RowKind::usage);
  rows.scan(usage_range.begin, usage_range.end, [&](std::string_view key, std::string_view value) {
    space.usage.restore_row(key, value);
    return true;
  });
  // Transactions that are prepared together hold compatible locks, so any order is valid.
  const RowRange range = RowRange::for_kind(RowKind::prepared);
  rows.scan(range.begin, range.end, [&](std::string_view key, std::string_view value) {
    if (std::ranges::binary_search(context.notes.committed_transactions, parse_transaction_key(key)))
      apply_work(space, decode_row<PreparedRow>(value).work);
    return true;
  });
  std::ignore = state.wait_for_commit(state.get_latest_index());
  state.flush();
  return log.get_payloads_after_checkpoint();
}

}  // namespace fieldlock
