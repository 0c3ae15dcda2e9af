#include "campaign/lock_holds.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "common/protocol/lock_ranges.h"

namespace fieldlock::campaign {
namespace {

bool is_conflict(const FileLock& first, const FileLock& second) {
  return first.inode == second.inode && first.kind == second.kind && first.owner != second.owner &&
         std::max(first.mode, second.mode) == FileLockMode::exclusive &&
         get_range(first).start < get_range(second).end && get_range(second).start < get_range(first).end;
}

}  // namespace

std::string format_lock_hold(const LockHold& hold) {
  const FileLock& lock = hold.lock;
  return fmt::format(
      "owner {} inode {} kind {} mode {} start {} length {} start_ns {} end_ns {} is_lost {:d}", lock.owner,
      std::to_underlying(lock.inode), std::to_underlying(lock.kind), std::to_underlying(lock.mode),
      lock.start, lock.length, hold.start_ns, hold.end_ns, hold.is_lost);
}

void read_lock_holds(const std::filesystem::path& path, std::vector<LockHold>& holds) {
  std::ifstream input{path};
  if (!input) throw std::runtime_error(fmt::format("cannot read {}", path.string()));
  for (std::string line; std::getline(input, line);) {
    std::istringstream fields{line};
    const auto read_field = [&] {
      std::string name;
      std::uint64_t value = 0;
      if (!(fields >> name >> value))
        throw std::runtime_error(fmt::format("{}: malformed line: {}", path.string(), line));
      return value;
    };
    LockHold& hold = holds.emplace_back();
    hold.lock.owner = read_field();
    hold.lock.inode = InodeId{read_field()};
    hold.lock.kind = static_cast<FileLockKind>(read_field());
    hold.lock.mode = static_cast<FileLockMode>(read_field());
    hold.lock.start = read_field();
    hold.lock.length = read_field();
    hold.start_ns = static_cast<std::int64_t>(read_field());
    hold.end_ns = static_cast<std::int64_t>(read_field());
    hold.is_lost = read_field() != 0;
  }
}

std::vector<std::string> find_overlapping_holds(std::vector<LockHold> holds) {
  std::erase_if(holds, [](const LockHold& hold) { return hold.end_ns <= hold.start_ns; });
  std::ranges::sort(holds, {}, &LockHold::start_ns);
  std::vector<std::string> messages;
  std::vector<LockHold> active;
  for (const LockHold& hold : holds) {
    std::erase_if(active, [&](const LockHold& earlier) { return earlier.end_ns <= hold.start_ns; });
    const auto conflict = std::ranges::find_if(
        active, [&](const LockHold& earlier) { return is_conflict(earlier.lock, hold.lock); });
    if (conflict != active.end()) {
      messages.push_back(
          fmt::format("file locks overlap: {}; {}", format_lock_hold(*conflict), format_lock_hold(hold)));
    }
    active.push_back(hold);
  }
  return messages;
}

}  // namespace fieldlock::campaign
