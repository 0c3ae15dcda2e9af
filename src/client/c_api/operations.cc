// The C functions that make one request each.

#include <algorithm>
#include <bit>

#include "client/c_api/calls.h"
#include "client/runtime/directory_listing.h"
#include "fieldlock/acl.h"
#include "fieldlock/temporary_name.h"

using namespace fieldlock;
using namespace fieldlock::c_api;

namespace {

static_assert(FIELDLOCK_GROUPS_ALL == std::to_underlying(Groups::all));
static_assert(FIELDLOCK_BLOCK_DEVICE == std::to_underlying(FileType::last));

/// Records an error if `bits` has a bit that is not in `valid_bits`.
bool check_bits(const std::string& parameter_name, std::uint32_t bits, std::uint32_t valid_bits) {
  if ((bits & ~valid_bits) == 0) return true;
  reject_argument(parameter_name + " is " + std::to_string(bits) + "; the valid bits sum to " +
                  std::to_string(valid_bits));
  return false;
}

bool check_groups(std::uint32_t groups) { return check_bits("groups", groups, FIELDLOCK_GROUPS_ALL); }
bool check_flags(std::uint32_t flags, std::uint32_t valid_bits) {
  return check_bits("flags", flags, valid_bits);
}

AclKind get_acl_kind(std::uint32_t flags) { return flags == 0 ? AclKind::access : AclKind::default_acl; }

std::optional<std::uint32_t> convert_id(std::uint32_t id) {
  return id == FIELDLOCK_KEEP_ID ? std::nullopt : std::optional{id};
}

TimeUpdate convert_time(std::int64_t time_ns) {
  if (time_ns == FIELDLOCK_KEEP_TIME) return {};
  if (time_ns == FIELDLOCK_CURRENT_TIME) return {TimeUpdate::Kind::now};
  return {TimeUpdate::Kind::value, time_ns};
}

fieldlock_attributes convert_attributes(const Attributes& attributes) {
  const OwnershipGroup ownership = attributes.ownership.value_or(OwnershipGroup{});
  const SizeGroup size = attributes.size.value_or(SizeGroup{});
  const DirstatGroup dirstat = attributes.dirstat.value_or(DirstatGroup{});
  return {.inode = std::to_underlying(attributes.inode),
          .type = static_cast<fieldlock_file_type>(attributes.type),
          .groups = std::to_underlying(attributes.get_groups()),
          .uid = ownership.uid,
          .gid = ownership.gid,
          .mode = ownership.mode,
          .link_count = attributes.link.value_or(LinkGroup{}).link_count,
          .xattr_count = attributes.xattr.value_or(XattrGroup{}).xattr_count,
          .size = size.size,
          .file_count = dirstat.file_count,
          .subdirectory_count = dirstat.subdirectory_count,
          .byte_count = dirstat.byte_count,
          .atime_ns = attributes.dirstat ? dirstat.atime_ns : size.atime_ns,
          .mtime_ns = attributes.dirstat ? dirstat.mtime_ns : size.mtime_ns,
          .ctime_ns = attributes.get_groups() == Groups::none ? 0 : attributes.get_ctime_ns()};
}

fieldlock_status write_bytes(fieldlock_buffer* buffer, std::string_view bytes) {
  if (buffer == nullptr) return FIELDLOCK_OK;
  buffer->size = bytes.size();
  if (bytes.size() > (buffer->data == nullptr ? 0 : buffer->capacity)) {
    return record_error({.status = Status::out_of_range,
                         .message = "the buffer needs a capacity of " + std::to_string(bytes.size())});
  }
  std::ranges::copy(bytes, buffer->data);
  return FIELDLOCK_OK;
}

auto make_inode_writer(std::uint64_t* inode) {
  return [inode](const InodeReply& reply) { return write_output(inode, std::to_underlying(reply.inode)); };
}

}  // namespace

fieldlock_status fieldlock_create(fieldlock_client* client, fieldlock_location location, uint32_t mode,
                                  uint64_t* inode, const fieldlock_options* options) {
  return run_call(client, Create{convert_location(location), mode}, options, make_inode_writer(inode));
}

fieldlock_status fieldlock_mknod(fieldlock_client* client, fieldlock_location location,
                                 fieldlock_file_type type, uint32_t mode, uint64_t device_number,
                                 uint64_t* inode, const fieldlock_options* options) {
  if (std::bit_cast<std::uint32_t>(type) > FIELDLOCK_BLOCK_DEVICE)
    return reject_argument("type is not a fieldlock_file_type");
  const Create request{.location = convert_location(location),
                       .mode = mode,
                       .type = static_cast<FileType>(type),
                       .device_number = device_number};
  return run_call(client, request, options, make_inode_writer(inode));
}

fieldlock_status fieldlock_mkdir(fieldlock_client* client, fieldlock_location location, uint32_t mode,
                                 uint32_t fragment_count, uint32_t server_count, uint64_t* inode,
                                 const fieldlock_options* options) {
  return run_call(client, Mkdir{convert_location(location), mode, fragment_count, server_count}, options,
                  make_inode_writer(inode));
}

