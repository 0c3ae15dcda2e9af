#pragma once

#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "server/session/lister.h"
#include "server/session/reply_budget.h"

namespace fieldlock {

/// Runs the reads and listings of clients within the ReplyBudget, and keeps the names that clients reserve.
class ReadRunner {
 public:
  /// What a ReadCall has read. Status::retry: it was refused.
  struct Values {
    std::unique_ptr<InodeRead> directory;  ///< May be null, unless the call requests its ownership.
    NameRead found;
  };

  ReadRunner(ServerContext context, const ReplyBudgetOptions& options, Router& router, SessionTable& sessions,
             Reader& reader)
      : context_(context),
        options_(options),
        reader_(reader),
        lister_(router, reader),
        budget_(context, options, sessions) {}

  // The arguments must outlive the tasks. The reply and its record_reply must follow without suspension.

  Task<> read_values(const AdmissionTicket& call, std::uint64_t call_id, ReadCall& read, Values& values);
  Task<ListPage> list_directory(const AdmissionTicket& call, const ListCall& list);

  /// Returns the size to pass to ReplyBudget::record_reply, or 0 if the reply is not counted.
  [[nodiscard]] std::size_t count_reply_bytes(const InodeValue& value) const;
  [[nodiscard]] static std::size_t count_reply_bytes(const ListPage& page);

  void release_name(ConnectionId connection, std::uint64_t call_id) {
    reserved_names_.erase({connection, call_id});
  }
  [[nodiscard]] ReplyBudget& get_budget() { return budget_; }

 private:
  struct ClientReservation {
    std::unique_ptr<ReservedName> name;
    Timer timeout;
  };

  /// Few lookups need it, so it has its own coroutine frame.
  Task<std::unique_ptr<InodeRead>> read_directory(const ReadCall& read);
  /// Returns how much memory must be reserved before `found` is read again, or 0 if it can be sent.
  [[nodiscard]] std::size_t count_missing_bytes(ConnectionId connection, const Selection& selection,
                                                const InodeRead& found) const;

  ServerContext context_;
  ReplyBudgetOptions options_;
  Reader& reader_;
  Lister lister_;
  ReplyBudget budget_;
  std::map<std::pair<ConnectionId, std::uint64_t>, ClientReservation> reserved_names_;  ///< By call id.
};

}  // namespace fieldlock
