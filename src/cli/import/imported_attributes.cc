#include "cli/import/imported_attributes.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/import/acl.h"
#include "common/base/acl_rules.h"
#include "common/protocol/attribute_rules.h"
#include "common/protocol/permissions.h"
#include "common/protocol/type_bits.h"

namespace fieldlock::cli {
namespace {

using ErrorReporter = std::function<void(const Error&)>;

void add_acl(ImportedAttributes& attributes, const Xattr& xattr, const ErrorReporter& report_error) {
  const std::optional<AclKind> kind = parse_acl_xattr_name(xattr.name);
  const std::optional<Acl> acl = kind ? decode_acl_xattr(xattr.value).transform(normalize_acl) : std::nullopt;
  if (acl && validate_acl(*acl) == Status::ok) {
    (kind == AclKind::access ? attributes.access_acl : attributes.default_acl) = *acl;
  } else if (is_extended_acl(xattr)) {
    attributes.mode = restrict_mode(attributes.mode, xattr);
    report_error({.status = Status::not_supported,
                  .message = fmt::format(
                      "{} is omitted, because it is no POSIX ACL of at most {} entries; the mode is {:04o}",
                      xattr.name, max_acl_entry_count, attributes.mode)});
  }
}

}  // namespace

Result<ImportedAttributes> read_imported_attributes(const SourceInode& source, const Credentials& credentials,
                                                    const ErrorReporter& report_error) {
  Result<std::vector<Xattr>> xattrs = source.read_xattrs();
  if (!xattrs) return std::unexpected(xattrs.error());
  const struct stat& status = source.get_status();
  const FileType type = get_file_type(status.st_mode);
  ImportedAttributes attributes{.uid = status.st_uid,
                                .gid = status.st_gid,
                                .mode = static_cast<std::uint16_t>(status.st_mode & permission_bits),
                                .atime_ns = convert_time(status.st_atim).time_ns,
                                .mtime_ns = convert_time(status.st_mtim).time_ns};
  if (!is_time_representable(status.st_atim) || !is_time_representable(status.st_mtim)) {
    report_error({.status = Status::not_supported,
                  .message = "a time outside the years 1678 to 2262 is replaced with the nearest one"});
  }
  const OwnershipGroup pending{credentials.uid, credentials.gid, 0600};
  OwnershipGroup owned = pending;
  if (change_owner(credentials, type, owned, attributes.uid, attributes.gid) != Status::ok) {
    report_error({.status = Status::not_permitted,
                  .message = fmt::format("uid {} cannot give the copy to {}:{}, and keeps it",
                                         credentials.uid, status.st_uid, status.st_gid)});
    attributes.uid = attributes.gid = std::nullopt;
    // The set-id bits must not apply to the caller's ids.
    attributes.mode &= 01777U;
  }
  std::ranges::sort(*xattrs, {}, &Xattr::name);
  std::size_t byte_count = 0;
  for (Xattr& xattr : *xattrs) {
    if (is_acl(xattr)) {
      add_acl(attributes, xattr, report_error);
      continue;
    }
    const std::size_t xattr_bytes = xattr.name.size() + xattr.value.size();
    const bool has_room =
        attributes.xattrs.size() < max_xattr_count && byte_count + xattr_bytes <= max_xattr_total_bytes;
    const Status error = has_room ? check_xattr_access(credentials, type, pending, xattr.name, write_access)
                                  : Status::no_space;
    if (error != Status::ok) {
      report_error({.status = error, .message = fmt::format("the xattr {} is omitted", xattr.name)});
      continue;
    }
    byte_count += xattr_bytes;
    attributes.xattrs.push_back(std::move(xattr));
  }
  return attributes;
}

}  // namespace fieldlock::cli