fieldlock_status fieldlock_symlink(fieldlock_client* client, fieldlock_location location, const char* target,
                                   uint64_t* inode, const fieldlock_options* options) {
  if (target == nullptr) return reject_argument("target is NULL");
  return run_call(client, Symlink{convert_location(location), target}, options, make_inode_writer(inode));
}

fieldlock_status fieldlock_link(fieldlock_client* client, fieldlock_location location,
                                fieldlock_location new_location, const fieldlock_options* options) {
  return run_call(client, Link{convert_location(location), convert_location(new_location)}, options);
}

fieldlock_status fieldlock_rename(fieldlock_client* client, fieldlock_location location,
                                  fieldlock_location new_location, uint32_t flags,
                                  const fieldlock_options* options) {
  if (!check_flags(flags, FIELDLOCK_NO_REPLACE | FIELDLOCK_EXCHANGE)) return FIELDLOCK_EINVAL;
  return run_call(client,
                  Rename{.location = convert_location(location),
                         .new_location = convert_location(new_location),
                         .no_replace = (flags & FIELDLOCK_NO_REPLACE) != 0,
                         .should_exchange = (flags & FIELDLOCK_EXCHANGE) != 0},
                  options);
}

fieldlock_status fieldlock_unlink(fieldlock_client* client, fieldlock_location location,
                                  const fieldlock_options* options) {
  return run_call(client, Unlink{convert_location(location)}, options);
}

fieldlock_status fieldlock_rmdir(fieldlock_client* client, fieldlock_location location,
                                 const fieldlock_options* options) {
  return run_call(client, Rmdir{convert_location(location)}, options);
}

fieldlock_status fieldlock_stat(fieldlock_client* client, fieldlock_location location, uint32_t groups,
                                uint32_t flags, fieldlock_attributes* attributes,
                                const fieldlock_options* options) {
  if (!check_groups(groups) || !check_flags(flags, FIELDLOCK_NO_FOLLOW)) return FIELDLOCK_EINVAL;
  return run_call(
      client, Stat{convert_location(location), static_cast<Groups>(groups), flags == 0}, options,
      [&](const StatReply& reply) { return write_output(attributes, convert_attributes(reply.attributes)); });
}

fieldlock_status fieldlock_access(fieldlock_client* client, fieldlock_location location, uint32_t mask,
                                  const fieldlock_options* options) {
  return run_call(client, Access{convert_location(location), mask}, options);
}

fieldlock_status fieldlock_make_temporary_path(const char* final_path, fieldlock_buffer* path) {
  if (final_path == nullptr || path == nullptr) return reject_argument("final_path or path is NULL");
  return write_bytes(path, make_temporary_path(final_path));
}

fieldlock_status fieldlock_wait(fieldlock_client* client, fieldlock_location location, uint32_t flags,
                                const fieldlock_options* options) {
  if (!check_flags(flags, FIELDLOCK_NO_FOLLOW)) return FIELDLOCK_EINVAL;
  return run_call(client, Wait{convert_location(location), flags == 0}, options);
}

fieldlock_status fieldlock_readlink(fieldlock_client* client, fieldlock_location location,
                                    fieldlock_buffer* target, const fieldlock_options* options) {
  return run_call(client, Readlink{convert_location(location)}, options,
                  [&](const ReadlinkReply& reply) { return write_bytes(target, reply.target); });
}

fieldlock_status fieldlock_list(fieldlock_client* client, fieldlock_location location, uint32_t groups,
                                fieldlock_entry_visitor* visit, void* context,
                                const fieldlock_options* options) {
  if (visit == nullptr) return reject_argument("visit is NULL");
  if (!check_groups(groups)) return FIELDLOCK_EINVAL;
  if (client == nullptr) return reject_argument("client is NULL");
  const Result<CallOptions> call_options = convert_options(options);
  if (!call_options) return record_error(call_options.error());
  const auto visit_entry = [&](const DirectoryEntry& entry) {
    const fieldlock_attributes attributes = convert_attributes(entry.attributes);
    return visit(context, entry.name.c_str(), &attributes);
  };
  const Result<void> result = client::list_pages(
      client->client, {.location = convert_location(location), .groups = static_cast<Groups>(groups)},
      *call_options, [&](const ListReply& page) { return std::ranges::all_of(page.entries, visit_entry); });
  return result ? FIELDLOCK_OK : record_error(result.error());
}

fieldlock_status fieldlock_get_totals(fieldlock_client* client, fieldlock_location location,
                                      fieldlock_totals* totals, const fieldlock_options* options) {
  return run_call(client, Totals{convert_location(location)}, options, [&](const TotalsReply& reply) {
    return write_output(totals,
                        {reply.totals.file_count, reply.totals.subdirectory_count, reply.totals.byte_count});
  });
}

fieldlock_status fieldlock_chmod(fieldlock_client* client, fieldlock_location location, uint32_t mode,
                                 const fieldlock_options* options) {
  return run_call(client, Chmod{convert_location(location), mode}, options);
}

