#pragma once

#include <deque>
#include <string>
#include <vector>

#include "common/protocol/lock_ranges.h"
#include "server/locking/file_lock_options.h"
#include "simulation/client_process.h"

namespace fieldlock::simulation {

[[nodiscard]] FileLockOptions draw_file_lock_options(Random& random);

/// Owners that lock, convert and unlock random ranges of one file. It fails if two conflicting locks are
/// confirmed for one instant of true time, or if an owner cannot lock the whole file after the faults.
class FileLockWorkload {
 public:
  FileLockWorkload(World& world, std::uint64_t seed, const std::vector<ClientProcess*>& clients);

  void start();
  void finish() { is_finishing_ = true; }
  [[nodiscard]] bool is_finished() const;
  [[nodiscard]] const std::vector<std::string>& get_failures() const { return failures_; }

 private:
  /// What an owner may rely on. It outlives a crash, which must release nothing early.
  struct ConfirmedLocks {
    FileLockKind kind = FileLockKind::range;
    LockRanges ranges;
    Duration end_time{};
  };
  struct Owner {
    ClientProcess* client = nullptr;
    FileLock whole_file;
    std::uint64_t session = 0;
    ConfirmedLocks* locks = nullptr;
    bool is_calling = false;
    int final_call_count = 0;
  };

  void schedule_step(Owner& owner);
  void run_step(Owner& owner);
  void set_lock(Owner& owner, const FileLock& lock, bool should_wait, std::chrono::milliseconds timeout);
  void confirm_locks(Owner& owner);
  void check_overlaps(const ConfirmedLocks& locks);

  World& world_;
  Random random_;
  std::deque<Owner> owners_;
  std::deque<ConfirmedLocks> confirmed_locks_;
  std::uint64_t last_call_id_ = 0;
  bool is_finishing_ = false;
  std::vector<std::string> failures_;
};

}  // namespace fieldlock::simulation
