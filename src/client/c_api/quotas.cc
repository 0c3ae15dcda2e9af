// The C functions on quotas and usage.

#include <algorithm>

#include "client/c_api/calls.h"

using namespace fieldlock;
using namespace fieldlock::c_api;

namespace {

static_assert(FIELDLOCK_NO_LIMIT == no_quota_limit);

std::optional<std::uint64_t> convert_limit(std::uint64_t limit) {
  return limit != FIELDLOCK_KEEP_LIMIT ? std::optional{limit} : std::nullopt;
}

template <class Request>
fieldlock_status visit_quotas(fieldlock_client* client, Request request, fieldlock_quota_visitor* visit,
                              void* context, const fieldlock_options* options) {
  if (visit == nullptr) return reject_argument("visit is NULL");
  return run_call(client, std::move(request), options, [&](const QuotaReply& reply) {
    for (const Quota& quota : reply.quotas) {
      const fieldlock_quota converted{std::to_underlying(quota.directory),
                                      quota.path.c_str(),
                                      quota.file_limit.value_or(no_quota_limit),
                                      quota.byte_limit.value_or(no_quota_limit),
                                      quota.file_count,
                                      quota.byte_count,
                                      quota.is_counting};
      if (!visit(context, &converted)) break;
    }
    return FIELDLOCK_OK;
  });
}

}  // namespace

fieldlock_status fieldlock_set_quota(fieldlock_client* client, fieldlock_location location,
                                     uint64_t file_limit, uint64_t byte_limit,
                                     const fieldlock_options* options) {
  return run_call(client,
                  SetQuota{convert_location(location), convert_limit(file_limit), convert_limit(byte_limit)},
                  options);
}

fieldlock_status fieldlock_remove_quota(fieldlock_client* client, fieldlock_location location,
                                        const fieldlock_options* options) {
  return run_call(client, RemoveQuota{convert_location(location)}, options);
}

fieldlock_status fieldlock_get_quotas(fieldlock_client* client, fieldlock_location location,
                                      fieldlock_quota_visitor* visit, void* context,
                                      const fieldlock_options* options) {
  return visit_quotas(client, GetQuota{convert_location(location)}, visit, context, options);
}

fieldlock_status fieldlock_list_quotas(fieldlock_client* client, fieldlock_location location,
                                       fieldlock_quota_visitor* visit, void* context,
                                       const fieldlock_options* options) {
  return visit_quotas(client, ListQuotas{convert_location(location)}, visit, context, options);
}

fieldlock_status fieldlock_get_usage(fieldlock_client* client, fieldlock_usage_visitor* visit, void* context,
                                     const fieldlock_options* options) {
  if (visit == nullptr) return reject_argument("visit is NULL");
  return run_call(client, GetUsage{}, options, [&](const UsageReply& reply) {
    const auto visit_owners = [&](const std::vector<OwnerUsage>& owners, bool is_group) {
      return std::ranges::all_of(owners, [&](const OwnerUsage& owner) {
        const fieldlock_usage usage{owner.id, is_group, reply.is_counting, owner.file_count,
                                    owner.byte_count};
        return visit(context, &usage);
      });
    };
    if (visit_owners(reply.users, false)) visit_owners(reply.groups, true);
    return FIELDLOCK_OK;
  });
}
