#include "server/locking/issuer/grant_issuer.h"

#include <algorithm>

namespace fieldlock {

LogIndex GrantIssuer::register_grants(Peer sender, const std::optional<LockKey>& name_key,
                                      const ShardReadResult& result) {
  const LogIndex index = holders_.register_process(sender);
  if (!name_key || result.binding) return index;
  // The single lookup that precedes a create is not granted, so it need not wait for a commit.
  const std::optional<GrantKey> name = name_key->get_grant_key();
  if (!name || !admission_.is_popular(*name)) return index;
  return std::max(index, absent_names_.register_name(*name));
}

void GrantIssuer::add_grants(Peer sender, TimePoint sent_time, GrantPurpose purpose,
                             const std::optional<LockKey>& name_key, ShardReadResult& result) {
  if ((!name_key && !result.value) || !holders_.may_grant_to(sender)) return;
  const bool is_absent_name = name_key && !result.binding;
  const auto is_directory = [](const auto& inode) { return inode.type == FileType::directory; };
  const bool is_on_path =
      result.binding ? is_directory(*result.binding) : result.value && is_directory(result.value->attributes);
  const std::optional<GrantKey> name = name_key ? name_key->get_grant_key() : std::nullopt;
  const bool is_prefetch = purpose == GrantPurpose::prefetch;
  if (purpose == GrantPurpose::mutation && grants_.get_locks().is_nearly_full()) return;
  if (!is_on_path && purpose == GrantPurpose::read) {
    const Groups groups = result.value ? result.value->attributes.get_groups() : Groups::none;
    const GrantKey key = name ? *name : GrantKey::for_group(result.value->attributes.inode, groups);
    if (!admission_.admit(key, is_absent_name)) return;
  }
  if (is_absent_name && (!name || !absent_names_.may_grant(*name))) return;
  result.lease = grants_.get_leases().renew(sender, sent_time);
  if (!result.lease) return;
  const auto holder = static_cast<HolderId>(result.lease->epoch);

  if (name) {
    // Under a name that is about to change, a grant on the inode would only have to be recalled too.
    if (locks_.has_writer(*name_key)) return;
    result.is_name_granted =
        grants_.grant(*name, holder, GrantScope::clients, is_absent_name, is_prefetch) != GrantScope::none;
  }
  if (!result.value) return;
  const Attributes& attributes = result.value->attributes;
  for (const Groups group : simple_groups) {
    if (!has_any(attributes.get_groups(), group)) continue;
    if (locks_.has_writer(LockKey::for_group(attributes.inode, group))) continue;
    const bool is_useful_to_server = is_directory(attributes) && group == Groups::ownership;
    const GrantScope scope = grants_.grant(GrantKey::for_group(attributes.inode, group), holder,
                                           is_useful_to_server ? GrantScope::server : GrantScope::clients,
                                           /*is_absent_name=*/false, is_prefetch);
    if (scope != GrantScope::none) result.value->granted = result.value->granted | group;
    if (scope == GrantScope::server) result.retained_only = result.retained_only | group;
  }
}

}  // namespace fieldlock
