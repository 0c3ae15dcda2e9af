#include "mount/operations/orphan.h"

#include "common/base/clock.h"
#include "common/base/overloaded.h"
#include "common/protocol/attribute_rules.h"
#include "common/protocol/permissions.h"
#include "mount/fuse/errors.h"

namespace fieldlock::mount {
namespace {

Status change_size(Attributes& attributes, const SetSize& request, const Credentials& credentials) {
  OwnershipGroup& ownership = *attributes.ownership;
  if (!request.is_open_for_writing && !has_access(credentials, attributes.type, ownership, write_access))
    return Status::access_denied;
  if (!is_root(credentials)) ownership.mode = clear_privilege_bits(credentials, ownership);
  attributes.size->size = request.size;
  attributes.size->mtime_ns = read_wall_time_ns();
  return Status::ok;
}

void apply_time_update(std::int64_t& time_ns, const TimeUpdate& update) {
  if (update.kind == TimeUpdate::Kind::now) time_ns = read_wall_time_ns();
  if (update.kind == TimeUpdate::Kind::value) time_ns = update.time_ns;
}

Status change_times(Attributes& attributes, const SetTimes& request, const Credentials& credentials) {
  const Status status =
      check_times_access(credentials, attributes.type, *attributes.ownership, request.atime, request.mtime);
  if (status != Status::ok) return status;
  const auto update_group = [&](auto& group) {
    if (!group) return;
    apply_time_update(group->atime_ns, request.atime);
    apply_time_update(group->mtime_ns, request.mtime);
  };
  update_group(attributes.size);
  update_group(attributes.dirstat);
  return Status::ok;
}

}  // namespace

void mark_as_orphan(Attributes& attributes) {
  attributes.link->link_count = 0;
  if (attributes.type != FileType::directory) return;
  const std::int64_t ctime_ns = attributes.get_ctime_ns();
  if (!attributes.dirstat) attributes.dirstat = {.mtime_ns = ctime_ns, .atime_ns = ctime_ns};
  attributes.dirstat->file_count = attributes.dirstat->subdirectory_count = 0;
}

void apply_orphan_change(Attributes& attributes, const AttributeChange& change,
                         const Credentials& credentials) {
  OwnershipGroup& ownership = *attributes.ownership;
  const Status status =
      std::visit(Overloaded{
                     [&](const SetSize& request) { return change_size(attributes, request, credentials); },
                     [&](const SetTimes& request) { return change_times(attributes, request, credentials); },
                     [&](const Chown& request) {
                       return change_owner(credentials, attributes.type, ownership, request.uid, request.gid);
                     },
                     [&](const Chmod& request) {
                       return change_mode(credentials, attributes.type, ownership, request.mode);
                     },
                 },
                 change);
  if (status != Status::ok) throw_errno(get_errno(status));
  ownership.ctime_ns = read_wall_time_ns();
}

}  // namespace fieldlock::mount
