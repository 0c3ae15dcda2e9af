#include "client/reader.h"

#include <algorithm>

#include "client/inode_reads.h"
#include "client/list_cursor.h"
#include "client/quota_requests.h"

namespace fieldlock::client {
namespace {

// A query is a request that resolves a path and then sends one call whose answer is never cached.

Result<CallBody> make_call(const List& list, Binding binding, const Credentials& credentials) {
  if (binding.type != FileType::directory) return make_error(Status::not_directory);
  if (list.limit == 0) return make_error(Status::invalid_argument, "limit is 0");
  std::optional<ListCursor> cursor = parse_cursor(list.cursor);
  if (!cursor) return make_error(Status::invalid_argument, "cursor does not come from a listing");
  return ListCall{credentials,
                  binding.inode,
                  std::move(*cursor),
                  std::min(list.limit, max_list_entry_count),
                  list.groups & Groups::all,
                  list.is_open};
}

Result<CallBody> make_call(const Totals& /*totals*/, Binding binding, const Credentials& /*credentials*/) {
  if (binding.type != FileType::directory) return make_error(Status::not_directory);
  return TotalsCall{binding.inode};
}

Result<CallBody> make_call(const Locate& /*locate*/, Binding binding, const Credentials& /*credentials*/) {
  return LocateCall{binding.inode};
}

template <QuotaRequest Request>
Result<CallBody> make_call(const Request& /*request*/, Binding binding, const Credentials& credentials) {
  return make_quota_call<Request>(binding.inode, credentials);
}

template <QuotaRequest Request>
OrStatus<AnyReply> make_reply(const Request& /*request*/, ResultBody& body) {
  auto& result = std::get<QuotaResult>(body);
  if (result.status != Status::ok) return std::unexpected(result.status);
  return make_quota_reply<typename Request::Reply>(std::move(result));
}

OrStatus<AnyReply> make_reply(const List& /*list*/, ResultBody& body) {
  auto& page = std::get<ListPage>(body);
  if (page.status != Status::ok) return std::unexpected(page.status);
  ListReply reply{std::move(page.entries)};
  if (!page.next.empty()) reply.cursor = format_cursor(page.next);
  return reply;
}

OrStatus<AnyReply> make_reply(const Totals& /*totals*/, ResultBody& body) {
  const auto& result = std::get<TotalsResult>(body);
  if (result.status != Status::ok) return std::unexpected(result.status);
  return TotalsReply{result.totals};
}

OrStatus<AnyReply> make_reply(const Locate& /*locate*/, ResultBody& body) {
  const auto& result = std::get<LocateResult>(body);
  if (result.status != Status::ok) return std::unexpected(result.status);
  LocateReply reply{std::to_underlying(result.server)};
  for (const ServerId server : result.fragment_servers) {
    reply.fragment_servers.push_back(std::to_underlying(server));
  }
  return reply;
}

}  // namespace

Reader::WalkAwaiter::WalkAwaiter(Reader& reader, PathWalk& walk, CallContext& call) {
  if (const auto status = reader.advance_walk(walk, call)) {
    status_ = *status;
  } else {
    reads_.emplace(reader.read_remaining_steps(walk, call));
  }
}

std::optional<Status> Reader::advance_walk(PathWalk& walk, const CallContext& call) {
  if (call.is_reserving_names()) walk.bypass_cache();
  return walk.advance(cache_, &prefix_, context_.get_time());
}

void Reader::accept_answer(PathWalk& walk, Exchange& exchange, CallContext& call) {
  auto& answer = std::get<ReadResult>(*exchange.result);
  const bool is_unreachable = exchange.unreachable_inode != InodeId{};
  if (is_unreachable || answer.get_last_status() == Status::stale) calls_.record_stale_inode(call);
  walk.accept_answer(answer, is_unreachable);
}

Task<Status> Reader::read_remaining_steps(PathWalk& walk, CallContext& call) {
  while (true) {
    Exchange exchange{.call = {.body = walk.make_read(call.is_reserving_names())}, .walk = &walk};
    const auto& read = std::get<ReadCall>(exchange.call.body);
    exchange.is_shareable = walk.is_reading_ancestor() && !call.is_reserving_names();
    co_await calls_.perform(exchange, call);
    // A reservation that the request has asked for outlives the call, if the name exists.
    const bool is_found = exchange.result != nullptr && std::get<ReadResult>(*exchange.result).value;
    if (read.reserves_name && (call.is_reserving_names() || !is_found))
      call.reserving_call_ids.push_back(exchange.call.call_id);
    if (exchange.result == nullptr) co_return Status::retry;
    accept_answer(walk, exchange, call);
    if (const std::optional<Status> status = advance_walk(walk, call)) co_return *status;
  }
}

Task<OrStatus<Binding>> Reader::find_binding(const Location& location, bool follow, CallContext& call) {
  PathWalk walk{location, call.credentials, {.follow = follow}};
  const Status status = co_await finish_walk(walk, call);
  if (status != Status::ok) co_return std::unexpected(status);
  co_return Binding{walk.get_inode(), walk.get_type()};
}

Task<Result<AnyReply>> Reader::run_inode_read(const AnyRequest& request, CallContext& call) {
  const InodeRead read = *plan_inode_read(request);
  if (read.argument_status != Status::ok) co_return make_error(read.argument_status);
  PathWalk walk{read.location, call.credentials, read.options};
  const Status status = co_await finish_walk(walk, call);
  if (status != Status::ok) co_return make_error(status);
  co_return make_read_reply(request, call.credentials, walk, call.is_cached);
}

template <class Request>
Task<Result<AnyReply>> Reader::run_query(const Request& request, CallContext& call) {
  const Location& location = request.location;
  while (true) {
    // The server checks a handle's type.
    OrStatus<Binding> binding = Binding{location.base, FileType::directory};
    if (!location.path.empty() || location.base == InodeId{})
      binding = co_await find_binding(location, true, call);
    if (!binding) co_return make_error(binding.error());
    Result<CallBody> body = make_call(request, *binding, call.credentials);
    if (!body) co_return std::unexpected(std::move(body.error()));
    Exchange exchange{.call = {.body = std::move(*body)}};
    co_await calls_.perform(exchange, call);
    if (exchange.result == nullptr) co_return make_error(Status::retry);
    OrStatus<AnyReply> reply = make_reply(request, *exchange.result);
    if (reply) co_return std::move(*reply);
    const bool is_path_outdated = reply.error() == Status::stale || exchange.unreachable_inode != InodeId{};
    if (!is_path_outdated || binding->inode == location.base) co_return make_error(reply.error());
    calls_.record_stale_inode(call);
  }
}

Task<Result<AnyReply>> Reader::run(const AnyRequest& request, CallContext& call) {
  if (const auto* list = std::get_if<List>(&request)) return run_query(*list, call);
  if (const auto* totals = std::get_if<Totals>(&request)) return run_query(*totals, call);
  if (const auto* locate = std::get_if<Locate>(&request)) return run_query(*locate, call);
  if (const auto* wait = std::get_if<Wait>(&request)) return run_wait(*wait, call);
  return std::visit(
      [&]<class Request>(const Request& typed) {
        if constexpr (QuotaRequest<Request>) {
          return run_query(typed, call);
        } else {
          return run_inode_read(request, call);
        }
      },
      request);
}

}  // namespace fieldlock::client
