// The functions of the C library that `fieldlock run` replaces. Each makes its call beneath a directory
// alias, so that it does not queue for the kernel's lock of the directory. If there is no alias, or that call
// has failed without an effect, it makes the original call. docs/design/aliases.md has the rules.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <type_traits>

#include "preload/open_alias.h"

namespace fieldlock::preload {
namespace {

/// The definition of a function that this library hides.
template <class Function>
class NextFunction {
 public:
  constexpr explicit NextFunction(const char* name) : name_(name) {}

  Function* find_address() {
    if (address_ == nullptr) address_ = reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name_));
    return address_;
  }
  auto operator()(auto... arguments) { return find_address()(arguments...); }

 private:
  const char* name_;
  std::atomic<Function*> address_ = nullptr;
};

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
constinit NextFunction<int(int, const char*, int, ...)> next_openat{"openat"};
constinit NextFunction<int(const char*, int, ...)> next_open{"open"};
constinit NextFunction<FILE*(const char*, const char*)> next_fopen{"fopen"};
constinit NextFunction<int(char*, int, int)> next_mkostemps{"mkostemps"};
constinit NextFunction<int(int, const char*, int, const char*)> next_renameat{"renameat"};
constinit NextFunction<int(int, const char*, int, const char*, unsigned)> next_renameat2{"renameat2"};
constinit NextFunction<int(const char*, const char*)> next_rename{"rename"};
constinit NextFunction<int(int, const char*, int)> next_unlinkat{"unlinkat"};
constinit NextFunction<int(const char*)> next_unlink{"unlink"};
constinit NextFunction<int(const char*)> next_remove{"remove"};
constinit NextFunction<int(int, const char*, mode_t)> next_mkdirat{"mkdirat"};
constinit NextFunction<int(const char*, mode_t)> next_mkdir{"mkdir"};
constinit NextFunction<int(int, const char*, int, const char*, int)> next_linkat{"linkat"};
constinit NextFunction<int(const char*, const char*)> next_link{"link"};
constinit NextFunction<int(const char*, int, const char*)> next_symlinkat{"symlinkat"};
constinit NextFunction<int(const char*, const char*)> next_symlink{"symlink"};
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

/// dlsym is not async-signal-safe. Only a constructor of another library can make an earlier call.
[[gnu::constructor]] void find_next_functions() {
  [](auto&... functions) {
    (functions.find_address(), ...);
  }(next_openat, next_open, next_fopen, next_mkostemps, next_renameat, next_rename, next_unlinkat,
    next_unlink, next_remove, next_mkdirat, next_mkdir, next_linkat, next_link, next_symlinkat, next_symlink);
  // musl and glibc before 2.28 lack this one, and the program must not see that error.
  if (next_renameat2.find_address() == nullptr) ::dlerror();  // NOLINT(concurrency-mt-unsafe)
}

/// How the call beneath an alias differs from the original one.
struct Differences {
  bool is_made_exclusive = false;  ///< So it never opens an existing file, a symlink or a mount point.
  bool uses_proc_path = false;
};

/// Each of these errors proves that nothing has changed, and may differ from that of the original call. After
/// any other, such as ETIMEDOUT, a second call could apply the change twice.
bool needs_original_call(int error_number, Differences differences) {
  switch (error_number) {
    case EXDEV:  // The mount's refusal.
    case EACCES:
    case EPERM:
    case EMFILE:
    case ENFILE:
    case ESTALE:
      return true;
    case EEXIST:
      return differences.is_made_exclusive;
    case ENOENT:
    case ENOTDIR:
      return differences.uses_proc_path;
    default:
      return false;
  }
}

template <class Value>
constexpr Value failure = Value{-1};
template <>
constexpr FILE* failure<FILE*> = nullptr;

/// `call_alias` takes an OpenAlias. Both calls return a `failure` and set errno if they fail.
template <class OriginalCall>
auto change_name(int directory, const char* path, Differences differences, auto call_alias,
                 OriginalCall call_original) {
  using Value = std::invoke_result_t<OriginalCall>;
  // Without O_EXCL, a create fails with ESTALE if it loses two races for its name. Without aliases, the
  // kernel's lock excludes the races within one mount.
  constexpr int max_race_count = 100;
  const int saved_errno = errno;
  int remaining_attempt_count = 1;
  if (const OpenAlias alias{directory, path}; alias.is_open()) {
    const Value result = call_alias(alias);
    if (result != failure<Value> || !needs_original_call(errno, differences)) return result;
    if (differences.is_made_exclusive) remaining_attempt_count = max_race_count;
  } else if (alias.get_timeout_error() != 0) {
    errno = alias.get_timeout_error();
    return failure<Value>;
  }
  while (true) {
    errno = saved_errno;
    const Value result = call_original();
    if (result != failure<Value> || errno != ESTALE || --remaining_attempt_count == 0) return result;
  }
}

