#include "client/argument_errors.h"

#include <fmt/format.h>

#include <bit>
#include <string>

#include "common/base/acl_rules.h"

namespace fieldlock::client {
namespace {

std::string explain_location(const Location& location, std::string_view argument_name) {
  if (location.path.contains('\0')) return fmt::format("{} contains a NUL byte", argument_name);
  if (location.base != InodeId{} || location.path.empty() || location.path.starts_with('/')) return {};
  return fmt::format("{} must be absolute, or relative to a handle", argument_name);
}

std::string explain_request(const Mkdir& mkdir) {
  if (mkdir.fragment_count > max_fragment_count || std::popcount(mkdir.fragment_count) > 1)
    return fmt::format("fragments is {}; it must be a power of two, at most {}", mkdir.fragment_count,
                       max_fragment_count);
  if (mkdir.fragment_count != 0 && mkdir.server_count > mkdir.fragment_count)
    return fmt::format("servers is {}; it must not exceed fragments, which is {}", mkdir.server_count,
                       mkdir.fragment_count);
  return fmt::format("servers is {}; it must not exceed the number of servers in the cluster",
                     mkdir.server_count);
}

std::string explain_request(const Create& /*create*/) {
  return "type must not be a directory or a symlink, and device_number must be below 2^32";
}

std::string explain_request(const PublishFile& publish) {
  if (publish.bytes.size() <= max_published_bytes) return "a name in xattrs is malformed";
  return fmt::format("bytes has the length {}; it may have {}, and FileContents::publish takes more",
                     publish.bytes.size(), max_published_bytes);
}

std::string explain_request(const Access& access) {
  return fmt::format("mask is {}; it must be a sum of 4 (read), 2 (write) and 1 (execute)", access.mask);
}

std::string explain_request(const SetAcl& /*set_acl*/) {
  return "acl needs the entries user::, group:: and other::, and must not repeat an entry or have the id "
         "2^32 - 1";
}

std::string explain_request(const Symlink& /*symlink*/) { return "target contains a NUL byte"; }
std::string explain_request(const Readlink& /*readlink*/) { return "path is not a symbolic link"; }
std::string explain_request(const Rmdir& /*rmdir*/) { return "the last component of path is \".\""; }
std::string explain_request(const Rename& rename) {
  if (rename.should_exchange)
    return rename.no_replace ? "an exchange cannot have no_replace" : "one path is inside the other";
  return "new_path is inside the directory that is moved";
}
std::string explain_request(const SetSize& /*set_size*/) { return "path is not a regular file"; }

template <class Request>
std::string explain_request(const Request& request) {
  if constexpr (std::is_same_v<Request, Lock> || std::is_same_v<Request, Unlock>) {
    return "groups must select link, ownership, xattr or a non-directory's size, and not dirstat";
  } else if constexpr (requires { request.name; }) {
    return request.name.contains('\0') ? "name contains a NUL byte" : "name has nothing after its namespace";
  } else {
    return {};
  }
}

std::string explain_acl_error(const SetAcl& request, Status status) {
  if (status != Status::value_too_large) return {};
  return fmt::format("acl has {} entries; it may have {}, with its mask", request.acl.size(),
                     max_acl_entry_count);
}

std::string explain_xattr_error(std::string_view name, Status status) {
  switch (status) {
    case Status::out_of_range:
      return fmt::format("name has {} bytes; it must have 1 to {}", name.size(), max_xattr_name_bytes);
    case Status::value_too_large:
      return fmt::format("value has more than {} bytes", max_xattr_value_bytes);
    case Status::not_supported:
      if (parse_acl_xattr_name(name)) return "name is that of an ACL, which set_acl changes and stat reads";
      return "name does not start with a supported namespace, such as \"user.\"";
    default:
      return {};
  }
}

template <class Request>
std::string explain_status(const Request& request, Status status) {
  if (status != Status::invalid_argument) {
    if constexpr (requires { request.name; }) return explain_xattr_error(request.name, status);
    if (std::is_same_v<Request, PublishFile> && status == Status::not_supported)
      return "the cluster has no content store, or an xattr has an unsupported namespace";
    if constexpr (std::is_same_v<Request, SetAcl>) return explain_acl_error(request, status);
    return {};
  }
  std::string message = explain_location(request.location, "path");
  if constexpr (requires { request.new_location; }) {
    if (message.empty()) message = explain_location(request.new_location, "new_path");
  }
  return message.empty() ? explain_request(request) : message;
}

}  // namespace

void explain_argument_error(const AnyRequest& request, Error& error) {
  if (!error.message.empty()) return;
  error.message = std::visit([&](const auto& typed) { return explain_status(typed, error.status); }, request);
}

}  // namespace fieldlock::client
