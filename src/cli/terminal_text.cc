#include "cli/terminal_text.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <chrono>
#include <utility>

#include "common/base/overloaded.h"
#include "common/json/enum_names.h"
#include "common/net/or_error.h"
#include "fieldlock/acl.h"

namespace fieldlock::cli {
namespace {

std::string explain_status(Status status) {
  switch (status) {
    case Status::retry:
      return "the cluster did not answer in time; nothing changed";
    case Status::unknown:
      return "the cluster did not answer in time; the change may still apply";
    case Status::cross_device:
      return "a directory or a hard link cannot cross the boundary of a quota; copy it instead";
    case Status::lock_lost:
      return "the explicit lock is gone; nothing changed";
    default:
      return describe_errno(get_errno(status));
  }
}

std::vector<std::pair<std::string_view, std::string>> list_fields(
    const Attributes& attributes, std::optional<std::uint64_t> device_number) {
  std::vector<std::pair<std::string_view, std::string>> fields;
  const auto add = [&](std::string_view name, const auto& value) {
    fields.emplace_back(name, fmt::to_string(value));
  };
  const auto add_time = [&](std::string_view name, std::int64_t time_ns) {
    add(name, fmt::format("{} ({})", time_ns, format_time(time_ns)));
  };
  add("inode", std::to_underlying(attributes.inode));
  add("type", get_enum_name(attributes.type));
  if (device_number && is_device(attributes.type)) add("device_number", *device_number);
  if (const auto& group = attributes.ownership) {
    add("uid", group->uid);
    add("gid", group->gid);
    add("mode", fmt::format("{:04o} ({})", group->mode, format_permissions(attributes.type, group->mode)));
    if (group->has_acl(AclKind::access)) add("acl", format_acl(group->get_acl(AclKind::access)));
    if (group->has_acl(AclKind::default_acl))
      add("default_acl", format_acl(group->get_acl(AclKind::default_acl)));
  }
  if (attributes.link) add("link_count", attributes.link->link_count);
  if (attributes.xattr) add("xattr_count", attributes.xattr->xattr_count);
  if (const auto& group = attributes.size) {
    add("size", group->size);
    add_time("mtime_ns", group->mtime_ns);
    add_time("atime_ns", group->atime_ns);
  }
  if (const auto& group = attributes.dirstat) {
    add("file_count", group->file_count);
    add("subdirectory_count", group->subdirectory_count);
    add("byte_count", group->byte_count);
    add_time("mtime_ns", group->mtime_ns);
    add_time("atime_ns", group->atime_ns);
  }
  if (attributes.get_groups() == get_applicable_groups(attributes.type)) {
    add_time("ctime_ns", attributes.get_ctime_ns());
  }
  return fields;
}

std::string format_attributes(const StatReply& reply) {
  std::string text;
  for (const auto& [name, value] : list_fields(reply.attributes, reply.device_number))
    text += fmt::format("{}: {}\n", name, value);
  return text;
}

std::string format_listing(const ListReply& reply) {
  std::string text;
  for (const DirectoryEntry& entry : reply.entries) {
    text += escape_for_terminal(entry.name);
    for (const auto& [name, value] : list_fields(entry.attributes, entry.device_number))
      text += fmt::format("\t{}={}", name, value);
    text += '\n';
  }
  if (reply.cursor) text += fmt::format("cursor: {}\n", *reply.cursor);
  return text;
}

std::string format_names(const std::vector<std::string>& names) {
  std::string text;
  for (const std::string& name : names) text += escape_for_terminal(name) + '\n';
  return text;
}

std::string format_placement(const LocateReply& reply) {
  std::string text = fmt::format("server: {}\n", reply.server);
  if (reply.fragment_servers.empty()) return text;
  return text + fmt::format("fragment_servers: {}\n", fmt::join(reply.fragment_servers, " "));
}

std::string format_quotas(const QuotaReply& reply) {
  if (reply.quotas.empty()) return "No quota.\n";
  constexpr std::string_view row_format = "{:>12}  {:>12}  {:>18}  {:>18}  {}{}\n";
  const auto format_limit = [](std::optional<std::uint64_t> limit) {
    return limit ? fmt::to_string(*limit) : "none";
  };
  std::string text = fmt::format(row_format, "FILES", "FILE LIMIT", "BYTES", "BYTE LIMIT", "PATH", "");
  for (const Quota& quota : reply.quotas) {
    text += fmt::format(row_format, quota.file_count, format_limit(quota.file_limit), quota.byte_count,
                        format_limit(quota.byte_limit), escape_for_terminal(quota.path),
                        quota.is_counting ? " (still counting)" : "");
  }
  return text;
}

std::string format_usage(const UsageReply& reply) {
  constexpr std::string_view row_format = "{:<5}  {:>10}  {:>12}  {:>18}\n";
  std::string text = fmt::format(row_format, "OWNER", "ID", "FILES", "BYTES");
  for (const OwnerUsage& user : reply.users)
    text += fmt::format(row_format, "user", user.id, user.file_count, user.byte_count);
  for (const OwnerUsage& group : reply.groups)
    text += fmt::format(row_format, "group", group.id, group.file_count, group.byte_count);
  return text + (reply.is_counting ? "The servers are still counting, after an upgrade or a restore.\n" : "");
}

std::string format_totals(const RecursiveTotals& totals) {
  return fmt::format("recursive_file_count: {}\nrecursive_subdirectory_count: {}\nrecursive_byte_count: {}\n",
                     totals.file_count, totals.subdirectory_count, totals.byte_count);
}

}  // namespace

std::string describe_error(const Error& error) {
  return fmt::format(
      "{} ({})", get_status_name(error.status),
      error.message.empty() ? explain_status(error.status) : escape_for_terminal(error.message));
}

void print_call_error(std::string_view operation_name, std::string_view path, const Error& error,
                      const Credentials& credentials) {
  const bool is_denied = error.status == Status::access_denied || error.status == Status::not_permitted;
  const bool may_be_squashed = is_denied && credentials.uid == 0 && error.message.empty();
  fmt::print(stderr, "fieldlock: {} {}: {}{}{}\n", operation_name, escape_for_terminal(path),
             describe_error(error),
             is_denied ? fmt::format(" with --uid {} --gid {}", credentials.uid, credentials.gid) : "",
             may_be_squashed ? "; the role of the certificate may replace these ids" : "");
}

std::string format_permissions(FileType type, std::uint32_t mode) {
  std::string text = "-rwxrwxrwx";
  text[0] = std::string_view{"-dlpscb"}.at(std::to_underlying(type));
  for (unsigned index = 1; index < text.size(); ++index) {
    if ((mode & (01000U >> index)) == 0) text[index] = '-';
  }
  if ((mode & 04000U) != 0) text[3] = text[3] == 'x' ? 's' : 'S';
  if ((mode & 02000U) != 0) text[6] = text[6] == 'x' ? 's' : 'S';
  if ((mode & 01000U) != 0) text[9] = text[9] == 'x' ? 't' : 'T';
  return text;
}

std::string format_time(std::int64_t time_ns) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(std::chrono::nanoseconds{time_ns});
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}Z", fmt::gmtime(static_cast<std::time_t>(seconds.count())));
}

