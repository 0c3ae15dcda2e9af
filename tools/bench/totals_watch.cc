#include "bench/totals_watch.h"

namespace fieldlock::bench {

TotalsWatch::TotalsWatch(Service& service, const std::vector<std::string>& paths)
    : session_(service.open_session({})) {
  for (const std::string& path : paths) observations_[path] = {};
  thread_ = std::jthread{[this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      poll_paths();
      std::this_thread::sleep_for(10ms);
    }
  }};
}

TotalsWatch::Observations TotalsWatch::stop() {
  thread_ = {};
  poll_paths();
  return observations_;
}

void TotalsWatch::poll_paths() {
  for (auto& [path, observation] : observations_) {
    const TimePoint start = BootClock::now();
    const Result<AnyReply> result = session_->execute(Totals{path}, {});
    if (!result) continue;
    const RecursiveTotals& totals = std::get<TotalsReply>(*result).totals;
    if (observation.totals != totals)
      observation = {totals, BootClock::now(), start, observation.last_read_start};
    observation.last_read_start = start;
  }
}

}  // namespace fieldlock::bench
