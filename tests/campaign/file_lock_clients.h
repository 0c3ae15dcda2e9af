#pragma once

#include "campaign/random_clients.h"

namespace fieldlock::campaign {

[[nodiscard]] std::filesystem::path get_lock_holds_path(std::filesystem::path history_path);

/// Takes and releases conflicting file locks until standard input ends, and writes each LockHold to
/// get_lock_holds_path. Prints a line when the files exist. Returns false if a call had an impossible result,
/// or if an owner could not lock a whole file after the end of the input.
[[nodiscard]] bool run_file_lock_clients(const RandomClientOptions& options);

}  // namespace fieldlock::campaign
