#pragma once

// What one loop reports to the Inspector, and how the reports of all loops combine into that of their server.

#include <map>
#include <vector>

#include "server/maintenance/inspection/inspected_loop.h"

namespace fieldlock {

inline constexpr std::size_t max_page_session_count = 4096;

struct LoopMetrics {
  SessionMetrics sessions;
  Counters::HistogramMap histograms;
};

// These run on `loop`.
[[nodiscard]] PeerAnswer answer_on_loop(const InspectedLoop& loop, const PeerQuery& query);
[[nodiscard]] ServerActivity summarize_activity(const InspectedLoop& loop, const ActivityWindow& window);

// Each argument has one element for each loop.
[[nodiscard]] PeerAnswer merge_answers(const std::vector<PeerAnswer>& answers);
[[nodiscard]] ServerActivity merge_activities(const std::vector<ServerActivity>& activities);
[[nodiscard]] LoopMetrics merge_metrics(const std::vector<LoopMetrics>& metrics);
/// Each list has the first max_page_session_count + 1 sessions of its loop, or all.
[[nodiscard]] SessionPage merge_session_lists(std::vector<SessionList> lists);

}  // namespace fieldlock