fieldlock_status fieldlock_set_acl(fieldlock_client* client, fieldlock_location location, const char* acl,
                                   uint32_t flags, const fieldlock_options* options) {
  if (acl == nullptr) return reject_argument("acl is NULL");
  if (!check_flags(flags, FIELDLOCK_DEFAULT_ACL)) return FIELDLOCK_EINVAL;
  auto entries = parse_acl(acl);
  if (!entries) return reject_argument(entries.error());
  return run_call(client, SetAcl{convert_location(location), std::move(*entries), get_acl_kind(flags)},
                  options);
}

fieldlock_status fieldlock_get_acl(fieldlock_client* client, fieldlock_location location, uint32_t flags,
                                   fieldlock_buffer* acl, const fieldlock_options* options) {
  if (!check_flags(flags, FIELDLOCK_DEFAULT_ACL)) return FIELDLOCK_EINVAL;
  return run_call(
      client, Stat{convert_location(location), Groups::ownership}, options, [&](const StatReply& reply) {
        return write_bytes(acl, format_acl(reply.attributes.ownership->get_acl(get_acl_kind(flags))));
      });
}

fieldlock_status fieldlock_chown(fieldlock_client* client, fieldlock_location location, uint32_t uid,
                                 uint32_t gid, uint32_t flags, const fieldlock_options* options) {
  if (!check_flags(flags, FIELDLOCK_NO_FOLLOW)) return FIELDLOCK_EINVAL;
  return run_call(client, Chown{convert_location(location), convert_id(uid), convert_id(gid), flags == 0},
                  options);
}

fieldlock_status fieldlock_set_size(fieldlock_client* client, fieldlock_location location, uint64_t size,
                                    const fieldlock_options* options) {
  return run_call(client, SetSize{convert_location(location), size}, options);
}

fieldlock_status fieldlock_set_times(fieldlock_client* client, fieldlock_location location, int64_t atime_ns,
                                     int64_t mtime_ns, uint32_t flags, const fieldlock_options* options) {
  if (!check_flags(flags, FIELDLOCK_NO_FOLLOW)) return FIELDLOCK_EINVAL;
  return run_call(
      client,
      SetTimes{convert_location(location), convert_time(atime_ns), convert_time(mtime_ns), flags == 0},
      options);
}

fieldlock_status fieldlock_set_xattr(fieldlock_client* client, fieldlock_location location, const char* name,
                                     const char* value, size_t value_size, uint32_t flags,
                                     const fieldlock_options* options) {
  if (name == nullptr || (value == nullptr && value_size != 0))
    return reject_argument("name or value is NULL");
  if (value_size > max_xattr_value_bytes) return record_error({.status = Status::value_too_large});
  SetXattr request{convert_location(location), name, std::string{std::string_view{value, value_size}}};
  if (flags == FIELDLOCK_NO_REPLACE) {
    request.condition = XattrCondition::create;
  } else if (flags == FIELDLOCK_MUST_REPLACE) {
    request.condition = XattrCondition::replace;
  } else if (flags != 0) {
    return reject_argument("flags must be 0, FIELDLOCK_NO_REPLACE or FIELDLOCK_MUST_REPLACE");
  }
  return run_call(client, std::move(request), options);
}

fieldlock_status fieldlock_get_xattr(fieldlock_client* client, fieldlock_location location, const char* name,
                                     fieldlock_buffer* value, const fieldlock_options* options) {
  if (name == nullptr) return reject_argument("name is NULL");
  return run_call(client, GetXattr{convert_location(location), name}, options,
                  [&](const GetXattrReply& reply) { return write_bytes(value, reply.value); });
}

fieldlock_status fieldlock_list_xattr(fieldlock_client* client, fieldlock_location location,
                                      fieldlock_buffer* names, const fieldlock_options* options) {
  return run_call(client, ListXattr{convert_location(location)}, options, [&](const ListXattrReply& reply) {
    std::string bytes;
    for (const std::string& name : reply.names) bytes.append(name).push_back('\0');
    return write_bytes(names, bytes);
  });
}

fieldlock_status fieldlock_remove_xattr(fieldlock_client* client, fieldlock_location location,
                                        const char* name, const fieldlock_options* options) {
  if (name == nullptr) return reject_argument("name is NULL");
  return run_call(client, RemoveXattr{convert_location(location), name}, options);
}

fieldlock_status fieldlock_lock(fieldlock_client* client, fieldlock_location location, uint32_t groups,
                                uint32_t flags, uint64_t* token, const fieldlock_options* options) {
  if (!check_groups(groups) || !check_flags(flags, FIELDLOCK_SHARED)) return FIELDLOCK_EINVAL;
  return run_call(
      client, Lock{convert_location(location), static_cast<Groups>(groups), flags == 0}, options,
      [&](const LockReply& reply) { return write_output(token, std::to_underlying(reply.token)); });
}

fieldlock_status fieldlock_unlock(fieldlock_client* client, fieldlock_location location, uint32_t groups,
                                  const fieldlock_options* options) {
  if (!check_groups(groups)) return FIELDLOCK_EINVAL;
  return run_call(client, Unlock{convert_location(location), static_cast<Groups>(groups)}, options);
}
