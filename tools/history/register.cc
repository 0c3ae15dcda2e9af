#include "history/register.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <functional>
#include <map>

namespace fieldlock::history {

void Register::supersede(CallIndex writer, Time last_start, Time first_end, Time now) {
  std::vector<Version*> older;
  visit_candidates(first_end, [&](Version& version) {
    if (version.writer != writer && version.first_end < last_start) older.push_back(&version);
  });
  for (Version* version : older) expire(*version, first_end, now);
}

void Register::withdraw_alternatives(const Version& written, Time now) {
  // An open writer withdraws them itself when it commits.
  if (!written.is_committed || live_.size() == 1) return;
  for (Version* version : std::vector{live_}) {
    if (version != &written && version->writer == written.writer) expire(*version, min_time, now);
  }
}

void Register::expire_unseen(std::span<Version* const> seen, Time since, Time now) {
  for (Version* version : std::vector{live_}) {
    if (version->first_end < since && std::ranges::count(seen, version) == 0) expire(*version, now, now);
  }
}

std::vector<Version*> Register::list_underived(CallIndex writer, Time start) const {
  std::vector<Version*> derived;
  std::vector<Version*> others;
  visit_candidates(
      start, [&](Version& version) { (version.writer == writer ? derived : others).push_back(&version); });
  if (derived.empty()) return {};
  std::map<std::reference_wrapper<const Links>, std::vector<Version*>, std::less<Links>> successors;
  for (Version* version : others) {
    for (const Links& links : version->old_links) successors[links].push_back(version);
  }
  absl::flat_hash_set<const Version*> reached;
  for (std::size_t index = 0; index < derived.size(); ++index) {
    const auto node = successors.extract(std::get<Links>(derived[index]->value));
    if (node.empty()) continue;
    for (Version* version : node.mapped()) {
      if (reached.insert(version).second) derived.push_back(version);
    }
  }
  std::erase_if(others, [&](const Version* version) { return reached.contains(version); });
  return others;
}

void Register::expire_underived(CallIndex writer, Time start, Time now) {
  if (live_.size() == 1) return;
  constexpr std::size_t max_recent_writer_count = 8;
  if (recent_writers_.size() == max_recent_writer_count) recent_writers_.erase(recent_writers_.begin());
  recent_writers_.emplace_back(writer, start);
  for (const auto& [recent_writer, recent_start] : recent_writers_) {
    for (Version* version : list_underived(recent_writer, recent_start)) {
      if (version->is_committed) expire(*version, now, now);
    }
  }
  if (std::ranges::all_of(live_, &Version::is_committed)) recent_writers_.clear();
}

void Register::expire(Version& version, Time expiry, Time now) {
  version.expiry = std::min(version.expiry, expiry);
  if (!version.is_live()) return;
  version.retired_time = now;
  std::erase(live_, &version);
  retired_.push_back(&version);
}

}  // namespace fieldlock::history
