#include "server/namespace/quota_allowances.h"

#include <algorithm>
#include <utility>

namespace fieldlock {
namespace {

/// Bounds a RecallReply. Further waiters are served from the shard's share of the rest, or by later rounds.
constexpr std::size_t max_reported_need_count = 256;

}  // namespace

Task<bool> QuotaAllowances::Reservation::wait_to_hold(Scheduler& scheduler, QuotaCharges charges) {
  if (try_hold(charges)) co_return true;
  Waiter waiter{this, std::move(charges), Future<bool>{scheduler}, allowances_.request_count_};
  allowances_.waiters_.push_back(waiter);
  allowances_.on_demand_();
  co_return co_await waiter.result;
}

bool QuotaAllowances::try_reserve(Reservation& reservation, const QuotaCharges& charges) {
  reservation.release();
  for (const auto& [quota, amount] : charges) {
    const auto account = accounts_.find(quota);
    if (account == accounts_.end() || !account->second.allowance.covers(amount)) return false;
  }
  reservation.charges_ = charges;
  bool is_low = false;
  for (const auto& [quota, amount] : charges) {
    Account& account = accounts_.at(quota);
    account.allowance -= amount;
    account.reserved += amount;
    if (account.allowance.covers(account.low_mark)) continue;
    account.low_mark = {};
    low_quotas_.push_back(quota);
    is_low = true;
  }
  if (is_low) on_demand_();
  return true;
}

void QuotaAllowances::end_reservation(Reservation& reservation, bool is_consumed) {
  for (const auto& [quota, amount] : reservation.charges_) {
    const auto position = accounts_.find(quota);
    if (position == accounts_.end()) continue;
    Account& account = position->second;
    account.reserved -= amount;
    (is_consumed ? account.demand : account.allowance) += amount;
  }
  reservation.charges_.clear();
}

AllowanceRequest QuotaAllowances::make_request() {
  ++request_count_;
  QuotaIds quotas = std::exchange(low_quotas_, {});
  for (const Waiter& waiter : waiters_) {
    for (const QuotaAmount& charge : waiter.charges) quotas.push_back(charge.quota);
  }
  std::ranges::sort(quotas);
  quotas.erase(std::ranges::unique(quotas).begin(), quotas.end());
  return {std::move(quotas)};
}

void QuotaAllowances::refuse_waiters(std::span<const QuotaAmount> remainders) {
  const auto exceeds_limit = [&](const QuotaAmount& charge) {
    const auto remainder = std::ranges::find(remainders, charge.quota, &QuotaAmount::quota);
    return remainder != remainders.end() && !remainder->amount.covers(charge.amount);
  };
  // The round may predate a later waiter, and with it a removal that was acknowledged before that arrived.
  waiters_.remove_if([&](const Waiter& waiter) {
    if (waiter.earlier_request_count < request_count_ && std::ranges::any_of(waiter.charges, exceeds_limit))
      waiter.result.set(false);
    return waiter.result.is_set();
  });
}

AllowanceReport QuotaAllowances::recall_allowance(const AllowanceRecall::Item& item) {
  AllowanceReport report;
  if (const auto position = accounts_.find(item.quota); position != accounts_.end()) {
    Account& account = position->second;
    account.allowance = item.is_total ? Usage{} : account.allowance / 2;
    account.low_mark = {};
    report.held = account.allowance + account.reserved;
    report.demand = std::exchange(account.demand, account.demand / 2);
  }
  for (const Waiter& waiter : waiters_) {
    if (report.needs.size() == max_reported_need_count) break;
    const auto* charge = std::ranges::find(waiter.charges, item.quota, &QuotaAmount::quota);
    if (charge != waiter.charges.end()) report.needs.push_back(charge->amount);
  }
  return report;
}

void QuotaAllowances::grant_allowances(std::span<const AllowanceGrant::Item> items) {
  for (const auto& [quota, increase] : items) {
    if (increase) {
      accounts_[quota].allowance += *increase;
      continue;
    }
    accounts_.erase(quota);
    for (Waiter& waiter : waiters_) {
      const auto removed = std::ranges::remove(waiter.charges, quota, &QuotaAmount::quota);
      waiter.charges.erase(removed.begin(), removed.end());
    }
  }
  // A waiter gets its reservation before it resumes, so that no later mutation or recall takes it away.
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    Waiter& waiter = *next++;
    if (!waiter.reservation->try_hold(waiter.charges)) continue;
    waiter.hook.unlink();
    waiter.result.set(true);
  }
  for (const auto& [quota, increase] : items) {
    if (increase) accounts_.at(quota).low_mark = accounts_.at(quota).allowance / 2;
  }
}

}  // namespace fieldlock
