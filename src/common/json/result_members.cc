#include <concepts>
#include <type_traits>
#include <variant>

#include "common/base/acl_rules.h"
#include "common/json/json_reader.h"
#include "common/json/json_writer.h"
#include "common/json/members.h"

namespace fieldlock {
namespace {

// Each describe_* function lists the keys of a value once, for both a MemberWriter and a MemberReader.

template <class Members, class AttributesType>
void describe_attributes(Members& members, AttributesType& attributes) {
  members.map("inode", attributes.inode);
  members.map("type", attributes.type);
  members.map_group("mode", attributes.ownership, [&](auto& group) {
    members.map("uid", group.uid);
    members.map("gid", group.gid);
    members.map("mode", group.mode);
    members.map_acl("acl", group, AclKind::access);
    members.map_acl("default_acl", group, AclKind::default_acl);
    members.map_detail("ownership_ctime_ns", group.ctime_ns);
  });
  members.map_group("link_count", attributes.link, [&](auto& group) {
    members.map("link_count", group.link_count);
    members.map_detail("parent", group.parent);
    members.map_detail("link_ctime_ns", group.ctime_ns);
  });
  members.map_group("xattr_count", attributes.xattr, [&](auto& group) {
    members.map("xattr_count", group.xattr_count);
    members.map_detail("xattr_ctime_ns", group.ctime_ns);
  });
  members.map_group("size", attributes.size, [&](auto& group) {
    members.map("size", group.size);
    members.map("mtime_ns", group.mtime_ns);
    members.map_optional("atime_ns", group.atime_ns);
    members.map_detail("size_ctime_ns", group.ctime_ns);
  });
  members.map_group("file_count", attributes.dirstat, [&](auto& group) {
    members.map("file_count", group.file_count);
    members.map("subdirectory_count", group.subdirectory_count);
    members.map("byte_count", group.byte_count);
    members.map("mtime_ns", group.mtime_ns);
    members.map_optional("atime_ns", group.atime_ns);
    members.map_detail("dirstat_ctime_ns", group.ctime_ns);
  });
  if (attributes.get_groups() == get_applicable_groups(attributes.type)) {
    members.map_derived("ctime_ns", attributes.get_ctime_ns());
  }
}

template <class Members, class ReplyType>
void describe_reply(Members& members, ReplyType& reply) {
  using Reply = std::remove_const_t<ReplyType>;
  if constexpr (std::same_as<Reply, InodeReply>) {
    members.map("inode", reply.inode);
  } else if constexpr (std::same_as<Reply, StatReply>) {
    describe_attributes(members, reply.attributes);
    if (is_device(reply.attributes.type)) members.map("device_number", reply.device_number);
  } else if constexpr (std::same_as<Reply, TotalsReply>) {
    members.map("recursive_file_count", reply.totals.file_count);
    members.map("recursive_subdirectory_count", reply.totals.subdirectory_count);
    members.map("recursive_byte_count", reply.totals.byte_count);
  } else if constexpr (std::same_as<Reply, GetXattrReply>) {
    members.map("value", reply.value);
  } else if constexpr (std::same_as<Reply, ListXattrReply>) {
    members.map("names", reply.names);
  } else if constexpr (std::same_as<Reply, ReadlinkReply>) {
    members.map("target", reply.target);
  } else if constexpr (std::same_as<Reply, ListReply>) {
    members.map_objects("entries", reply.entries, [](Members& entry_members, auto& entry) {
      entry_members.map("name", entry.name);
      describe_attributes(entry_members, entry.attributes);
      entry_members.map_optional("device_number", entry.device_number);
    });
    members.map_optional("cursor", reply.cursor);
  } else if constexpr (std::same_as<Reply, LockReply>) {
    members.map("token", reply.token);
  } else if constexpr (std::same_as<Reply, QuotaReply>) {
    members.map_objects("quotas", reply.quotas, [](Members& quota_members, auto& quota) {
      quota_members.map("path", quota.path);
      quota_members.map("inode", quota.directory);
      quota_members.map("file_count", quota.file_count);
      quota_members.map_optional("file_limit", quota.file_limit);
      quota_members.map("byte_count", quota.byte_count);
      quota_members.map_optional("byte_limit", quota.byte_limit);
      quota_members.map("is_counting", quota.is_counting);
    });
  } else if constexpr (std::same_as<Reply, UsageReply>) {
    const auto map_owners = [&](std::string_view key, std::string_view id_key, auto& owners) {
      members.map_objects(key, owners, [&](Members& owner_members, auto& owner) {
        owner_members.map(id_key, owner.id);
        owner_members.map("file_count", owner.file_count);
        owner_members.map("byte_count", owner.byte_count);
      });
    };
    map_owners("users", "uid", reply.users);
    map_owners("groups", "gid", reply.groups);
    members.map("is_counting", reply.is_counting);
  } else if constexpr (std::same_as<Reply, LocateReply>) {
    members.map("server", reply.server);
    members.map_optional("fragment_servers", reply.fragment_servers);
  } else {
    static_assert(std::same_as<Reply, EmptyReply> || std::same_as<Reply, AccessReply>);
  }
}

struct MemberWriter {
  JsonWriter* writer;
  LineFormat format;

