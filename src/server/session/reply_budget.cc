#include "server/session/reply_budget.h"

#include <algorithm>
#include <utility>

namespace fieldlock {
namespace {

constexpr std::size_t bytes_per_weight = std::size_t{16} << 10U;

std::size_t get_weight(std::size_t byte_count) {
  return (byte_count + bytes_per_weight - 1) / bytes_per_weight;
}

}  // namespace

ReplyBudget::Reservation::Reservation(ReplyBudget& budget, const AdmissionTicket& call,
                                      std::size_t byte_count)
    : AdmissionTicket{call.uid, call.connection, ++budget.reservation_count_,
                      std::max<std::size_t>(get_weight(byte_count), 1)},
      budget_(budget),
      account_(budget.accounts_[call.connection]),
      byte_count_(std::max<std::size_t>(byte_count, 1)),
      admission_(budget.context_.scheduler) {
  account_.waiters.push_back(*this);
  budget_.advance_waiters(account_);
  if (admission_.is_set()) return;
  budget_.context_.counters.record("session.queued_replies");
  refusal_timer_ = {budget_.context_.scheduler, budget_.options_.max_queue_duration,
                    [this] { admission_.set(false); }};
}

ReplyBudget::Reservation::~Reservation() {
  if (session_hook_.is_linked()) return;
  budget_.server_queue_.remove(*this);
  account_.reserved_bytes -= byte_count_;
  if (!account_.waiters.empty()) budget_.unblocked_connections_.insert(connection);
}

bool ReplyBudget::is_full(const Account& account) const {
  return account.reserved_bytes + account.unread_bytes >= options_.max_session_bytes;
}

std::size_t ReplyBudget::get_window() const {
  return unread_bytes_ < options_.max_unread_bytes ? get_weight(options_.max_reserved_bytes) : 0;
}

bool ReplyBudget::has_capacity(ConnectionId connection) const {
  const auto account = accounts_.find(connection);
  return (account == accounts_.end() || (account->second.waiters.empty() && !is_full(account->second))) &&
         !server_queue_.has_queued_tickets() && server_queue_.get_admitted_weight() < get_window();
}

void ReplyBudget::advance_waiters(Account& account) {
  while (!account.waiters.empty() && !is_full(account)) {
    Reservation& reservation = account.waiters.front();
    account.waiters.pop_front();
    account.reserved_bytes += reservation.byte_count_;
    if (server_queue_.add(reservation, get_window(), context_.scheduler.get_time()))
      reservation.admission_.set(true);
  }
}

void ReplyBudget::admit_reservations() {
  while (AdmissionTicket* ticket = server_queue_.admit_next(get_window(), context_.scheduler.get_time())) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-static-cast-downcast)
    static_cast<Reservation*>(ticket)->admission_.set(true);
  }
  for (const ConnectionId connection : unblocked_connections_) {
    if (const auto account = accounts_.find(connection); account != accounts_.end())
      advance_waiters(account->second);
  }
  unblocked_connections_.clear();
}

void ReplyBudget::record_reply(Session& session, std::size_t byte_count) {
  Account& account = accounts_[session.connection];
  account.unrequested_bytes += byte_count;
  if (account.unrequested_bytes >= options_.receipt_interval_bytes) request_receipt(session, account);
}

void ReplyBudget::request_receipt(Session& session, Account& account) {
  if (account.awaited_receipts.empty())
    account.receipt_deadline = context_.scheduler.get_time() + options_.receipt_timeout;
  const std::size_t byte_count = std::exchange(account.unrequested_bytes, 0);
  account.awaited_receipts.push_back(byte_count);
  account.unread_bytes += byte_count;
  unread_bytes_ += byte_count;
  sessions_.send(session, ReceiptRequest{});
}

bool ReplyBudget::handle_receipt(ConnectionId connection) {
  const auto position = accounts_.find(connection);
  if (position == accounts_.end() || position->second.awaited_receipts.empty()) return false;
  Account& account = position->second;
  account.unread_bytes -= account.awaited_receipts.front();
  unread_bytes_ -= account.awaited_receipts.front();
  account.awaited_receipts.pop_front();
  account.receipt_deadline = context_.scheduler.get_time() + options_.receipt_timeout;
  if (!account.waiters.empty()) unblocked_connections_.insert(connection);
  return true;
}

std::vector<ConnectionId> ReplyBudget::sweep_sessions() {
  for (auto& [connection, account] : accounts_) {
    if (const Session* session = sessions_.find(connection); session == nullptr || session->is_closed) {
      unread_bytes_ -= std::exchange(account.unread_bytes, 0);
      account.awaited_receipts.clear();
    }
  }
  std::erase_if(accounts_, [](const auto& element) {
    const Account& account = element.second;
    return account.reserved_bytes == 0 && account.waiters.empty() && account.awaited_receipts.empty();
  });
  std::vector<ConnectionId> stalled_connections;
  if (unread_bytes_ < options_.max_unread_bytes) return stalled_connections;
  for (const auto& [connection, account] : accounts_) {
    if (!account.awaited_receipts.empty() && account.receipt_deadline <= context_.scheduler.get_time())
      stalled_connections.push_back(connection);
  }
  return stalled_connections;
}

}  // namespace fieldlock
