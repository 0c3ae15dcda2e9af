#include "mount/directory_path/directory_token.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <csignal>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "common/config/files.h"
#include "common/net/random_seed.h"
#include "mount/directory_path/content_caller.h"
#include "mount/directory_path/directory_identity.h"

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

/// Returns the token that the servers have afterwards.
OrError<DirectoryToken> record_token(ContentCaller& caller, const DirectoryToken& previous_token,
                                     const DirectoryToken& token) {
  const Result<NamespaceDescription> description = caller.call(TokenReplacement{previous_token, token});
  if (!description) return make_failure("cannot record the token: {}", description.error().message);
  return description->token;
}

struct Proposal {
  DirectoryToken recorded_token;
  bool is_accepted = false;
};

/// With `should_exceed_all`, the new token's sequence also exceeds all those in `directory`.
OrError<Proposal> propose_token(const fs::path& directory, const DirectoryToken& previous_token,
                                bool should_exceed_all, ContentCaller& caller) {
  const OrError<TokenPaths> paths = list_tokens(directory);
  if (!paths) return std::unexpected(paths.error());
  const OrError<bool> is_overlay = is_on_overlay(directory);
  if (!is_overlay) return std::unexpected(is_overlay.error());
  const std::uint64_t previous_sequence =
      std::max(previous_token.sequence, should_exceed_all ? get_max_sequence(*paths) : 0);
  const DirectoryToken token{previous_sequence + 1, read_random_seed(), *is_overlay};
  if (const OrError<> result = create_marker(get_token_path(directory, token)); !result)
    return std::unexpected(result.error());
  const OrError<DirectoryToken> recorded = record_token(caller, previous_token, token);
  if (!recorded) return std::unexpected(recorded.error());
  if (*recorded != token) return Proposal{*recorded};
  for (const auto& [sequence, path] : *paths) {
    if (sequence < previous_sequence) ::unlink(path.c_str());
  }
  return Proposal{token, /*is_accepted=*/true};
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
                                      ContentCaller& caller) {
  if (const OrError<> result = check_not_frozen(directory); !result) return std::unexpected(result.error());
  // This changes nothing. Servers that are short of space refuse it, before each attempt has left a file.
  if (auto recorded = record_token(caller, previous_token, previous_token); recorded != previous_token)
    return recorded;
  // A restored cluster has no token, and its directory has those of the previous epoch.
  const OrError<Proposal> proposal =
      propose_token(directory, previous_token, /*should_exceed_all=*/previous_token.sequence == 0, caller);
  if (!proposal) return std::unexpected(proposal.error());
  return proposal->recorded_token;
}

OrError<> force_new_token(const fs::path& directory, DirectoryToken previous_token, ContentCaller& caller) {
  while (true) {
    // A higher sequence of another epoch would make has_token accept all clones of `directory`.
    const OrError<Proposal> proposal =
        propose_token(directory, previous_token, /*should_exceed_all=*/true, caller);
    if (!proposal) return std::unexpected(proposal.error());
    if (proposal->is_accepted) return {};
    previous_token = proposal->recorded_token;
  }
}

OrError<> check_not_frozen(const fs::path& directory) {
  if (is_frozen(directory)) return make_failure("{} is frozen, or does not respond", directory.string());
  return {};
}

}  // namespace fieldlock::mount
