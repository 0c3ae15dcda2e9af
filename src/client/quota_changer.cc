#include "client/quota_changer.h"

#include <limits>

namespace fieldlock::client {

Task<Result<AnyReply>> QuotaChanger::run(const AnyRequest& request, CallContext& call,
                                         std::shared_ptr<PendingMutation> pending) const {
  const auto* set = std::get_if<SetQuota>(&request);
  const Location& location = set != nullptr ? set->location : std::get<RemoveQuota>(request).location;
  for (bool is_path_outdated = false;;) {
    if (!pending || std::exchange(is_path_outdated, false)) {
      const OrStatus<Binding> binding = co_await reader.find_binding(location, true, call);
      if (!binding) co_return make_error(binding.error());
      if (!pending) pending = std::make_shared<PendingMutation>(context.get_client_id(), request);
      pending->mutation = {.sequence = 1 + context.draw_below(std::numeric_limits<std::uint64_t>::max()),
                           .credentials = call.credentials,
                           .target = {binding->inode}};
    }
    const InodeId directory = pending->mutation.target.inode;
    QuotaCall change{.credentials = call.credentials,
                     .inode = directory,
                     .action = QuotaAction::remove,
                     .change_id = pending->mutation.sequence};
    if (set != nullptr)
      change = {call.credentials, directory,       QuotaAction::set,
                set->file_limit,  set->byte_limit, change.change_id};
    Exchange exchange{.call = {.body = std::move(change)}};
    co_await calls.perform(exchange, call);
    if (exchange.result == nullptr)
      co_return std::unexpected(Error{.status = Status::unknown, .pending = std::move(pending)});
    const Status status = std::get<QuotaResult>(*exchange.result).status;
    if (status == Status::ok) co_return EmptyReply{};
    if (status != Status::stale || directory == location.base) co_return make_error(status);
    calls.record_stale_inode(call);
    is_path_outdated = true;
  }
}

}  // namespace fieldlock::client
