// The module fieldlock._native. fieldlock/_native.pyi declares its contents.

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include "common/base/overloaded.h"
#include "common/protocol/type_bits.h"
#include "fieldlock/acl.h"
#include "fieldlock/temporary_name.h"
#include "finalization.h"
#include "session.h"

namespace py = pybind11;

namespace fieldlock::python {
namespace {

/// A wrapper, because pybind11 would convert the variant itself.
struct Request {
  AnyRequest value;
};

std::string encode_name(const py::handle& name) {
  PyObject* bytes = nullptr;
  if (call_interpreter(PyUnicode_FSConverter, name.ptr(), static_cast<void*>(&bytes)) == 0)
    throw py::error_already_set{};
  return py::reinterpret_steal<py::bytes>(bytes);
}

py::object decode_name(const std::string& name) {
  PyObject* text = PyUnicode_DecodeFSDefaultAndSize(name.data(), std::ssize(name));
  if (text == nullptr) throw py::error_already_set{};
  return py::reinterpret_steal<py::object>(text);
}

InodeId convert_inode(const py::handle& number) {
  const std::uint64_t inode = PyLong_AsUnsignedLongLong(number.ptr());
  if (PyErr_Occurred() != nullptr) throw py::error_already_set{};
  return InodeId{inode};
}

Location convert_location(const py::handle& path) {
  if (py::isinstance<py::int_>(path)) return convert_inode(path);
  if (!py::isinstance<py::tuple>(path) || py::len(path) != 2) return encode_name(path);
  return {convert_inode(path[py::int_{0}]), encode_name(path[py::int_{1}])};
}

Groups convert_groups(std::uint32_t groups) {
  if (groups > std::to_underlying(Groups::all)) {
    throw py::value_error{"groups is " + std::to_string(groups) + ", which is not a set of Groups"};
  }
  return static_cast<Groups>(groups);
}

LockScope convert_scope(std::uint64_t scope) { return LockScope{scope}; }

TimeUpdate convert_time(std::optional<std::int64_t> time_ns) {
  return time_ns ? TimeUpdate{TimeUpdate::Kind::value, *time_ns} : TimeUpdate{TimeUpdate::Kind::now};
}

/// The Python type of a member of a request, and its conversion.
template <class Member>
struct Parameter {
  using Type = Member;
  static Member convert_value(Member value) { return value; }
};
template <class Argument, auto Convert>
struct ConvertedParameter {
  using Type = Argument;
  static auto convert_value(const Argument& value) { return Convert(value); }
};
template <>
struct Parameter<Location> : ConvertedParameter<py::handle, convert_location> {};
template <>
struct Parameter<Groups> : ConvertedParameter<std::uint32_t, convert_groups> {};
template <>
struct Parameter<LockScope> : ConvertedParameter<std::uint64_t, convert_scope> {};
template <>
struct Parameter<TimeUpdate> : ConvertedParameter<std::optional<std::int64_t>, convert_time> {};

/// Defines the function `name`, whose arguments are the leading members of the request.
template <class Type, class... Members>
void define_request(py::module_& module, const char* name) {
  module.def(name, [](py::handle path, typename Parameter<Members>::Type... members) {
    return Request{Type{convert_location(path), Parameter<Members>::convert_value(std::move(members))...}};
  });
}

Request make_mknod(py::handle path, std::uint32_t mode, std::uint64_t device_number) {
  const FileType type = (mode & S_IFMT) == 0 ? FileType::file : get_file_type(mode);
  if (type > FileType::last)
    throw py::value_error{"mode is " + std::to_string(mode) + ", which has no valid file type"};
  return {Create{.location = convert_location(path),
                 .mode = mode & ~S_IFMT,
                 .type = type,
                 .device_number = is_device(type) ? device_number : 0}};
}

Request make_set_acl(py::handle path, const std::string& text, bool is_default) {
  auto acl = parse_acl(text);
  if (!acl) throw py::value_error{acl.error()};
  return {
      SetAcl{convert_location(path), std::move(*acl), is_default ? AclKind::default_acl : AclKind::access}};
}

void define_requests(py::module_& module) {
  using std::string;
  using std::uint32_t;
  const py::class_<Request> request_class{module, "Request"};
  py::enum_<XattrCondition>{module, "XattrCondition"}
      .value("any", XattrCondition::any)
      .value("create", XattrCondition::create)
      .value("replace", XattrCondition::replace);
  define_request<Create, uint32_t>(module, "make_create");
  module.def("make_mknod", make_mknod);
  define_request<Mkdir, uint32_t, uint32_t, uint32_t>(module, "make_mkdir");
  define_request<Symlink, string>(module, "make_symlink");
  define_request<Link, Location>(module, "make_link");
  module.def("make_rename", [](py::handle path, py::handle new_path, bool no_replace, bool should_exchange) {
    return Request{Rename{convert_location(path), convert_location(new_path), no_replace, RecallPolicy::wait,
                          should_exchange}};
  });
  define_request<Unlink>(module, "make_unlink");
  define_request<Rmdir>(module, "make_rmdir");
  define_request<Stat, Groups, bool>(module, "make_stat");
  define_request<Access, uint32_t>(module, "make_access");
  define_request<Wait, bool>(module, "make_wait");
  define_request<Readlink>(module, "make_readlink");
  define_request<List, string, uint32_t, Groups>(module, "make_list");
  define_request<Totals>(module, "make_totals");
  using Limit = std::optional<std::uint64_t>;
  define_request<SetQuota, Limit, Limit>(module, "make_set_quota");
  define_request<RemoveQuota>(module, "make_remove_quota");
  define_request<GetQuota>(module, "make_get_quota");
  define_request<ListQuotas>(module, "make_list_quotas");
  define_request<GetUsage>(module, "make_get_usage");
  define_request<Chmod, uint32_t>(module, "make_chmod");
  module.def("make_set_acl", make_set_acl);
  define_request<Chown, std::optional<uint32_t>, std::optional<uint32_t>, bool>(module, "make_chown");
  define_request<SetSize, std::uint64_t>(module, "make_set_size");
  define_request<SetTimes, TimeUpdate, TimeUpdate, bool>(module, "make_set_times");
  define_request<SetXattr, string, string, XattrCondition>(module, "make_set_xattr");
  define_request<GetXattr, string>(module, "make_get_xattr");
  define_request<ListXattr>(module, "make_list_xattr");
  define_request<RemoveXattr, string>(module, "make_remove_xattr");
  module.def("make_temporary_path",
             [](const std::string& final_path) { return py::bytes{make_temporary_path(final_path)}; });
  module.def("make_lock_scope", [] { return std::to_underlying(Client::make_lock_scope()); });
  define_request<Lock, Groups, bool, LockScope>(module, "make_lock");
  define_request<Unlock, Groups>(module, "make_unlock");
  module.def("make_scoped_unlock",
             [](std::uint64_t scope) { return Request{Unlock{.scope = LockScope{scope}}}; });
}

template <class Group>
const Group& get_group(const std::optional<Group>& group, const std::string& name) {
  if (!group) throw py::attribute_error{"the result lacks Groups." + name};
  return *group;
}

const OwnershipGroup& get_ownership(const Attributes& stat) { return get_group(stat.ownership, "OWNERSHIP"); }
const DirstatGroup& get_dirstat(const Attributes& stat) { return get_group(stat.dirstat, "DIRSTAT"); }

/// Returns the size and the times. A directory's size is the byte count of its own files.
SizeGroup get_size(const Attributes& stat) {
  if (stat.type != FileType::directory) return get_group(stat.size, "SIZE");
  const DirstatGroup& dirstat = get_dirstat(stat);
  return {.size = dirstat.byte_count, .mtime_ns = dirstat.mtime_ns, .atime_ns = dirstat.atime_ns};
}

std::int64_t get_ctime_ns(const Attributes& stat) {
  if (stat.get_groups() != get_applicable_groups(stat.type)) {
    throw py::attribute_error{"the change time needs Groups.ALL"};
  }
  return stat.get_ctime_ns();
}

struct StatResult : Attributes {
  std::optional<std::uint64_t> device_number;
};

std::uint64_t get_device_number(const StatResult& stat) {
  if (!is_device(stat.type)) return 0;
  if (!stat.device_number) throw py::attribute_error{"st_rdev needs a listing with at least one group"};
  return *stat.device_number;
}

void define_stat_result(py::module_& module) {
  using Self = const StatResult&;
  py::class_<StatResult>{module, "StatResult", "The field groups of an inode that a call requested."}
      .def("is_file", [](Self stat) { return stat.type == FileType::file; })
      .def("is_dir", [](Self stat) { return stat.type == FileType::directory; })
      .def("is_symlink", [](Self stat) { return stat.type == FileType::symlink; })
      .def_property_readonly("st_ino", [](Self stat) { return std::to_underlying(stat.inode); })
      .def_property_readonly("st_mode",
                             [](Self stat) { return get_type_bits(stat.type) | get_ownership(stat).mode; })
      .def_property_readonly("st_uid", [](Self stat) { return get_ownership(stat).uid; })
      .def_property_readonly("st_gid", [](Self stat) { return get_ownership(stat).gid; })
      .def_property_readonly(
          "acl", [](Self stat) { return format_acl(get_ownership(stat).get_acl(AclKind::access)); })
      .def_property_readonly(
          "default_acl",
          [](Self stat) { return format_acl(get_ownership(stat).get_acl(AclKind::default_acl)); })
      .def_property_readonly("st_nlink", [](Self stat) { return get_group(stat.link, "LINK").link_count; })
      .def_property_readonly("st_rdev", get_device_number)
      .def_property_readonly("st_size", [](Self stat) { return get_size(stat).size; })
      .def_property_readonly("st_atime_ns", [](Self stat) { return get_size(stat).atime_ns; })
      .def_property_readonly("st_mtime_ns", [](Self stat) { return get_size(stat).mtime_ns; })
      .def_property_readonly("st_ctime_ns", [](Self stat) { return get_ctime_ns(stat); })
      .def_property_readonly("st_atime", [](Self stat) { return get_size(stat).atime_ns / 1e9; })
      .def_property_readonly("st_mtime", [](Self stat) { return get_size(stat).mtime_ns / 1e9; })
      .def_property_readonly("st_ctime", [](Self stat) { return get_ctime_ns(stat) / 1e9; })
      .def_property_readonly("xattr_count",
                             [](Self stat) { return get_group(stat.xattr, "XATTR").xattr_count; })
      .def_property_readonly("file_count", [](Self stat) { return get_dirstat(stat).file_count; })
      .def_property_readonly("subdirectory_count",
                             [](Self stat) { return get_dirstat(stat).subdirectory_count; });
}

template <class Element, class Convert>
py::list make_list(std::vector<Element>& elements, Convert convert) {
  const CollectorPause collector_pause;
  py::list list;
  for (Element& element : elements) list.append(convert(element));
  return list;
}

py::object convert_page(ListReply& page) {
  const auto convert_entry = [](const DirectoryEntry& entry) {
    return py::make_tuple(decode_name(entry.name), StatResult{entry.attributes, entry.device_number});
  };
  return py::make_tuple(make_list(page.entries, convert_entry), page.cursor);
}

py::object convert_quota(const Quota& quota) {
  return py::make_tuple(decode_name(quota.path), std::to_underlying(quota.directory), quota.file_count,
                        quota.file_limit, quota.byte_count, quota.byte_limit, quota.is_counting);
}

py::object convert_usage(UsageReply& reply) {
  const auto convert_owner = [](const OwnerUsage& owner) {
    return py::make_tuple(owner.id, owner.file_count, owner.byte_count);
  };
  return py::make_tuple(make_list(reply.users, convert_owner), make_list(reply.groups, convert_owner),
                        reply.is_counting);
}

py::object convert_result(Result<AnyReply>& result) {
  if (!result) return py::cast(std::move(result.error()));
  return std::visit<py::object>(
      Overloaded{
          [](InodeReply& reply) { return py::int_{std::to_underlying(reply.inode)}; },
          [](LockReply& reply) { return py::int_{std::to_underlying(reply.token)}; },
          [](StatReply& reply) { return py::cast(StatResult{reply.attributes, reply.device_number}); },
          [](GetXattrReply& reply) { return py::bytes{reply.value}; },
          [](ListXattrReply& reply) { return make_list(reply.names, decode_name); },
          [](ReadlinkReply& reply) { return decode_name(reply.target); },
          [](ListReply& reply) { return convert_page(reply); },
          [](QuotaReply& reply) { return make_list(reply.quotas, convert_quota); },
          [](UsageReply& reply) { return convert_usage(reply); },
          [](TotalsReply& reply) {
            return py::make_tuple(reply.totals.file_count, reply.totals.subdirectory_count,
                                  reply.totals.byte_count);
          },
          [](auto& /*reply*/) { return py::none{}; },
      },
      *result);
}

std::vector<AnyRequest> convert_requests(const py::iterable& requests) {
  const auto list = py::reinterpret_steal<py::list>(call_interpreter(PySequence_List, requests.ptr()));
  if (!list) throw py::error_already_set{};
  std::vector<AnyRequest> values;
  for (const py::handle request : list) values.push_back(request.cast<const Request&>().value);
  return values;
}

py::list execute_batch(const Session& session, const py::iterable& requests, const CallOptions& options) {
  std::vector<Result<AnyReply>> results = session.execute_batch(convert_requests(requests), options);
  return make_list(results, convert_result);
}

py::object set_file_lock(const Session& session, FileLock lock, FileLockMode mode, bool should_wait,
                         const CallOptions& options) {
  lock.mode = mode;
  Result<void> result = session.set_file_lock(lock, should_wait, options);
  return result ? py::none{} : py::cast(std::move(result.error()));
}

py::object confirm_file_locks(const Session& session, const FileLock& lock, const CallOptions& options) {
  auto duration = session.confirm_file_locks(lock, options);
  return duration ? py::cast(std::chrono::duration<double>{*duration}.count())
                  : py::cast(std::move(duration.error()));
}

py::object read_contents(const Session& session, py::handle path, std::uint64_t offset, std::uint64_t length,
                         const CallOptions& options) {
  const Location location = convert_location(path);
  Result<std::string> bytes = session.call_contents(
      [&](FileContents& contents) { return contents.read(location, offset, length, options); });
  return bytes ? py::bytes{*bytes} : py::cast(std::move(bytes.error()));
}

py::object read_contents_to(const Session& session, int descriptor, py::handle path, std::uint64_t offset,
                            std::uint64_t length, const CallOptions& options) {
  const Location location = convert_location(path);
  Result<std::uint64_t> count = session.call_contents([&](FileContents& contents) {
    return contents.read_to(descriptor, location, offset, length, options);
  });
  return count ? py::int_{*count} : py::cast(std::move(count.error()));
}

/// `source` is the bytes or a descriptor.
py::object publish_contents(const Session& session, py::handle path,
                            std::variant<int, std::string_view> source, const PublishOptions& attributes,
                            const CallOptions& options) {
  const Location location = convert_location(path);
  Result<InodeId> inode = session.call_contents([&](FileContents& contents) {
    const int* descriptor = std::get_if<int>(&source);
    return descriptor != nullptr
               ? contents.publish_from(*descriptor, location, attributes, options)
               : contents.publish(location, std::get<std::string_view>(source), attributes, options);
  });
  return inode ? py::int_{std::to_underlying(*inode)} : py::cast(std::move(inode.error()));
}

void define_publish_options(py::module_& module) {
  py::class_<PublishOptions>{module, "PublishOptions"}.def(
      py::init([](std::uint32_t mode, std::optional<std::uint32_t> uid, std::optional<std::uint32_t> gid,
                  std::optional<std::int64_t> mtime_ns, const std::map<std::string, std::string>& xattrs,
                  bool no_replace) {
        PublishOptions options{mode, uid, gid, mtime_ns, {}, no_replace};
        for (const auto& [name, value] : xattrs) options.xattrs.push_back({name, value});
        return options;
      }));
}

void define_file_lock(py::module_& module) {
  py::enum_<FileLockMode>{module, "FileLockMode"}
      .value("unlocked", FileLockMode::unlocked)
      .value("shared", FileLockMode::shared)
      .value("exclusive", FileLockMode::exclusive);
  // Each object is an owner of its own.
  py::class_<FileLock>{module, "FileLock"}.def(
      py::init([](std::uint64_t inode, std::uint64_t start, std::uint64_t length, bool is_flock) {
        static std::uint64_t last_owner = 0;
        return FileLock{.inode = InodeId{inode},
                        .start = start,
                        .length = length,
                        .kind = is_flock ? FileLockKind::flock : FileLockKind::range,
                        .owner = ++last_owner};
      }));
}

void define_session(py::module_& module) {
  py::class_<Error>{module, "Failure"}
      .def_property_readonly("status", [](const Error& error) { return get_status_name(error.status); })
      .def_property_readonly("errno", [](const Error& error) { return get_errno(error.status); })
      .def_property_readonly("message", [](const Error& error) { return decode_name(error.message); });
  py::class_<CallOptions>{module, "CallOptions"}.def(py::init(
      [](std::uint32_t uid, std::uint32_t gid, std::vector<std::uint32_t> gids, std::int64_t timeout_ms) {
        return CallOptions{{uid, gid, std::move(gids)}, std::chrono::milliseconds{timeout_ms}};
      }));
  py::class_<Session>{module, "Session"}
      .def(py::init([](py::handle config_path, std::optional<std::size_t> max_cached_grant_count) {
        SessionOptions options;
        if (max_cached_grant_count) options.max_cached_grant_count = *max_cached_grant_count;
        return std::make_unique<Session>(encode_name(config_path), options);
      }))
      .def("execute",
           [](const Session& session, const Request& request, const CallOptions& options) {
             Result<AnyReply> result = session.execute(request.value, options);
             return convert_result(result);
           })
      .def("execute_batch", execute_batch)
      .def("resend",
           [](const Session& session, const Error& error, const CallOptions& options) {
             Result<AnyReply> result = session.resend(error, options);
             return convert_result(result);
           })
      .def("set_file_lock", set_file_lock)
      .def("confirm_file_locks", confirm_file_locks)
      .def("read", read_contents)
      .def("read_to", read_contents_to)
      .def("publish", publish_contents)
      .def("is_inherited", &Session::is_inherited)
      .def("close", &Session::close);
}

}  // namespace
}  // namespace fieldlock::python

PYBIND11_MODULE(_native, module) {  // NOLINT
  using namespace fieldlock::python;
  module.attr("version") = FIELDLOCK_VERSION;
  define_requests(module);
  define_stat_result(module);
  define_file_lock(module);
  define_publish_options(module);
  define_session(module);
}
