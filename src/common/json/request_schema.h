#pragma once

// The `op` name and the keys of each request. Both the writer and the parser follow these tables.

#include <string_view>
#include <tuple>

#include "fieldlock/requests.h"

namespace fieldlock::request_schema {

template <class Request, class Value>
struct Field {
  std::string_view key;
  Value Request::* member;
  bool is_required;  ///< Otherwise the default is that of the request type.
};

template <class Request, class Value>
constexpr Field<Request, Value> require(std::string_view key, Value Request::* member) {
  return {key, member, true};
}

template <class Request, class Value>
constexpr Field<Request, Value> allow(std::string_view key, Value Request::* member) {
  return {key, member, false};
}

enum class Effect : bool { read, mutation };

/// Every request also has `path` and `base`.
template <class... Fields>
struct Schema {
  constexpr Schema(std::string_view name, Effect effect, Fields... fields)
      : name(name), effect(effect), fields(fields...) {}

  std::string_view name;
  Effect effect;
  std::tuple<Fields...> fields;
};

template <class Request>
inline constexpr auto schema = nullptr;

template <>
inline constexpr auto schema<Create> = Schema{"create",
                                              Effect::mutation,
                                              allow("mode", &Create::mode),
                                              allow("type", &Create::type),
                                              allow("device_number", &Create::device_number),
                                              allow("umask", &Create::umask)};
template <>
inline constexpr auto schema<Mkdir> = Schema{"mkdir",
                                             Effect::mutation,
                                             allow("mode", &Mkdir::mode),
                                             allow("fragments", &Mkdir::fragment_count),
                                             allow("servers", &Mkdir::server_count),
                                             allow("umask", &Mkdir::umask)};
template <>
inline constexpr auto schema<Symlink> =
    Schema{"symlink", Effect::mutation, require("target", &Symlink::target)};
template <>
inline constexpr auto schema<PublishFile> = Schema{"publish",
                                                   Effect::mutation,
                                                   allow("bytes", &PublishFile::bytes),
                                                   allow("size", &PublishFile::size),
                                                   allow("mode", &PublishFile::mode),
                                                   allow("new_uid", &PublishFile::uid),
                                                   allow("new_gid", &PublishFile::gid),
                                                   allow("mtime_ns", &PublishFile::mtime_ns),
                                                   allow("no_replace", &PublishFile::no_replace)};
template <>
inline constexpr auto schema<Stat> =
    Schema{"stat", Effect::read, allow("groups", &Stat::groups), allow("follow", &Stat::follow)};
template <>
inline constexpr auto schema<Access> = Schema{"access", Effect::read, allow("mask", &Access::mask)};
template <>
inline constexpr auto schema<Totals> = Schema{"totals", Effect::read};
template <>
inline constexpr auto schema<Chmod> = Schema{"chmod", Effect::mutation, require("mode", &Chmod::mode)};
template <>
inline constexpr auto schema<SetAcl> =
    Schema{"set_acl", Effect::mutation, require("acl", &SetAcl::acl), allow("kind", &SetAcl::kind)};
template <>
inline constexpr auto schema<Chown> = Schema{"chown", Effect::mutation, allow("new_uid", &Chown::uid),
                                             allow("new_gid", &Chown::gid), allow("follow", &Chown::follow)};
template <>
inline constexpr auto schema<SetSize> = Schema{"set_size", Effect::mutation, require("size", &SetSize::size),
                                               allow("open_for_writing", &SetSize::is_open_for_writing)};
template <>
inline constexpr auto schema<SetTimes> =
    Schema{"set_times", Effect::mutation, allow("atime_ns", &SetTimes::atime),
           allow("mtime_ns", &SetTimes::mtime), allow("follow", &SetTimes::follow)};
template <>
inline constexpr auto schema<SetXattr> =
    Schema{"set_xattr", Effect::mutation, require("name", &SetXattr::name),
           require("value", &SetXattr::value), allow("condition", &SetXattr::condition)};
template <>
inline constexpr auto schema<GetXattr> = Schema{"get_xattr", Effect::read, require("name", &GetXattr::name)};
template <>
inline constexpr auto schema<RemoveXattr> =
    Schema{"remove_xattr", Effect::mutation, require("name", &RemoveXattr::name)};
template <>
inline constexpr auto schema<ListXattr> = Schema{"list_xattr", Effect::read};
template <>
inline constexpr auto schema<Unlink> = Schema{"unlink", Effect::mutation};
template <>
inline constexpr auto schema<Rmdir> = Schema{"rmdir", Effect::mutation};
template <>
inline constexpr auto schema<Readlink> = Schema{"readlink", Effect::read};
template <>
inline constexpr auto schema<Rename> =
    Schema{"rename", Effect::mutation, require("new_path", &Rename::new_location),
           allow("no_replace", &Rename::no_replace), allow("exchange", &Rename::should_exchange)};
template <>
inline constexpr auto schema<Link> =
    Schema{"link", Effect::mutation, require("new_path", &Link::new_location)};
template <>
inline constexpr auto schema<List> = Schema{"list", Effect::read, allow("cursor", &List::cursor),
                                            allow("limit", &List::limit), allow("groups", &List::groups)};
template <>
inline constexpr auto schema<Lock> =
    Schema{"lock", Effect::mutation, allow("groups", &Lock::groups), allow("exclusive", &Lock::is_exclusive)};
template <>
inline constexpr auto schema<Unlock> = Schema{"unlock", Effect::mutation, allow("groups", &Unlock::groups)};
template <>
inline constexpr auto schema<SetQuota> =
    Schema{"set_quota", Effect::mutation, allow("file_limit", &SetQuota::file_limit),
           allow("byte_limit", &SetQuota::byte_limit)};
template <>
inline constexpr auto schema<RemoveQuota> = Schema{"remove_quota", Effect::mutation};
template <>
inline constexpr auto schema<GetQuota> = Schema{"get_quota", Effect::read};
template <>
inline constexpr auto schema<ListQuotas> = Schema{"list_quotas", Effect::read};
template <>
inline constexpr auto schema<GetUsage> = Schema{"get_usage", Effect::read};
template <>
inline constexpr auto schema<Locate> = Schema{"locate", Effect::read};
template <>
inline constexpr auto schema<Wait> = Schema{"wait", Effect::read, allow("follow", &Wait::follow)};

// Its name appears in errors. It has no JSON form, and the parser does not know it.
template <>
inline constexpr auto schema<FinishImport> = Schema{"finish_import", Effect::mutation};

/// Calls `visit(field)` for each field of `Request`.
template <class Request, class Visitor>
void for_each_field(Visitor visit) {
  visit(require("path", &Request::location));
  std::apply([&](const auto&... fields) { (visit(fields), ...); }, schema<Request>.fields);
}

}  // namespace fieldlock::request_schema
