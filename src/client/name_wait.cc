// The Wait request of a Reader. The session server does the waiting: see ReadCall::wait_ms.

#include <algorithm>

#include "client/reader.h"

namespace fieldlock::client {

Task<Result<AnyReply>> Reader::run_wait(const Wait& wait, CallContext& call) {
  for (bool was_absent = false;; was_absent = true) {
    PathWalk walk{wait.location, call.credentials, {.follow = wait.follow}};
    // The server must see the whole path, so that it notices when an ancestor is renamed.
    walk.bypass_cache();
    std::optional<Status> status;
    while (!(status = advance_walk(walk, call))) {
      // An answer before the deadline distinguishes an absent name from servers that do not answer.
      const Duration duration = (call.deadline - context_.get_time()) / (was_absent ? 1 : 2);
      ReadCall read = walk.make_read(false);
      read.wait_ms = std::clamp<std::int64_t>((duration / 1ms) + 1, 1, max_name_wait_ms);
      Exchange exchange{.call = {.body = std::move(read)}, .walk = &walk};
      co_await calls_.perform(exchange, call);
      if (exchange.result == nullptr)
        co_return make_error(was_absent && context_.get_time() >= call.deadline ? Status::not_found
                                                                                : Status::retry);
      accept_answer(walk, exchange, call);
    }
    if (*status == Status::ok) co_return EmptyReply{};
    // Without a message, the path is empty.
    if (*status != Status::not_found || call.is_cached) co_return make_error(*status);
  }
}

}  // namespace fieldlock::client
