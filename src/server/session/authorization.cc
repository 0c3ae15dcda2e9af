#include "server/session/authorization.h"

#include <openssl/sha.h>

#include <array>
#include <cstring>

#include "common/base/acl_rules.h"
#include "common/base/codec.h"
#include "common/protocol/permissions.h"
#include "server/session/file_lock_checks.h"

namespace fieldlock {
namespace {

template <class... Calls>
bool is_any_of(const CallBody& body) {
  return (std::holds_alternative<Calls>(body) || ...);
}

void restrict_mutation(const Principal& principal, ClientId client, Mutation& mutation) {
  mutation.client = client;
  principal.restrict_credentials(mutation.credentials);
  if (auto* set_size = std::get_if<SetSizeOperation>(&mutation.operation))
    set_size->open_file_scope = get_open_file_scope(principal);
  if (auto* contents = std::get_if<ContentOperation>(&mutation.operation))
    contents->open_file_scope = get_open_file_scope(principal);
  // A second link would exempt another user's file from the check of its ancestors.
  if (auto* link = std::get_if<LinkOperation>(&mutation.operation))
    link->is_protected = principal.role == Role::single_user;
}

}  // namespace

OpenFileScope get_open_file_scope(const Principal& principal) {
  if (principal.is_unrestricted()) return OpenFileScope::all_files;
  return principal.role == Role::compute_node ? OpenFileScope::non_root_files : OpenFileScope::own_files;
}

bool can_pass_check(const Principal& principal, const OwnershipGroup& ownership,
                    absl::FunctionRef<bool(const Credentials&)> is_permitted) {
  if (principal.role != Role::compute_node) return is_permitted(principal.user);
  // A compute node can act as any owner but root, who can chmod, and as a member of any group but 0 or of
  // none.
  if (ownership.uid != 0) return true;
  const std::vector<std::uint32_t> uids = list_acl_ids(ownership, AclTag::user);
  std::vector<std::uint32_t> gids = list_acl_ids(ownership, AclTag::group);
  gids.push_back(ownership.gid);
  std::uint32_t other_id = 1;
  while (std::ranges::count(uids, other_id) != 0 || std::ranges::count(gids, other_id) != 0) ++other_id;
  return is_permitted({other_id, other_id}) ||
         std::ranges::any_of(uids, [&](auto uid) { return uid != 0 && is_permitted({uid, other_id}); }) ||
         std::ranges::any_of(gids, [&](auto gid) { return gid != 0 && is_permitted({other_id, gid}); });
}

bool can_search(const Principal& principal, const OwnershipGroup& directory) {
  return can_pass_check(principal, directory, [&](const Credentials& credentials) {
    return has_access(credentials, FileType::directory, directory, execute_access);
  });
}

void admit_open_handles(const std::vector<SignedHandle>& handles, CallBody& body) {
  const auto widen_scope = [&](OpenFileScope& scope, InodeId inode, std::uint32_t access) {
    const auto has_needed_access = [&](const SignedHandle& handle) {
      return handle.inode == inode && handle.is_open && (handle.access_mask & access) != 0;
    };
    if (std::ranges::any_of(handles, has_needed_access)) scope = OpenFileScope::all_files;
  };
  if (auto* mutation = std::get_if<Mutation>(&body); mutation != nullptr && mutation->target.name.empty()) {
    if (auto* set_size = std::get_if<SetSizeOperation>(&mutation->operation))
      widen_scope(set_size->open_file_scope, mutation->target.inode, write_access);
    if (auto* content = std::get_if<ContentOperation>(&mutation->operation))
      widen_scope(content->open_file_scope, mutation->target.inode, write_access);
  } else if (auto* file_call = std::get_if<FileCall>(&body)) {
    if (const auto* read = std::get_if<MapRead>(&file_call->request))
      widen_scope(file_call->open_file_scope, read->inode, read_access);
  } else if (auto* lock_call = std::get_if<FileLockCall>(&body)) {
    // The assertion of an open file permits an exclusive lock.
    for (const auto& [inode, access] : list_file_accesses(*lock_call))
      widen_scope(access->open_file_scope, inode, write_access);
  }
}

bool is_call_permitted(const Principal& principal, const CallBody& body) {
  if (principal.role == Role::admin) return true;
  if (const auto* call = std::get_if<FileCall>(&body))
    return !std::holds_alternative<ObjectSigning>(call->request);
  return is_any_of<ReadCall, Mutation, ListCall, TotalsCall, LocateCall, QuotaCall, FileLockCall>(body);
}

ClientId bind_client_id(CertificateSerial serial, ClientId claimed_client) {
  const std::string input = encode(serial) + encode(claimed_client);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(input.data()), input.size(), digest.data());
  std::uint64_t number = 0;
  std::memcpy(&number, digest.data(), sizeof(number));
  return ClientId{number | 1U};
}

void restrict_call(const Principal& principal, ClientId client, CallBody& body) {
  if (auto* mutation = std::get_if<Mutation>(&body)) return restrict_mutation(principal, client, *mutation);
  if (auto* read = std::get_if<ReadCall>(&body)) {
    for (Mutation& mutation : read->chained_mutations) restrict_mutation(principal, client, mutation);
    // hide_xattrs needs the ownership.
    Selection& selection =
        read->further_steps.empty() ? read->selection : read->further_steps.back().selection;
    // So does the signature of a directory's parent.
    const bool needs_ownership = selection.with_xattrs || (principal.role == Role::compute_node &&
                                                           has_any(selection.groups, Groups::link));
    if (needs_ownership && !principal.is_unrestricted())
      selection.groups = selection.groups | Groups::ownership;
    return principal.restrict_credentials(read->credentials);
  }
  if (auto* list = std::get_if<ListCall>(&body)) {
    principal.restrict_credentials(list->credentials);
    list->open_file_scope = get_open_file_scope(principal);
  }
  if (auto* quota_call = std::get_if<QuotaCall>(&body))
    principal.restrict_credentials(quota_call->credentials);
  if (auto* file_call = std::get_if<FileCall>(&body)) {
    principal.restrict_credentials(file_call->credentials);
    file_call->client = client;
    file_call->open_file_scope = file_call->trusted_scope = get_open_file_scope(principal);
  }
  if (auto* lock_call = std::get_if<FileLockCall>(&body))
    restrict_file_lock_call(principal, client, *lock_call);
}

}  // namespace fieldlock
