#include "mount/directory_token.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <charconv>
#include <csignal>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "common/config/files.h"
#include "common/net/random_seed.h"
#include "mount/content_caller.h"
#include "mount/directory_identity.h"

namespace fieldlock::mount {
namespace {

namespace fs = std::filesystem;

constexpr auto token_directory_name = "tokens";
constexpr auto absent_name = "freeze-probe";
constexpr Duration freeze_probe_timeout = 3s;

/// The paths of the tokens, by their sequence.
using TokenPaths = std::multimap<std::uint64_t, fs::path>;

fs::path get_token_path(const fs::path& directory, const DirectoryToken& token) {
  return directory / token_directory_name / fmt::format("{}-{:016x}", token.sequence, token.nonce);
}

OrError<TokenPaths> list_tokens(const fs::path& directory) {
  TokenPaths paths;
  std::error_code error;
  for (fs::directory_iterator entry{directory / token_directory_name, error}; !error && entry != end(entry);
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    std::uint64_t sequence = 0;
    std::from_chars(name.data(), name.data() + name.size(), sequence);
    paths.emplace(sequence, entry->path());
  }
  if (error && error != std::errc::no_such_file_or_directory)
    return make_failure("cannot read the tokens of {}: {}", directory.string(), error.message());
  return paths;
}

std::uint64_t get_max_sequence(const TokenPaths& paths) { return paths.empty() ? 0 : paths.rbegin()->first; }

OrError<bool> is_on_overlay(const fs::path& directory) {
  struct statfs status{};
  if (::statfs(directory.c_str(), &status) != 0) return make_file_failure("examine", directory);
  return status.f_type == OVERLAYFS_SUPER_MAGIC;
}

/// A frozen file system blocks even the removal of an absent name, and no signal ends that call. So the probe
/// has a thread of its own, and a process has at most one.
bool is_frozen(const fs::path& directory) {
  static std::mutex mutex;
  static std::future<void> probe;
  const std::scoped_lock lock{mutex};
  if (!probe.valid() || probe.wait_for(Duration{}) == std::future_status::ready) {
    std::packaged_task<void()> task{[path = directory / absent_name] {
      sigset_t signals{};
      ::sigfillset(&signals);
      ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
      ::unlink(path.c_str());
    }};
    probe = task.get_future();
    std::thread{std::move(task)}.detach();
  }
  return probe.wait_for(freeze_probe_timeout) != std::future_status::ready;
}

}  // namespace

OrError<bool> has_token(const fs::path& directory, const DirectoryToken& token) {
  if (token == DirectoryToken{}) return true;
  // An overlay shows the new tokens of its lower directory, but keeps its own writes.
  const OrError<bool> is_overlay = is_on_overlay(directory);
  if (!is_overlay) return is_overlay;
  if (*is_overlay != token.is_on_overlay) return false;
  // The client of a network file system then forgets its cached entries.
  for (const fs::path& path : {directory, directory / token_directory_name}) {
    struct statx status{};
    ::statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_MTIME, &status);
  }
  const fs::path path = get_token_path(directory, token);
  if (::access(path.c_str(), F_OK) == 0) return true;
  if (errno != ENOENT) return make_file_failure("examine", path);
  // A token is removed only once its second successor exists. Either copy can have a first successor that the
  // servers refused, but a second one follows only a first one that they accepted.
  const OrError<TokenPaths> paths = list_tokens(directory);
  if (!paths) return std::unexpected(paths.error());
  return get_max_sequence(*paths) > token.sequence + 1;
}

OrError<DirectoryToken> replace_token(const fs::path& directory, const DirectoryToken& previous_token,
                                      ContentCaller& caller, bool is_required) {
  if (is_frozen(directory)) return make_failure("{} is frozen, or does not respond", directory.string());
  const auto record_token = [&](const DirectoryToken& token) -> OrError<DirectoryToken> {
    const Result<NamespaceDescription> description = caller.call(TokenReplacement{previous_token, token});
    if (!description) return make_failure("cannot record the token: {}", description.error().message);
    return description->token;
  };
  // This changes nothing. Servers that are short of space refuse it, before each attempt has left a file.
  if (!is_required) {
    if (OrError<DirectoryToken> recorded = record_token(previous_token); recorded != previous_token)
      return recorded;
  }
  const OrError<TokenPaths> paths = list_tokens(directory);
  if (!paths) return std::unexpected(paths.error());
  const OrError<bool> is_overlay = is_on_overlay(directory);
  if (!is_overlay) return std::unexpected(is_overlay.error());
  // A restored cluster has no token, and its directory has those of the previous epoch.
  const std::uint64_t previous_sequence =
      previous_token.sequence != 0 ? previous_token.sequence : get_max_sequence(*paths);
  const DirectoryToken token{previous_sequence + 1, read_random_seed(), *is_overlay};
  if (const OrError<> result = create_marker(get_token_path(directory, token)); !result)
    return std::unexpected(result.error());
  if (OrError<DirectoryToken> recorded = record_token(token); recorded != token) return recorded;
  for (const auto& [sequence, path] : *paths) {
    if (sequence < previous_sequence) ::unlink(path.c_str());
  }
  return token;
}

}  // namespace fieldlock::mount
