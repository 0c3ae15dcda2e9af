#pragma once

// The translation between the library's reads of quotas and a QuotaCall.

#include <concepts>
#include <utility>

#include "client/errors.h"
#include "common/base/one_of.h"
#include "common/protocol/client_messages.h"

namespace fieldlock::client {

template <class Request>
concept QuotaRequest = OneOf<Request, GetQuota, ListQuotas, GetUsage>;

template <QuotaRequest Request>
Result<CallBody> make_quota_call(InodeId inode, const Credentials& credentials) {
  if constexpr (std::same_as<Request, GetUsage>) {
    if (inode != root_inode)
      return make_error(Status::invalid_argument, "location must be the root directory");
    return QuotaCall{credentials, inode, QuotaAction::get_usage};
  } else {
    return QuotaCall{credentials, inode,
                     std::same_as<Request, GetQuota> ? QuotaAction::get : QuotaAction::list};
  }
}

template <class Reply>
Reply make_quota_reply(QuotaResult result) {
  if constexpr (std::same_as<Reply, QuotaReply>) {
    return {std::move(result.quotas)};
  } else {
    return {std::move(result.users), std::move(result.groups), result.is_counting};
  }
}

}  // namespace fieldlock::client