  void map(std::string_view key, const auto& value) const { writer->write(key, value); }
  void map_derived(std::string_view key, const auto& value) const { map(key, value); }
  void map_optional(std::string_view key, const auto& value) const {
    if constexpr (requires { value.empty(); }) {
      if (value.empty()) return;
    }
    map(key, value);
  }
  void map_detail(std::string_view key, const auto& value) const {
    if (format == LineFormat::history) map(key, value);
  }
  void map_acl(std::string_view key, const OwnershipGroup& group, AclKind kind) const {
    map_optional(key, group.get_acl(kind));
  }
  static void map_group(std::string_view /*identifying_key*/, const auto& group, auto describe) {
    if (group) describe(*group);
  }
  void map_objects(std::string_view key, const auto& elements, auto describe) {
    writer->write_key(key);
    writer->begin_array();
    for (const auto& element : elements) {
      writer->begin_object();
      describe(*this, element);
      writer->end_object();
    }
    writer->end_array();
  }
};

struct MemberReader {
  JsonReader* reader;

  void map(std::string_view key, auto& value) const { reader->read_required(key, value); }
  void map_derived(std::string_view key, auto value) const { map_optional(key, value); }
  void map_optional(std::string_view key, auto& value) const { reader->read_optional(key, value); }
  void map_detail(std::string_view key, auto& value) const { map_optional(key, value); }
  void map_acl(std::string_view key, OwnershipGroup& group, AclKind kind) const {
    Acl acl;
    if (!reader->read_optional(key, acl)) return;
    if (validate_acl(acl) != Status::ok) JsonReader::reject_value(key, "a complete and sorted ACL");
    store_acl(group, kind, acl);
  }
  void map_group(std::string_view identifying_key, auto& group, auto describe) const {
    if (reader->find(identifying_key) != nullptr) describe(group.emplace());
  }
  void map_objects(std::string_view key, auto& elements, auto describe) const {
    const nlohmann::json* array = reader->find(key);
    if (array == nullptr || !array->is_array()) JsonReader::reject_value(key, "an array");
    for (const nlohmann::json& object : *array) {
      JsonReader element_reader{object};
      MemberReader element_members{&element_reader};
      describe(element_members, elements.emplace_back());
    }
  }
};

}  // namespace

bool is_cached_result(const Result<AnyReply>& result) {
  if (!result) return result.error().is_cached;
  return std::visit(
      [](const auto& reply) {
        if constexpr (requires { reply.is_cached; }) return reply.is_cached;
        return false;
      },
      *result);
}

void write_result_members(JsonWriter& writer, const Result<AnyReply>& result, bool is_read,
                          LineFormat format) {
  writer.write("status", get_status_name(result ? Status::ok : result.error().status));
  const bool was_cached = is_cached_result(result);
  if (is_read || (was_cached && format == LineFormat::history)) writer.write("cached", was_cached);
  MemberWriter members{&writer, format};
  if (result) {
    std::visit([&](const auto& reply) { describe_reply(members, reply); }, *result);
  } else {
    members.map_optional("message", result.error().message);
  }
}

Result<AnyReply> read_result_members(JsonReader& reader, const AnyRequest& request) {
  std::string status_name;
  reader.read_required("status", status_name);
  const std::optional<Status> status = parse_status_name(status_name);
  if (!status) JsonReader::reject_value("status", "the name of a status, not " + quote_excerpt(status_name));
  bool was_cached = false;
  reader.read_optional("cached", was_cached);
  if (*status != Status::ok) {
    Error error{.status = *status, .is_cached = was_cached};
    reader.read_optional("message", error.message);
    return std::unexpected(std::move(error));
  }
  return std::visit(
      [&]<class Request>(const Request&) -> AnyReply {
        typename Request::Reply reply;
        if constexpr (requires { reply.is_cached; }) reply.is_cached = was_cached;
        MemberReader members{&reader};
        describe_reply(members, reply);
        return reply;
      },
      request);
}

}  // namespace fieldlock
