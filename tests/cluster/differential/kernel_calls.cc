#include "cluster/differential/kernel_calls.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <future>
#include <sstream>
#include <system_error>

#include "common/base/acl_rules.h"
#include "common/net/descriptor.h"
#include "common/protocol/type_bits.h"

namespace fieldlock::differential {
namespace {

constexpr std::int64_t second_ns = 1'000'000'000;

void require_success(long return_value, const char* call_name) {
  if (return_value != 0) throw std::system_error{errno, std::generic_category(), call_name};
}

std::unexpected<Error> convert_errno() {
  for (std::uint8_t number = 1; number < std::to_underlying(Status::retry); ++number) {
    if (get_errno(Status{number}) == errno) return std::unexpected(Error{.status = Status{number}});
  }
  throw std::system_error{errno, std::generic_category(), "no status corresponds to the kernel's error"};
}

Result<AnyReply> convert_result(long return_value, AnyReply reply = EmptyReply{}) {
  if (return_value < 0) return convert_errno();
  return reply;
}

const char* get_path(const auto& request) { return request.location.path.c_str(); }
int get_follow_flags(const auto& request) { return request.follow ? 0 : AT_SYMLINK_NOFOLLOW; }

Result<AnyReply> convert_creation(long return_value, const char* path) {
  if (return_value < 0) return convert_errno();
  struct stat status{};
  require_success(::lstat(path, &status), "lstat");
  return InodeReply{InodeId{status.st_ino}};
}

/// `fill(data, size)` is a system call that returns a byte count.
Result<std::string> read_bytes(auto fill) {
  std::string bytes(max_xattr_value_bytes, '\0');
  const ssize_t byte_count = fill(bytes.data(), bytes.size());
  if (byte_count < 0) return convert_errno();
  bytes.resize(byte_count);
  return bytes;
}

void read_acls(const char* path, OwnershipGroup& ownership) {
  for (const AclKind kind : {AclKind::access, AclKind::default_acl}) {
    const std::string name{get_acl_xattr_name(kind)};
    const Result<std::string> value = read_bytes(std::bind_front(::getxattr, path, name.c_str()));
    if (!value) continue;
    const Acl acl = decode_acl_xattr(*value).value();
    const std::uint16_t mode = ownership.mode;
    store_acl(ownership, kind, acl);
    if (ownership.mode != mode || ownership.get_acl(kind) != acl)
      throw std::runtime_error{"the ACL disagrees with the mode"};
  }
}

timespec convert_time_update(const TimeUpdate& update) {
  if (update.kind == TimeUpdate::Kind::keep) return {.tv_nsec = UTIME_OMIT};
  if (update.kind == TimeUpdate::Kind::now) return {.tv_nsec = UTIME_NOW};
  return {.tv_sec = update.time_ns / second_ns, .tv_nsec = update.time_ns % second_ns};
}

Result<AnyReply> run_call(const Create& request) {
  ::umask(request.umask);
  if (request.type != FileType::file) {
    return convert_creation(
        ::mknod(get_path(request), get_type_bits(request.type) | request.mode, request.device_number),
        get_path(request));
  }
  const Descriptor file{::open(get_path(request), O_CREAT | O_EXCL | O_RDONLY | O_CLOEXEC, request.mode)};
  return convert_creation(file.get(), get_path(request));
}
Result<AnyReply> run_call(const Mkdir& request) {
  ::umask(request.umask);
  return convert_creation(::mkdir(get_path(request), request.mode), get_path(request));
}
Result<AnyReply> run_call(const Symlink& request) {
  return convert_creation(::symlink(request.target.c_str(), get_path(request)), get_path(request));
}
Result<AnyReply> run_call(const Stat& request) {
  struct stat status{};
  if (::fstatat(AT_FDCWD, get_path(request), &status, get_follow_flags(request)) < 0) return convert_errno();
  StatReply reply{.attributes = convert_stat(status), .device_number = status.st_rdev};
  if (!S_ISLNK(status.st_mode)) read_acls(get_path(request), *reply.attributes.ownership);
  return reply;
}
Result<AnyReply> run_call(const SetAcl& request) {
  const std::string name{get_acl_xattr_name(request.kind)};
  if (request.acl.empty()) return convert_result(::removexattr(get_path(request), name.c_str()));
  const std::string value = encode_acl_xattr(normalize_acl(request.acl));
  return convert_result(::setxattr(get_path(request), name.c_str(), value.data(), value.size(), 0));
}
Result<AnyReply> run_call(const Access& request) {
  return convert_result(::faccessat(AT_FDCWD, get_path(request), static_cast<int>(request.mask), AT_EACCESS),
                        AccessReply{});
}
Result<AnyReply> run_call(const Chmod& request) {
  return convert_result(::chmod(get_path(request), request.mode));
}
Result<AnyReply> run_call(const Chown& request) {
  return convert_result(::fchownat(AT_FDCWD, get_path(request), request.uid.value_or(-1),
                                   request.gid.value_or(-1), get_follow_flags(request)));
}
Result<AnyReply> run_call(const SetSize& request) {
  return convert_result(::truncate(get_path(request), static_cast<off_t>(request.size)));
}
Result<AnyReply> run_call(const SetTimes& request) {
  const std::array times{convert_time_update(request.atime), convert_time_update(request.mtime)};
  return convert_result(::utimensat(AT_FDCWD, get_path(request), times.data(), get_follow_flags(request)));
}
Result<AnyReply> run_call(const SetXattr& request) {
  const int flags =
      std::array<int, 3>{0, XATTR_CREATE, XATTR_REPLACE}.at(std::to_underlying(request.condition));
  return convert_result(
      ::setxattr(get_path(request), request.name.c_str(), request.value.data(), request.value.size(), flags));
}
Result<AnyReply> run_call(const GetXattr& request) {
  const auto value = read_bytes(std::bind_front(::getxattr, get_path(request), request.name.c_str()));
  if (!value) return std::unexpected(value.error());
  return GetXattrReply{*value};
}
Result<AnyReply> run_call(const RemoveXattr& request) {
  return convert_result(::removexattr(get_path(request), request.name.c_str()));
}
Result<AnyReply> run_call(const ListXattr& request) {
  const auto bytes = read_bytes(std::bind_front(::listxattr, get_path(request)));
  if (!bytes) return std::unexpected(bytes.error());
  ListXattrReply reply;
  std::istringstream stream{*bytes};
  for (std::string name; std::getline(stream, name, '\0');) {
    // A stat has the ACLs.
    if (name != "security.selinux" && !parse_acl_xattr_name(name)) reply.names.push_back(name);
  }
  return reply;
}
Result<AnyReply> run_call(const Unlink& request) { return convert_result(::unlink(get_path(request))); }
Result<AnyReply> run_call(const Rmdir& request) { return convert_result(::rmdir(get_path(request))); }
Result<AnyReply> run_call(const Readlink& request) {
  const auto target = read_bytes(std::bind_front(::readlink, get_path(request)));
  if (!target) return std::unexpected(target.error());
  return ReadlinkReply{*target};
}
Result<AnyReply> run_call(const Rename& request) {
  return convert_result(::renameat2(
      AT_FDCWD, get_path(request), AT_FDCWD, request.new_location.path.c_str(),
      (request.no_replace ? RENAME_NOREPLACE : 0) | (request.should_exchange ? RENAME_EXCHANGE : 0)));
}

/// CAP_FOWNER lifts the check of fs.protected_hardlinks, which the library lacks, and no other check of link.
Result<AnyReply> run_call(const Link& request) {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
  require_success(::syscall(SYS_capget, &header, capabilities.data()), "capget");
  capabilities[0].effective |= 1U << CAP_FOWNER;
  require_success(::syscall(SYS_capset, &header, capabilities.data()), "capset");
  return convert_result(::link(get_path(request), request.new_location.path.c_str()));
}

Result<AnyReply> run_call(const List& request) {
  const std::unique_ptr<DIR, int (*)(DIR*)> directory{::opendir(get_path(request)), ::closedir};
  if (!directory) return convert_errno();
  ListReply reply;
  while (const dirent* entry = ::readdir(directory.get())) {
    const std::string name{entry->d_name};
    if (name == "." || name == "..") continue;
    const Attributes all =
        convert_stat({.st_ino = entry->d_ino, .st_mode = static_cast<mode_t>(DTTOIF(entry->d_type))});
    reply.entries.push_back({name, {.inode = all.inode, .type = all.type}});
  }
  return reply;
}

Result<AnyReply> run_call(const auto& /*request*/) {
  throw std::invalid_argument{"the request has no system call"};
}

/// The raw system calls change only this thread; the C library's wrappers would change all threads.
void enter_root(const std::filesystem::path& root, const Credentials& credentials) {
  require_success(::unshare(CLONE_FS), "unshare");
  require_success(::chroot(root.c_str()), "chroot");
  require_success(::chdir("/"), "chdir");
  ::umask(0);
  const std::vector<gid_t>& gids = credentials.supplementary_gids;
  require_success(::syscall(SYS_setgroups, gids.size(), gids.data()), "setgroups");
  require_success(::syscall(SYS_setresgid, -1, credentials.gid, -1), "setresgid");
  require_success(::syscall(SYS_setresuid, -1, credentials.uid, -1), "setresuid");
}

}  // namespace

bool can_call_kernel(const std::filesystem::path& root) {
  try {
    for (const char* name : {"user.probe", "trusted.probe"}) {
      if (!call_kernel(root, {}, SetXattr{"/", name}) || !call_kernel(root, {}, RemoveXattr{"/", name}))
        return false;
    }
    return call_kernel(root, {.uid = 1000, .gid = 100}, Access{"/"}).has_value();
  } catch (const std::system_error&) {
    return false;
  }
}

Result<AnyReply> call_kernel(const std::filesystem::path& root, const Credentials& credentials,
                             const AnyRequest& request) {
  const auto call_in_root = [&] {
    enter_root(root, credentials);
    return std::visit([](const auto& typed) { return run_call(typed); }, request);
  };
  return std::async(std::launch::async, call_in_root).get();
}

Attributes convert_stat(const struct stat& status) {
  const auto convert_time = [](timespec time) { return time.tv_sec * second_ns + time.tv_nsec; };
  Attributes attributes{.inode = InodeId{status.st_ino}, .type = get_file_type(status.st_mode)};
  attributes.ownership =
      OwnershipGroup{status.st_uid, status.st_gid, static_cast<std::uint16_t>(status.st_mode & 07777U)};
  attributes.link = LinkGroup{S_ISDIR(status.st_mode) ? 1 : static_cast<std::uint32_t>(status.st_nlink)};
  attributes.size = SizeGroup{static_cast<std::uint64_t>(status.st_size), convert_time(status.st_mtim),
                              convert_time(status.st_atim)};
  return attributes;
}

}  // namespace fieldlock::differential
