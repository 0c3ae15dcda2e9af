#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "common/base/future.h"
#include "common/protocol/quota_messages.h"

namespace fieldlock {

/// The growth of quotas that one plan causes. No amount is negative or zero.
using QuotaCharges = absl::InlinedVector<QuotaAmount, 1>;

/// By how much one shard may still let each quota grow. It is not journaled: a new authority has none.
class QuotaAllowances {
 public:
  /// Allowance that one transaction has taken.
  class Reservation {  // NOLINT(cppcoreguidelines-special-member-functions)
   public:
    explicit Reservation(QuotaAllowances& allowances) : allowances_(allowances) {}
    ~Reservation() { release(); }

    /// Replaces the reserved amounts with `charges`. Returns false, and holds none, if an allowance is too
    /// small.
    [[nodiscard]] bool try_hold(const QuotaCharges& charges) {
      return charges == charges_ || allowances_.try_reserve(*this, charges);
    }
    /// Follows a failed try_hold. Yields false if `charges` exceed a limit.
    Task<bool> wait_to_hold(Scheduler& scheduler, QuotaCharges charges);
    void release() {
      if (!charges_.empty()) allowances_.end_reservation(*this, false);
    }
    /// The charges have become usage.
    void consume() {
      if (!charges_.empty()) allowances_.end_reservation(*this, true);
    }

   private:
    friend class QuotaAllowances;
    QuotaAllowances& allowances_;
    QuotaCharges charges_;
  };

  /// `observer` runs when make_request has something to request.
  void set_demand_observer(std::function<void()> observer) { on_demand_ = std::move(observer); }
  /// Names the quotas whose allowances are low or awaited.
  [[nodiscard]] AllowanceRequest make_request();
  /// Takes the reply to the latest request, and refuses the earlier waiters that exceed it.
  void refuse_waiters(std::span<const QuotaAmount> remainders);

  /// Gives up half or all of the allowance. The report lacks the usage.
  [[nodiscard]] AllowanceReport recall_allowance(const AllowanceRecall::Item& item);
  void grant_allowances(std::span<const AllowanceGrant::Item> items);

 private:
  struct Account {
    Usage allowance;
    Usage reserved;
    Usage low_mark;  ///< More is requested once the allowance falls below it.
    Usage demand;
  };
  struct Waiter {
    Reservation* reservation = nullptr;
    QuotaCharges charges;
    Future<bool> result;
    std::uint64_t earlier_request_count = 0;
    ListHook hook;
  };

  bool try_reserve(Reservation& reservation, const QuotaCharges& charges);
  void end_reservation(Reservation& reservation, bool is_consumed);

  absl::flat_hash_map<QuotaId, Account> accounts_;
  IntrusiveList<Waiter, &Waiter::hook> waiters_;
  QuotaIds low_quotas_;  ///< In any order.
  std::uint64_t request_count_ = 0;
  std::function<void()> on_demand_ = [] {};
};

}  // namespace fieldlock
