#include "client/mutation_plan.h"

#include <algorithm>

#include "common/base/acl_rules.h"
#include "common/protocol/permissions.h"

namespace fieldlock::client {
namespace {

std::uint16_t mask_mode(std::uint32_t mode) { return static_cast<std::uint16_t>(mode & permission_bits); }

/// As in chown(2), the id -1 means no change.
std::optional<std::uint32_t> normalize_id(std::optional<std::uint32_t> id) {
  return id == ~std::uint32_t{0} ? std::nullopt : id;
}

MutationPlan make_plan(const Create& create) {
  return {&create.location,
          CreateOperation{mask_mode(create.mode), create.type, create.device_number, create.file_creation,
                          mask_mode(create.umask), create.source_tag}};
}
MutationPlan make_plan(const Mkdir& mkdir) {
  return {&mkdir.location, MkdirOperation{mask_mode(mkdir.mode), mkdir.fragment_count, mkdir.server_count,
                                          mask_mode(mkdir.umask), mkdir.source_tag}};
}
MutationPlan make_plan(const Symlink& symlink) {
  return {&symlink.location, SymlinkOperation{symlink.target, symlink.source_tag}};
}
MutationPlan make_plan(const PublishFile& publish) {
  return {&publish.location,
          PublishOperation{publish.bytes, std::max<std::uint64_t>(publish.size, publish.bytes.size()),
                           mask_mode(publish.mode), publish.no_replace, normalize_id(publish.uid),
                           normalize_id(publish.gid), publish.mtime_ns, publish.xattrs, publish.source_tag}};
}
MutationPlan make_plan(const Link& link) {
  return {&link.new_location, LinkOperation{.should_replace = link.should_replace}, &link.location};
}
MutationPlan make_plan(const Unlink& unlink) { return {&unlink.location, UnlinkOperation{unlink.condition}}; }
MutationPlan make_plan(const Rmdir& rmdir) { return {&rmdir.location, RmdirOperation{rmdir.expected_inode}}; }
MutationPlan make_plan(const Rename& rename) {
  return {&rename.location,
          RenameOperation{.no_replace = rename.no_replace,
                          .recall_policy = rename.recall_policy,
                          .should_exchange = rename.should_exchange,
                          .expected_target = rename.expected_target},
          &rename.new_location};
}
MutationPlan make_plan(const Chmod& chmod) {
  return {&chmod.location, ChmodOperation{mask_mode(chmod.mode)}};
}
MutationPlan make_plan(const SetAcl& set) {
  return {&set.location, SetAclOperation{normalize_acl(set.acl), set.kind}};
}
MutationPlan make_plan(const Chown& chown) {
  return {&chown.location, ChownOperation{normalize_id(chown.uid), normalize_id(chown.gid)}, nullptr,
          chown.follow};
}
MutationPlan make_plan(const SetSize& set) {
  return {&set.location, SetSizeOperation{.size = set.size,
                                          .is_open_for_writing = set.is_open_for_writing,
                                          .recovered_mtime_ns = set.recovered_mtime_ns}};
}
MutationPlan make_plan(const SetTimes& set) {
  return {&set.location, SetTimesOperation{set.atime, set.mtime}, nullptr, set.follow};
}
MutationPlan make_plan(const SetXattr& set) {
  return {&set.location, SetXattrOperation{{set.name, set.value}, set.condition}};
}
MutationPlan make_plan(const RemoveXattr& remove) {
  return {&remove.location, RemoveXattrOperation{remove.name}};
}
MutationPlan make_plan(const FinishImport& finish) {
  return {&finish.location, FinishImportOperation{finish.source_tag, finish.attributes}, nullptr,
          /*follow=*/false};
}
MutationPlan make_plan(const Lock& lock) {
  const HoldSelection replaced_holds{.is_complement = lock.scope == LockScope{}};
  return {.location = &lock.location,
          .operation = LockOperation{lock.groups & Groups::all, lock.is_exclusive, replaced_holds},
          .scope = lock.scope};
}
MutationPlan make_plan(const Unlock& unlock) {
  return {.location = &unlock.location,
          .operation = UnlockOperation{unlock.groups & Groups::all},
          .scope = unlock.scope};
}

}  // namespace

std::optional<MutationPlan> plan_mutation(const AnyRequest& request) {
  return std::visit(
      [](const auto& alternative) -> std::optional<MutationPlan> {
        if constexpr (requires { make_plan(alternative); }) return make_plan(alternative);
        return std::nullopt;
      },
      request);
}

}  // namespace fieldlock::client
