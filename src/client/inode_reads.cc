#include "client/inode_reads.h"

#include <algorithm>

#include "client/errors.h"
#include "common/base/check.h"
#include "common/base/overloaded.h"
#include "common/protocol/permissions.h"
#include "common/protocol/type_bits.h"
#include "common/protocol/validation.h"
#include "common/protocol/xattr_selection.h"

namespace fieldlock::client {
namespace {

using Plan = std::optional<InodeRead>;

Plan plan_access(const Access& access) {
  const bool is_valid = access.mask <= (read_access | write_access | execute_access);
  const Selection selection{access.mask != 0 ? Groups::ownership : Groups::none};
  return InodeRead{
      access.location, {.selection = selection}, is_valid ? Status::ok : Status::invalid_argument};
}

Result<AnyReply> make_access_reply(const Access& access, const Credentials& credentials, const PathWalk& walk,
                                   bool is_cached) {
  if (access.mask != 0 &&
      !has_access(credentials, walk.get_type(), *walk.get_value()->attributes.ownership, access.mask)) {
    return make_error(Status::access_denied);
  }
  return AccessReply{is_cached};
}

Result<AnyReply> make_xattr_reply(const std::string& name, const Credentials& credentials,
                                  const InodeValue& value, bool is_cached) {
  const Status status =
      check_xattr_access(credentials, value.attributes.type, *value.attributes.ownership, name, read_access);
  if (status != Status::ok) return make_error(status);
  if (!value.xattrs) {
    const std::optional<std::string>& found = find_xattr_lookup(value.partial_xattrs, name)->value;
    if (!found) return make_error(Status::no_data);
    return GetXattrReply{*found, is_cached};
  }
  const auto xattr = std::ranges::lower_bound(*value.xattrs, name, {}, &Xattr::name);
  if (xattr == value.xattrs->end() || xattr->name != name) return make_error(Status::no_data);
  return GetXattrReply{xattr->value, is_cached};
}

ListXattrReply make_xattr_list_reply(const Credentials& credentials, const InodeValue& value,
                                     bool is_cached) {
  ListXattrReply reply{.is_cached = is_cached};
  if (value.xattrs) {
    for (const Xattr& xattr : *value.xattrs) reply.names.push_back(xattr.name);
  } else {
    reply.names = *value.partial_xattrs.names;
  }
  std::erase_if(reply.names, [&](const std::string& name) { return !is_xattr_listed(credentials, name); });
  return reply;
}

}  // namespace

std::optional<InodeRead> plan_inode_read(const AnyRequest& request) {
  return std::visit(
      Overloaded{
          [](const Stat& stat) -> Plan {
            return InodeRead{
                stat.location,
                {.follow = stat.follow,
                 .selection = {.groups = stat.groups & Groups::all, .is_prefetch = stat.is_prefetch},
                 .optional_groups = stat.optional_groups,
                 .reserves_names = stat.reserves_names}};
          },
          [](const Access& access) { return plan_access(access); },
          [](const GetXattr& get) -> Plan {
            const Selection selection{
                .groups = Groups::ownership | Groups::xattr, .with_xattrs = true, .xattr_name = get.name};
            return InodeRead{get.location, {.selection = selection}, validate_xattr_name(get.name)};
          },
          [](const ListXattr& list) -> Plan {
            return InodeRead{list.location, {.selection = {.groups = Groups::xattr, .with_xattrs = true}}};
          },
          [](const Readlink& readlink) -> Plan { return InodeRead{readlink.location, {.follow = false}}; },
          [](const auto& /*request*/) -> Plan { return std::nullopt; },
      },
      request);
}

Result<AnyReply> make_read_reply(const AnyRequest& request, const Credentials& credentials,
                                 const PathWalk& walk, bool is_cached) {
  using Reply = Result<AnyReply>;
  return std::visit(
      Overloaded{
          [&](const Stat& stat) -> Reply { return *make_stat_reply(walk, stat.groups, is_cached); },
          [&](const Access& access) { return make_access_reply(access, credentials, walk, is_cached); },
          [&](const GetXattr& get) {
            return make_xattr_reply(get.name, credentials, *walk.get_value(), is_cached);
          },
          [&](const ListXattr& /*list*/) -> Reply {
            return make_xattr_list_reply(credentials, *walk.get_value(), is_cached);
          },
          [&](const Readlink& /*readlink*/) -> Reply {
            if (walk.get_type() != FileType::symlink) return make_error(Status::invalid_argument);
            return ReadlinkReply{std::string{walk.get_link_target()}, is_cached};
          },
          [](const auto& /*request*/) -> Reply { abort_with_message("request is an inode read"); },
      },
      request);
}

Result<StatReply> make_stat_reply(const PathWalk& walk, Groups groups, bool is_cached) {
  Result<StatReply> reply;
  reply->is_cached = is_cached;
  reply->attributes.inode = walk.get_inode();
  reply->attributes.type = walk.get_type();
  if (is_device(walk.get_type())) reply->device_number = decode_device_number(walk.get_link_target());
  if (walk.get_value() != nullptr) reply->attributes.copy_groups(walk.get_value()->attributes, groups);
  return reply;
}

}  // namespace fieldlock::client
