#pragma once

#include <vector>

#include "history/call.h"

namespace fieldlock::history {

/// Requires that a directory's ctime never decreases between successive stats, and its mtime only through
/// `set_times`. `subjects` is Sweep::get_subjects. See CheckOptions for `max_request_delay_ns`.
void check_directory_times(const std::vector<Call>& calls, const std::vector<InodeId>& subjects,
                           std::int64_t max_request_delay_ns, Report& report);

}  // namespace fieldlock::history
