#pragma once

#include <vector>

#include "common/base/scheduler.h"
#include "server/replication/shard_log.h"

namespace fieldlock {

/// A log whose commit index, checkpoint and lease the test sets.
struct FakeShardLog : ShardLog {
  explicit FakeShardLog(const Scheduler& log_scheduler) : scheduler(log_scheduler) {}

  [[nodiscard]] Term get_term() const override { return term; }
  [[nodiscard]] LogIndex get_last_index() const override { return payloads.size(); }
  [[nodiscard]] LogIndex get_commit_index() const override { return commit_index; }
  [[nodiscard]] LogIndex get_checkpoint_index() const override { return checkpoint_index; }
  [[nodiscard]] std::vector<SharedBytes> get_payloads_after_checkpoint() const override {
    return {payloads.begin() + static_cast<std::ptrdiff_t>(checkpoint_index), payloads.end()};
  }
  [[nodiscard]] bool has_term_ended() const override { return is_term_over; }
  [[nodiscard]] bool is_space_critical() const override { return has_critical_space; }
  [[nodiscard]] bool is_ready_for_proposal() const override { return true; }
  void propose(SharedBytes payload) override { payloads.push_back(std::move(payload)); }
  void record_excess_bytes(std::size_t byte_count) override { excess_bytes += byte_count; }
  [[nodiscard]] bool has_read_lease() const override { return has_lease; }
  [[nodiscard]] TimePoint get_quorum_contact_time() const override {
    return scheduler.get_time() - quorum_contact_age;
  }
  [[nodiscard]] TimePoint get_predecessor_contact_bound() const override { return predecessor_contact_bound; }

  const Scheduler& scheduler;
  bool has_critical_space = false;
  Term term{2};
  std::vector<SharedBytes> payloads;
  std::size_t excess_bytes = 0;
  LogIndex commit_index = 0;
  LogIndex checkpoint_index = 0;
  bool has_lease = true;
  Duration quorum_contact_age{};
  bool is_term_over = false;
  TimePoint predecessor_contact_bound = scheduler.get_time();
};

}  // namespace fieldlock