int open_file(int directory, const char* path, int flags, mode_t mode, auto call_original) {
  if ((flags & (O_CREAT | O_PATH | O_DIRECTORY)) != O_CREAT) return call_original();
  return change_name(
      directory, path, {.is_made_exclusive = (flags & O_EXCL) == 0},
      [=](const OpenAlias& alias) {
        return next_openat(alias.get_descriptor(), alias.get_name(), flags | O_EXCL, mode);
      },
      call_original);
}

FILE* open_stream(const char* path, const char* mode) {
  const auto call_original = [=] { return next_fopen(path, mode); };
  if (mode[0] != 'w' && mode[0] != 'a') return call_original();
  // glibc reads 7 characters of a mode.
  std::array<char, 8> exclusive_mode{mode[0], 'x'};
  Differences differences{.is_made_exclusive = true, .uses_proc_path = true};
  for (std::size_t index = 1; mode[index] != '\0'; ++index) {
    if (mode[index] == ',' || index + 2 == exclusive_mode.size()) return call_original();
    if (mode[index] == 'x') differences.is_made_exclusive = false;
    exclusive_mode[index + 1] = mode[index];
  }
  return change_name(
      AT_FDCWD, path, differences,
      [&](const OpenAlias& alias) {
        return next_fopen(alias.make_proc_path().data(), exclusive_mode.data());
      },
      call_original);
}

int create_temporary_file(char* pattern, int suffix_length, int flags) {
  const auto call_original = [=] { return next_mkostemps(pattern, suffix_length, flags); };
  constexpr int random_character_count = 6;
  const std::size_t length = measure_path(pattern);
  const auto name_length = static_cast<int>(length - find_name_index(pattern, length));
  if (suffix_length > name_length - random_character_count) return call_original();
  const auto call_alias = [=](const OpenAlias& alias) {
    OpenAlias::ProcPath path = alias.make_proc_path();
    const int descriptor = next_mkostemps(path.data(), suffix_length, flags);
    if (descriptor < 0) return descriptor;
    const char* const name = path.data() + measure_path(path.data()) - name_length;
    for (int index = 0; index < name_length; ++index) pattern[length - name_length + index] = name[index];
    return descriptor;
  };
  return change_name(AT_FDCWD, pattern, {.uses_proc_path = true}, call_alias, call_original);
}

/// Returns the last component of `target` if all that precedes it equals that of `source`, or else null.
const char* find_sibling_name(const char* source, const char* target) {
  const std::size_t target_length = measure_path(target);
  const std::size_t name_index = find_name_index(target, target_length);
  if (name_index == target_length || name_index != find_name_index(source, measure_path(source)))
    return nullptr;
  for (std::size_t index = 0; index < name_index; ++index) {
    if (source[index] != target[index]) return nullptr;
  }
  return target + name_index;
}

/// Between two directories, a rename takes a lock of the whole mount even beneath aliases.
int rename_file(int source_directory, const char* source, int target_directory, const char* target,
                unsigned flags, auto call_original) {
  const char* const target_name =
      source_directory == target_directory ? find_sibling_name(source, target) : nullptr;
  if (target_name == nullptr) return call_original();
  const auto call_alias = [=](const OpenAlias& alias) {
    const int directory = alias.get_descriptor();
    return flags == 0 ? next_renameat(directory, alias.get_name(), directory, target_name)
                      : next_renameat2(directory, alias.get_name(), directory, target_name, flags);
  };
  return change_name(source_directory, source, {}, call_alias, call_original);
}

int unlink_file(int directory, const char* path, auto call_original) {
  return change_name(
      directory, path, {},
      [](const OpenAlias& alias) { return next_unlinkat(alias.get_descriptor(), alias.get_name(), 0); },
      call_original);
}

int make_directory(int directory, const char* path, mode_t mode, auto call_original) {
  return change_name(
      directory, path, {},
      [=](const OpenAlias& alias) { return next_mkdirat(alias.get_descriptor(), alias.get_name(), mode); },
      call_original);
}

int link_file(int source_directory, const char* source, int directory, const char* path, int flags,
              auto call_original) {
  const auto call_alias = [=](const OpenAlias& alias) {
    return next_linkat(source_directory, source, alias.get_descriptor(), alias.get_name(), flags);
  };
  return change_name(directory, path, {}, call_alias, call_original);
}

