#include "server/runtime/node/server_loop.h"

#include <algorithm>

namespace fieldlock {
namespace {

/// A smaller share of a budget would not suffice for one session at its own limits.
constexpr std::size_t max_budget_share_count = 4;

/// Returns `options` with one loop's share of the server's memory budgets.
SessionServerOptions divide_budgets(SessionServerOptions options, std::size_t session_loop_count) {
  const std::size_t share_count = std::min(session_loop_count, max_budget_share_count);
  for (std::size_t* budget :
       {&options.holder.max_cached_value_count, &options.holder.max_client_grant_count,
        &options.max_call_count, &options.replies.max_reserved_bytes, &options.replies.max_unread_bytes})
    *budget = (*budget + share_count - 1) / share_count;
  return options;
}

/// The peer loop also runs Raft and the sockets, so a call waits for its iterations at every hop.
WorkOptions get_work_options(WorkOptions options, LoopId loop) {
  if (loop != peer_loop) return options;
  options.immediate_call_budget = options.budget;
  options.max_output_delay /= 2;
  return options;
}

}  // namespace

ServerLoop::ServerLoop(ServerContext context, const NodeOptions& options, const LoopHost& host, Store& store,
                       Administration& administration, AuthorityHost::Callbacks callbacks)
    : context_(context),
      administration_(context.mesh, administration),
      router_(context),
      sessions_(context, host.transport, router_, administration_,
                divide_budgets(options.session, context.mesh.get_layout().session_loops.size())),
      store_reader_(context.mesh.get_self().loop == peer_loop ? nullptr : store.open_reader(host.post)),
      authorities_(
          {context, router_, sessions_.get_ownership_cache(), store_reader_ ? *store_reader_ : store,
           options.authority, host.object_store, options.store_location ? &*options.store_location : nullptr},
          std::move(callbacks)) {
  context.scheduler.get_work_queue().set_options(
      get_work_options(options.loops.work, context.mesh.get_self().loop));
}

bool ServerLoop::receive(Peer sender, Channel channel, Decoder& decoder) {
  const auto pass_to_authority = [&](auto& message) { authorities_.receive(sender, message); };
  switch (channel) {
    case Channel::shard_request:
      return dispatch_message<ShardRequest>(decoder, pass_to_authority);
    case Channel::issuer:
      return dispatch_message<IssuerMessage>(decoder, pass_to_authority);
    case Channel::shard_reply:
      return dispatch_message<ShardReply>(
          decoder, [&](ShardReply& reply) { router_.receive(sender, std::move(reply)); });
    case Channel::holder:
      return dispatch_message<HolderMessage>(
          decoder, [&](const auto& message) { sessions_.receive(sender, message); });
    default:
      return false;
  }
}

void ServerLoop::record_iteration(Duration iteration_duration) {
  const auto measure_delay = [&](LoadMeter& meter, WorkClass work_class) {
    meter.record_iteration(context_.scheduler.get_time(), iteration_duration,
                           context_.scheduler.get_work_queue().get_delay(work_class));
    return meter.get_delay();
  };
  const Duration read_delay = measure_delay(read_meter_, WorkClass::read);
  context_.mesh.set_loop_delays(std::max(read_delay, measure_delay(mutation_meter_, WorkClass::mutation)),
                                read_delay);
}

}  // namespace fieldlock
