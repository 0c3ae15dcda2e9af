// Operations that change one inode.

#include "common/base/acl_rules.h"
#include "common/protocol/permissions.h"
#include "history/path_walk.h"
#include "history/semantics.h"

namespace fieldlock::history {
namespace {

// The rules for ACLs and for inheritance are independent of the servers' code, which they check.

struct AccessAclParts {
  std::uint32_t access_bits = 0;  ///< Of the mode.
  Acl group_class_entries;        ///< Empty without a mask.
};

AccessAclParts split_access_acl(const Acl& acl) {
  const bool has_mask = std::ranges::count(acl, AclTag::mask, &AclEntry::tag) != 0;
  AccessAclParts parts;
  for (const AclEntry& entry : acl) {
    const std::uint32_t permissions = entry.permissions;
    if (entry.tag == AclTag::owner) {
      parts.access_bits |= permissions << 6U;
    } else if (entry.tag == AclTag::other) {
      parts.access_bits |= permissions;
    } else if (entry.tag == AclTag::mask || !has_mask) {
      parts.access_bits |= permissions << 3U;
    } else {
      parts.group_class_entries.push_back(entry);
    }
  }
  return parts;
}

Ownership replace_acls(Model& model, Ownership ownership, FileType type, OwnershipExtension acls) {
  ownership.acls = std::make_shared<const OwnershipExtension>(std::move(acls));
  return model.to_ownership(to_group(ownership), type);
}

bool is_owner(Execution& execution, InodeId inode) {
  return execution.test_ownership(inode, [&](const OwnershipGroup& ownership) {
    return is_owner_or_root(execution.get_credentials(), ownership);
  });
}

/// `update` returns the new ownership, or nothing if the caller may not change it.
template <class Update>
void update_ownership(Execution& execution, InodeId inode, Update update) {
  if (inode == any_file) {
    if (execution.require(is_owner(execution, inode), Status::not_permitted)) execution.succeed();
    return;
  }
  const RegisterKey key{inode, Field::ownership};
  const auto result = execution.observe<Ownership>(key, Check::permission, true, update);
  if (!result || !execution.require_strictly(result->has_value(), Status::not_permitted)) return;
  execution.write(key, **result);
  execution.succeed();
}

void update_xattr(Execution& execution, const Location& location, std::string_view name, XattrValue value,
                  XattrCondition condition) {
  const std::optional<InodeId> inode = resolve_inode(execution, location, true);
  if (!inode || !require_xattr_access(execution, *inode, name, write_access)) return;
  const RegisterKey key{*inode, Field::xattr, name};
  if (condition != XattrCondition::any) {
    const auto has_value = [](const XattrValue& old_value) { return old_value.has_value(); };
    const bool is_present =
        *inode == any_file
            ? execution.guess(Check::field_group)
            : execution.observe<XattrValue>(key, Check::field_group, true, has_value).value_or(false);
    const bool is_create = condition == XattrCondition::create;
    if (!execution.require(is_present != is_create, is_create ? Status::exists : Status::no_data)) return;
  }
  if (*inode != any_file) execution.write(key, value);
  execution.succeed();
}

/// Returns false if `inode` no longer exists.
bool add_size_delta(Execution& execution, InodeId inode, std::uint64_t new_size) {
  if (execution.get_model().has_untracked_links(inode)) return true;
  const auto get_holder = [](const Links& links) {
    return links.empty() ? InodeId{} : links.front().directory;
  };
  const InodeId holder =
      execution.observe<Links>({inode, Field::links}, Check::field_group, false, get_holder)
          .value_or(InodeId{});
  if (holder == InodeId{}) return execution.get_model().get_inode(inode).is_retained;
  const auto size = static_cast<std::int64_t>(new_size);
  execution.add_delta(holder, Statistic::byte_count, Range{size, size} + -get_size_range(execution, inode));
  order_byte_change(execution, inode, holder);
  return true;
}

}  // namespace

Ownership inherit_ownership(Execution& execution, const Ownership& parent, FileType type, std::uint32_t mode,
                            std::uint32_t umask) {
  std::uint32_t permitted_bits = ~umask & 0777U;
  OwnershipExtension acls;
  if (type != FileType::symlink && parent.acls && !parent.acls->default_acl.empty()) {
    AccessAclParts parts = split_access_acl(parent.acls->default_acl);
    permitted_bits = parts.access_bits;
    acls.group_class_entries = std::move(parts.group_class_entries);
    if (type == FileType::directory) acls.default_acl = parent.acls->default_acl;
  }
  const Credentials& credentials = execution.get_credentials();
  const std::uint32_t inherited_bit = parent.mode & setgid_bit;
  return replace_acls(execution.get_model(),
                      {credentials.uid, inherited_bit != 0 ? parent.gid : credentials.gid,
                       (mode & (permitted_bits | sticky_bit)) | inherited_bit},
                      type, std::move(acls));
}

Range get_size_range(Execution& execution, InodeId inode) {
  if (inode == any_file || execution.get_type(inode) != FileType::file) return {};
  std::optional<Range> range;
  const auto include = [&](std::uint64_t size) {
    const Range point{static_cast<std::int64_t>(size), static_cast<std::int64_t>(size)};
    range = range ? range->unite(point) : point;
    return true;
  };
  execution.verify<std::uint64_t>({inode, Field::size}, Check::field_group, execution.get_start(), include);
  return range.value_or(Range{});
}

void order_byte_change(Execution& execution, InodeId inode, InodeId directory) {
  GroupDelta& delta = execution.get_group_delta(directory);
  delta.required_keys.emplace_back(inode, ParentLink{});
  delta.produced_keys.emplace_back(inode, ParentLink{});
}

bool require_xattr_access(Execution& execution, InodeId inode, std::string_view name,
                          std::uint32_t access_mask) {
  if (inode == any_file) {
    return execution.require(execution.has_permission(inode, access_mask), Status::access_denied);
  }
  const auto evaluate = [&](const Ownership& ownership) {
    return check_xattr_access(execution.get_credentials(), execution.get_type(inode), to_group(ownership),
                              name, access_mask);
  };
  const std::optional<Status> status =
      execution.observe<Ownership>({inode, Field::ownership}, Check::permission, false, evaluate);
  return status && execution.require(*status == Status::ok, *status);
}

void execute(Execution& execution, const Chmod& request) {
  const std::optional<InodeId> inode = resolve_inode(execution, request.location, true);
  if (!inode) return;
  const Credentials& credentials = execution.get_credentials();
  if (*inode == any_file)
    execution.get_model().get_untracked_writes().modes.insert(get_tracked_mode(request.mode, FileType::file));
  update_ownership(execution, *inode, [&](Ownership ownership) -> std::optional<Ownership> {
    if (!is_owner_or_root(credentials, to_group(ownership))) return std::nullopt;
    ownership.mode = get_tracked_mode(request.mode, execution.get_type(*inode));
    if (!is_root(credentials) && !is_group_member(credentials, ownership.gid)) {
      ownership.mode &= ~std::uint32_t{setgid_bit};
    }
    return ownership;
  });
}

void execute(Execution& execution, const SetAcl& request) {
  const Acl acl = normalize_acl(request.acl);
  const Status status = validate_acl(acl);
  if (!execution.require_strictly(status == Status::ok, status)) return;
  const std::optional<InodeId> inode = resolve_inode(execution, request.location, true);
  if (!inode) return;
  const FileType type = execution.get_type(*inode);
  if (request.kind == AclKind::default_acl && type != FileType::directory) {
    if (execution.require_strictly(acl.empty(), Status::access_denied)) execution.succeed();
    return;
  }
  Model& model = execution.get_model();
  const AccessAclParts parts = split_access_acl(acl);
  const bool sets_mode = request.kind == AclKind::access && !acl.empty();
  if (*inode == any_file && sets_mode)
    model.get_untracked_writes().modes.insert({parts.access_bits, parts.access_bits | sticky_bit});
  const Credentials& credentials = execution.get_credentials();
  update_ownership(execution, *inode, [&](Ownership ownership) -> std::optional<Ownership> {
    if (!is_owner_or_root(credentials, to_group(ownership))) return std::nullopt;
    OwnershipExtension acls = ownership.acls ? *ownership.acls : OwnershipExtension{};
    if (request.kind == AclKind::access) {
      acls.group_class_entries = parts.group_class_entries;
    } else {
      acls.default_acl = acl;
    }
    if (sets_mode) {
      ownership.mode = (ownership.mode & 07000U) | parts.access_bits;
      if (!is_root(credentials) && !is_group_member(credentials, ownership.gid))
        ownership.mode &= ~std::uint32_t{setgid_bit};
    }
    return replace_acls(model, ownership, type, std::move(acls));
  });
}

std::optional<Ownership> change_owner(const Credentials& credentials, const Ownership& old,
                                      std::optional<std::uint32_t> uid, std::optional<std::uint32_t> gid) {
  Ownership result{uid.value_or(old.uid), gid.value_or(old.gid), old.mode, old.acls};
  if (is_root(credentials) || (!uid && !gid)) return result;
  const bool is_allowed = credentials.uid == old.uid && result.uid == old.uid &&
                          (result.gid == old.gid || is_group_member(credentials, result.gid));
  return is_allowed ? std::optional{result} : std::nullopt;
}

void execute(Execution& execution, const Chown& request) {
  const std::optional<InodeId> inode = resolve_inode(execution, request.location, request.follow);
  if (!inode) return;
  const Credentials& credentials = execution.get_credentials();
  UntrackedWrites& untracked_writes = execution.get_model().get_untracked_writes();
  if (*inode == any_file && request.uid) untracked_writes.uids.insert(*request.uid);
  if (*inode == any_file && request.gid) untracked_writes.gids.insert(*request.gid);
  update_ownership(execution, *inode, [&](const Ownership& old) {
    return change_owner(credentials, old, request.uid, request.gid);
  });
}

void execute(Execution& execution, const SetSize& request) {
  const std::optional<InodeId> inode = resolve_inode(execution, request.location, true);
  if (!inode || !execution.require(execution.get_type(*inode) != FileType::directory, Status::is_directory) ||
      !execution.require(request.is_open_for_writing || execution.has_permission(*inode, write_access),
                         Status::access_denied) ||
      !execution.expects_success()) {
    return;
  }
  if (*inode == any_file) {
    execution.get_model().get_untracked_writes().sizes.insert(request.size);
  } else {
    if (request.size > max_tracked_size_bytes) {
      execution.get_trace().oversized_file = *inode;
      return;
    }
    if (!add_size_delta(execution, *inode, request.size)) return;
    execution.write({*inode, Field::size}, request.size);
    execution.write({*inode, Field::mtime}, Mtime{});
  }
  execution.succeed();
}

void execute(Execution& execution, const SetTimes& request) {
  using Kind = TimeUpdate::Kind;
  const bool is_uniform = request.atime.kind == request.mtime.kind;
  if (is_uniform && request.mtime.kind == Kind::keep) {
    execution.get_trace().is_explained = true;
    return;
  }
  const std::optional<InodeId> inode = resolve_inode(execution, request.location, request.follow);
  if (!inode) return;
  const bool is_touch = is_uniform && request.mtime.kind == Kind::now;
  const auto is_allowed = [&](const OwnershipGroup& ownership) {
    const Credentials& credentials = execution.get_credentials();
    return is_owner_or_root(credentials, ownership) ||
           (is_touch && has_access(credentials, execution.get_type(*inode), ownership, write_access));
  };
  if (!execution.require(execution.test_ownership(*inode, is_allowed),
                         is_touch ? Status::access_denied : Status::not_permitted)) {
    return;
  }
  if (*inode != any_file && request.mtime.kind != Kind::keep) {
    execution.write({*inode, Field::mtime},
                    request.mtime.kind == Kind::value ? Mtime{request.mtime.time_ns} : Mtime{});
  }
  execution.succeed();
}

void execute(Execution& execution, const SetXattr& request) {
  update_xattr(execution, request.location, request.name, request.value, request.condition);
}

void execute(Execution& execution, const RemoveXattr& request) {
  update_xattr(execution, request.location, request.name, std::nullopt, XattrCondition::replace);
}

void execute(Execution& execution, const FinishImport& /*request*/) {
  // A history has no source tags, so none of its inodes is pending.
  execution.get_trace().is_explained = !execution.expects_success();
}

void execute(Execution& execution, const Lock& request) {
  if (resolve_inode(execution, request.location, true)) execution.get_trace().is_explained = true;
}

void execute(Execution& execution, const Unlock& /*request*/) {
  // The library releases the inode that the path named when it was locked, and may not resolve it again.
  execution.get_trace().is_explained = true;
}

}  // namespace fieldlock::history