int make_symlink(const char* target, int directory, const char* path, auto call_original) {
  return change_name(
      directory, path, {},
      [=](const OpenAlias& alias) {
        return next_symlinkat(target, alias.get_descriptor(), alias.get_name());
      },
      call_original);
}

mode_t read_mode_argument(int flags, std::va_list arguments) {
  return (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(arguments, mode_t) : 0;
}

}  // namespace

extern "C" {

int open(const char* path, int flags, ...) {
  std::va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = read_mode_argument(flags, arguments);
  va_end(arguments);
  return open_file(AT_FDCWD, path, flags, mode, [=] { return next_open(path, flags, mode); });
}

int openat(int directory, const char* path, int flags, ...) {
  std::va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = read_mode_argument(flags, arguments);
  va_end(arguments);
  return open_file(directory, path, flags, mode, [=] { return next_openat(directory, path, flags, mode); });
}

int creat(const char* path, mode_t mode) {
  constexpr int flags = O_CREAT | O_WRONLY | O_TRUNC;
  return open_file(AT_FDCWD, path, flags, mode, [=] { return next_open(path, flags, mode); });
}

FILE* fopen(const char* path, const char* mode) { return open_stream(path, mode); }

int mkstemp(char* pattern) { return create_temporary_file(pattern, 0, 0); }
int mkostemp(char* pattern, int flags) { return create_temporary_file(pattern, 0, flags); }
int mkstemps(char* pattern, int suffix_length) { return create_temporary_file(pattern, suffix_length, 0); }
int mkostemps(char* pattern, int suffix_length, int flags) {
  return create_temporary_file(pattern, suffix_length, flags);
}

int rename(const char* source, const char* target) noexcept {
  return rename_file(AT_FDCWD, source, AT_FDCWD, target, 0, [=] { return next_rename(source, target); });
}

int renameat(int source_directory, const char* source, int target_directory, const char* target) noexcept {
  return rename_file(source_directory, source, target_directory, target, 0,
                     [=] { return next_renameat(source_directory, source, target_directory, target); });
}

int renameat2(int source_directory, const char* source, int target_directory, const char* target,
              unsigned flags) noexcept {
  if (next_renameat2.find_address() == nullptr) {
    errno = ENOSYS;
    return -1;
  }
  return rename_file(source_directory, source, target_directory, target, flags, [=] {
    return next_renameat2(source_directory, source, target_directory, target, flags);
  });
}

int unlink(const char* path) noexcept {
  return unlink_file(AT_FDCWD, path, [=] { return next_unlink(path); });
}

int unlinkat(int directory, const char* path, int flags) noexcept {
  const auto call_original = [=] { return next_unlinkat(directory, path, flags); };
  return flags == 0 ? unlink_file(directory, path, call_original) : call_original();
}

int remove(const char* path) noexcept {
  return unlink_file(AT_FDCWD, path, [=] { return next_remove(path); });
}

int mkdir(const char* path, mode_t mode) noexcept {
  return make_directory(AT_FDCWD, path, mode, [=] { return next_mkdir(path, mode); });
}

int mkdirat(int directory, const char* path, mode_t mode) noexcept {
  return make_directory(directory, path, mode, [=] { return next_mkdirat(directory, path, mode); });
}

int link(const char* source, const char* path) noexcept {
  return link_file(AT_FDCWD, source, AT_FDCWD, path, 0, [=] { return next_link(source, path); });
}

int linkat(int source_directory, const char* source, int directory, const char* path, int flags) noexcept {
  return link_file(source_directory, source, directory, path, flags,
                   [=] { return next_linkat(source_directory, source, directory, path, flags); });
}

int symlink(const char* target, const char* path) noexcept {
  return make_symlink(target, AT_FDCWD, path, [=] { return next_symlink(target, path); });
}

int symlinkat(const char* target, int directory, const char* path) noexcept {
  return make_symlink(target, directory, path, [=] { return next_symlinkat(target, directory, path); });
}

static_assert(sizeof(long) == sizeof(off64_t), "only a 64-bit platform has equal large-file functions");
[[gnu::alias("open")]] int open64(const char*, int, ...);
[[gnu::alias("openat")]] int openat64(int, const char*, int, ...);
[[gnu::alias("creat")]] int creat64(const char*, mode_t);
[[gnu::alias("fopen")]] FILE* fopen64(const char*, const char*);
[[gnu::alias("mkstemp")]] int mkstemp64(char*);
[[gnu::alias("mkostemp")]] int mkostemp64(char*, int);
[[gnu::alias("mkstemps")]] int mkstemps64(char*, int);
[[gnu::alias("mkostemps")]] int mkostemps64(char*, int, int);

}  // extern "C"

}  // namespace fieldlock::preload
