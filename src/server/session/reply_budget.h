#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "common/base/future.h"
#include "server/mesh/server_context.h"
#include "server/session/fair_queue.h"
#include "server/session/session_table.h"

namespace fieldlock {

struct ReplyBudgetOptions {
  /// For the replies that are being assembled. Users below their share can exceed it by as much again.
  std::size_t max_reserved_bytes = std::size_t{32} << 20U;
  /// Replies that clients have not read. At this size no reservation is admitted.
  std::size_t max_unread_bytes = std::size_t{128} << 20U;
  /// Reserved and unread bytes of one session.
  std::size_t max_session_bytes = std::size_t{16} << 20U;
  /// A receipt is requested after this many bytes. Fewer fit into the socket's buffer.
  std::size_t receipt_interval_bytes = std::size_t{16} << 10U;
  /// A read reply with no more variable bytes than this is not counted.
  std::size_t max_uncounted_bytes = 512;
  /// Without memory for its whole page, a listing first tries whether the directory ends within this count.
  std::uint32_t short_listing_entry_count = 256;
  Duration max_queue_duration = 1s;
  /// At max_unread_bytes, a session that owes a receipt for this long is closed.
  Duration receipt_timeout = 2s;
};

/// Bounds the memory of large replies, from the start of their reads until their clients have read them. A
/// call waits for its own session first, in FIFO order, and then for the server, which serves users fairly.
class ReplyBudget {
  struct Account;

 public:
  /// Memory for one reply, until it is destroyed. Awaiting it yields false if the call must be refused.
  class Reservation : public AdmissionTicket {  // NOLINT(cppcoreguidelines-special-member-functions)
   public:
    /// `call` supplies the uid and the connection.
    Reservation(ReplyBudget& budget, const AdmissionTicket& call, std::size_t byte_count);
    ~Reservation();
    auto operator co_await() const { return admission_.operator co_await(); }

   private:
    friend class ReplyBudget;
    ReplyBudget& budget_;
    Account& account_;
    std::size_t byte_count_;
    Future<bool> admission_;
    ListHook session_hook_;  ///< Linked while it waits for its session.
    Timer refusal_timer_;
  };

  ReplyBudget(ServerContext context, const ReplyBudgetOptions& options, SessionTable& sessions)
      : context_(context), options_(options), sessions_(sessions) {}

  /// Returns whether a reservation of `connection` would be admitted at once.
  [[nodiscard]] bool has_capacity(ConnectionId connection) const;
  /// Follows a reply of `byte_count` bytes to `session`.
  void record_reply(Session& session, std::size_t byte_count);
  /// Returns false if no receipt was requested.
  [[nodiscard]] bool handle_receipt(ConnectionId connection);
  void admit_reservations();
  /// Forgets closed and idle sessions. Returns the sessions that must be closed because they do not read.
  [[nodiscard]] std::vector<ConnectionId> sweep_sessions();

 private:
  struct Account {
    std::size_t reserved_bytes = 0;            ///< Includes the reservations that wait for the server.
    std::size_t unread_bytes = 0;              ///< The sum of awaited_receipts.
    std::size_t unrequested_bytes = 0;         ///< Sent since the last ReceiptRequest.
    std::deque<std::size_t> awaited_receipts;  ///< The bytes that each will confirm.
    TimePoint receipt_deadline;
    IntrusiveList<Reservation, &Reservation::session_hook_> waiters;
  };

  [[nodiscard]] bool is_full(const Account& account) const;
  /// Returns the weight that server_queue_ may admit.
  [[nodiscard]] std::size_t get_window() const;
  /// Moves the reservations for which `account` has capacity to server_queue_.
  void advance_waiters(Account& account);
  void request_receipt(Session& session, Account& account);

  ServerContext context_;
  ReplyBudgetOptions options_;
  SessionTable& sessions_;
  std::map<ConnectionId, Account> accounts_;
  std::set<ConnectionId> unblocked_connections_;  ///< Whose waiters may have capacity again.
  FairQueue server_queue_;
  std::uint64_t reservation_count_ = 0;
  std::size_t unread_bytes_ = 0;
};

}  // namespace fieldlock
