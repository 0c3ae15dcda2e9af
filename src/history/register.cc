#include "history/register.h"

#include <algorithm>

namespace fieldlock::history {

void Register::supersede(CallIndex writer, Time last_start, Time first_end, Time now) {
  std::vector<Version*> older;
  visit_candidates(first_end, [&](Version& version) {
    if (version.writer != writer && version.first_end < last_start) older.push_back(&version);
  });
  for (Version* version : older) expire(*version, first_end, now);
}

void Register::expire(Version& version, Time expiry, Time now) {
  version.expiry = std::min(version.expiry, expiry);
  if (version.retired_time != max_time) return;
  version.retired_time = now;
  std::erase(live_, &version);
  retired_.push_back(&version);
}

}  // namespace fieldlock::history