std::string format_long_columns(const Attributes& attributes) {
  const OwnershipGroup& ownership = attributes.ownership.value();
  const bool is_directory = attributes.type == FileType::directory;
  return fmt::format("{}{}{:>3} {:>6} {:>6} {:>14} {} ", format_permissions(attributes.type, ownership.mode),
                     ownership.has_any_acl() ? '+' : ' ', attributes.link.value().link_count, ownership.uid,
                     ownership.gid,
                     is_directory ? attributes.dirstat.value().byte_count : attributes.size.value().size,
                     format_time(is_directory ? attributes.dirstat->mtime_ns : attributes.size->mtime_ns));
}

std::string format_reply(const AnyReply& reply) {
  return std::visit(
      Overloaded{
          [](const EmptyReply&) { return std::string{}; },
          [](const AccessReply&) { return std::string{}; },
          [](const InodeReply& value) { return fmt::format("inode: {}\n", std::to_underlying(value.inode)); },
          [](const StatReply& value) { return format_attributes(value); },
          [](const TotalsReply& value) { return format_totals(value.totals); },
          [](const GetXattrReply& value) { return escape_for_terminal(value.value) + '\n'; },
          [](const ListXattrReply& value) { return format_names(value.names); },
          [](const ReadlinkReply& value) { return escape_for_terminal(value.target) + '\n'; },
          [](const ListReply& value) { return format_listing(value); },
          [](const LockReply& value) { return fmt::format("token: {}\n", std::to_underlying(value.token)); },
          [](const QuotaReply& value) { return format_quotas(value); },
          [](const UsageReply& value) { return format_usage(value); },
          [](const LocateReply& value) { return format_placement(value); },
      },
      reply);
}

}  // namespace fieldlock::cli
