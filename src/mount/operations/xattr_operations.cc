// The requests that read or change xattrs.

#include <sys/xattr.h>

#include <algorithm>
#include <array>

#include "common/base/acl_rules.h"
#include "common/protocol/attribute_rules.h"
#include "common/protocol/permissions.h"
#include "mount/operations/file_system.h"
#include "mount/store_path/store_path.h"

namespace fieldlock::mount {
namespace {

constexpr Duration xattr_prefetch_duration = 10s;

/// The kernel asks for this xattr before every write. The mount is nosuid, so it would have no effect, and
/// refusing it saves a call per write.
constexpr std::string_view capability_xattr_name = "security.capability";

/// SELinux labels a FUSE mount by its mount options. ls -l asks for this xattr of each file, by a second walk
/// of its path, until one answer is EOPNOTSUPP.
constexpr std::string_view selinux_xattr_name = "security.selinux";

bool is_unsupported_xattr(std::string_view name) {
  return name == capability_xattr_name || name == selinux_xattr_name;
}

struct TotalXattr {
  std::string_view name;
  std::uint64_t RecursiveTotals::* member;
};
constexpr std::array<TotalXattr, 3> total_xattrs{{
    {"fieldlock.recursive_file_count", &RecursiveTotals::file_count},
    {"fieldlock.recursive_subdirectory_count", &RecursiveTotals::subdirectory_count},
    {"fieldlock.recursive_byte_count", &RecursiveTotals::byte_count},
}};

void check_status(Status status) {
  if (status != Status::ok) throw_errno(get_errno(status));
}

void check_access(const Node& node, const Credentials& credentials, std::string_view name,
                  std::uint32_t access_mask) {
  check_status(
      check_xattr_access(credentials, node.attributes.type, *node.attributes.ownership, name, access_mask));
}

GetXattrReply call_orphan(const Node& node, const Credentials& credentials, const GetXattr& call) {
  check_access(node, credentials, call.name, read_access);
  const auto xattr = std::ranges::find(*node.xattrs, call.name, &Xattr::name);
  if (xattr == node.xattrs->end()) throw_errno(ENODATA);
  return {xattr->value};
}

ListXattrReply call_orphan(const Node& node, const Credentials& credentials, const ListXattr& /*call*/) {
  ListXattrReply reply;
  for (const Xattr& xattr : *node.xattrs) {
    if (is_xattr_listed(credentials, xattr.name)) reply.names.push_back(xattr.name);
  }
  return reply;
}

EmptyReply call_orphan(Node& node, const Credentials& credentials, const SetXattr& call) {
  check_access(node, credentials, call.name, write_access);
  check_status(change_xattr(*node.xattrs, call.name, &call.value, call.condition));
  return {};
}

EmptyReply call_orphan(Node& node, const Credentials& credentials, const RemoveXattr& call) {
  check_access(node, credentials, call.name, write_access);
  check_status(change_xattr(*node.xattrs, call.name, nullptr, XattrCondition::replace));
  return {};
}

template <class Call>
Call::Reply call_cluster_or_orphan(const Request& request, const Call& call) {
  FileSystem& file_system = request.file_system;
  constexpr bool is_change = std::same_as<typename Call::Reply, EmptyReply>;
  const CallOptions options = request.get_caller_options();
  auto result = request.try_call_cluster(call, options);
  if (has_status(result, Status::stale)) {
    return file_system.nodes.access_node(call.location.base, [&](Node& node) {
      if (node.xattrs) return call_orphan(node, options.credentials, call);
      file_system.xattr_prefetch_end_time = BootClock::now() + xattr_prefetch_duration;
      throw_errno(ESTALE);
    });
  }
  // A refused change has had no effect.
  if (is_change && (result || is_timeout(get_errno(result.error().status)))) {
    file_system.nodes.access_node(call.location.base, [](Node& node) {
      node.xattrs.reset();
      node.attributes.xattr.reset();
    });
  }
  return check_result(std::move(result));
}

/// A `max_bytes` of 0 asks for the size.
void reply_xattr_bytes(const Request& request, std::string_view bytes, std::size_t max_bytes) {
  if (max_bytes == 0) {
    fuse_reply_xattr(request.handle, bytes.size());
  } else if (bytes.size() > max_bytes) {
    throw_errno(ERANGE);
  } else {
    fuse_reply_buf(request.handle, bytes.data(), bytes.size());
  }
}

void read_stored_xattr(const Request& request, const GetXattr& call, std::size_t max_bytes) {
  RequestLoop::prepare_to_block();
  reply_xattr_bytes(request, call_cluster_or_orphan(request, call).value, max_bytes);
}

/// Programs ask for "security." and "system." xattrs of every file. No gid affects the access to those, and
/// the lookup has cached the xattr count. So an inode without xattrs needs no call and no further thread.
void get_stored_xattr(const Request& request, const GetXattr& call, std::size_t max_bytes) {
  if (!call.name.starts_with("security.") && !call.name.starts_with("system."))
    return read_stored_xattr(request, call, max_bytes);
  const CallOptions options = request.get_unchecked_options();
  request.call_cluster_async(
      Stat{call.location, Groups::ownership | Groups::xattr}, options,
      [=](const Request& completed, const Result<StatReply>& reply) {
        if (has_status(reply, Status::stale) || check_result(reply).attributes.xattr->xattr_count != 0)
          return read_stored_xattr(completed, call, max_bytes);
        const Status status = check_xattr_access(options.credentials, reply->attributes.type,
                                                 *reply->attributes.ownership, call.name, read_access);
        completed.reply_error(status == Status::ok ? ENODATA : get_errno(status));
      });
}

/// A removed inode continues in its node.
OwnershipGroup get_ownership(const Request& request, InodeId inode, const Result<StatReply>& reply) {
  if (!has_status(reply, Status::stale)) return *check_result(reply).attributes.ownership;
  return request.file_system.nodes.access_node(inode, [](Node& node) { return *node.attributes.ownership; });
}

/// The kernel asks for the access ACL in each permission check of a caller other than the owner.
void get_acl(const Request& request, InodeId inode, AclKind kind, std::size_t max_bytes) {
  request.call_cluster_async(Stat{inode, Groups::ownership}, request.get_unchecked_options(),
                             [=](const Request& completed, const Result<StatReply>& reply) {
                               const Acl acl = get_ownership(completed, inode, reply).get_acl(kind);
                               if (acl.empty()) return completed.reply_error(ENODATA);
                               reply_xattr_bytes(completed, encode_acl_xattr(acl), max_bytes);
                             });
}

/// An empty `value` removes the ACL. As on a local file system, XATTR_CREATE and XATTR_REPLACE have no
/// effect.
void set_acl(const Request& request, InodeId inode, AclKind kind, std::string_view value) {
  FileSystem& file_system = request.file_system;
  const std::optional<Acl> decoded = decode_acl_xattr(value);
  if (!decoded) throw_errno(EINVAL);
  const Acl acl = normalize_acl(*decoded);
  // Linux adds no mask.
  check_status(acl.size() == decoded->size() ? validate_acl(acl) : Status::invalid_argument);
  const CallOptions options = request.get_caller_options();
  const Result<EmptyReply> result = request.try_call_cluster(SetAcl{inode, acl, kind}, options);
  if (has_status(result, Status::stale)) {
    file_system.nodes.access_node(inode, [&](Node& node) {
      check_status(
          change_acl(options.credentials, node.attributes.type, *node.attributes.ownership, kind, acl));
    });
  } else {
    check_result(result);
  }
  request.reply_ok();
}

void handle_getxattr(const Request& request, fuse_ino_t inode, const char* name, std::size_t max_bytes) {
  if (const auto kind = parse_acl_xattr_name(name)) return get_acl(request, InodeId{inode}, *kind, max_bytes);
  if (name == capability_xattr_name && max_bytes == 0) {
    request.file_system.refresher.wait_for_ownership(InodeId{inode});
    request.file_system.contents->prepare_change(request, InodeId{inode});
  }
  if (is_unsupported_xattr(name)) {
    fuse_reply_err(request.handle, name == capability_xattr_name ? ENODATA : EOPNOTSUPP);
    return;
  }
  if (InodeId{inode} == get_mount_root() && std::string_view{name} == control_xattr_name)
    return reply_xattr_bytes(request, request.file_system.control_socket_name, max_bytes);
  const auto* total = std::ranges::find(total_xattrs, name, &TotalXattr::name);
  if (total == total_xattrs.end())
    return get_stored_xattr(request, GetXattr{InodeId{inode}, name}, max_bytes);
  RequestLoop::prepare_to_block();
  const Result<TotalsReply> reply =
      request.try_call_cluster(Totals{InodeId{inode}}, request.get_unchecked_options());
  if (has_status(reply, Status::not_directory)) throw_errno(ENODATA);
  reply_xattr_bytes(request, std::to_string(check_result(reply).totals.*total->member), max_bytes);
}

// The totals are not listed, so that tar and rsync do not try to copy them.
void handle_listxattr(const Request& request, fuse_ino_t inode, std::size_t max_bytes) {
  std::string bytes;
  for (const std::string& name : call_cluster_or_orphan(request, ListXattr{InodeId{inode}}).names) {
    if (!is_unsupported_xattr(name)) bytes.append(name).push_back('\0');
  }
  const OwnershipGroup ownership = get_ownership(
      request, InodeId{inode},
      request.try_call_cluster(Stat{InodeId{inode}, Groups::ownership}, request.get_unchecked_options()));
  for (const AclKind kind : {AclKind::access, AclKind::default_acl}) {
    if (ownership.has_acl(kind)) bytes.append(get_acl_xattr_name(kind)).push_back('\0');
  }
  reply_xattr_bytes(request, bytes, max_bytes);
}

void handle_setxattr(const Request& request, fuse_ino_t inode, const char* name, const char* value,
                     std::size_t value_bytes, int flags) {
  if (const auto kind = parse_acl_xattr_name(name))
    return set_acl(request, InodeId{inode}, *kind, {value, value_bytes});
  if (is_unsupported_xattr(name)) throw_errno(EOPNOTSUPP);
  XattrCondition condition = XattrCondition::any;
  if (flags == XATTR_CREATE) {
    condition = XattrCondition::create;
  } else if (flags == XATTR_REPLACE) {
    condition = XattrCondition::replace;
  } else if (flags != 0) {
    throw_errno(EINVAL);
  }
  call_cluster_or_orphan(request, SetXattr{InodeId{inode}, name, {value, value_bytes}, condition});
  request.reply_ok();
}

void handle_removexattr(const Request& request, fuse_ino_t inode, const char* name) {
  if (const auto kind = parse_acl_xattr_name(name)) return set_acl(request, InodeId{inode}, *kind, {});
  call_cluster_or_orphan(request, RemoveXattr{InodeId{inode}, name});
  request.reply_ok();
}

}  // namespace

Result<std::vector<Xattr>> read_all_xattrs(const Request& request, const Attributes& attributes) {
  const CallOptions options = is_root(request.file_system.client.get_effective_credentials({}))
                                  ? request.get_root_options()
                                  : request.get_caller_options();
  const Result<ListXattrReply> list = request.try_call_cluster(ListXattr{attributes.inode}, options);
  if (!list) return std::unexpected(list.error());
  std::vector<Xattr> xattrs;
  for (const std::string& name : list->names) {
    Result<GetXattrReply> reply = request.try_call_cluster(GetXattr{attributes.inode, name}, options);
    if (has_status(reply, Status::no_data)) continue;
    if (!reply) return std::unexpected(reply.error());
    xattrs.push_back({name, std::move(reply->value)});
  }
  return xattrs;
}

void add_xattr_operations(fuse_lowlevel_ops& operations) {
  operations.getxattr = dispatch_nonblocking<handle_getxattr>;
  operations.listxattr = dispatch_blocking<handle_listxattr>;
  operations.setxattr = dispatch_blocking<handle_setxattr>;
  operations.removexattr = dispatch_blocking<handle_removexattr>;
}

}  // namespace fieldlock::mount
