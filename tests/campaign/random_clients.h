#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace fieldlock::campaign {

struct RandomClientOptions {
  std::filesystem::path config_path;
  std::filesystem::path history_path;
  std::string workload_name;
  std::uint64_t seed = 0;
  std::uint32_t process_index = 0;  ///< Keeps the session ids of several processes distinct.
};

/// Sends the simulator's conflicting requests through the client library until standard input ends. Prints a
/// line when the initial tree exists. Returns false if a call after the end of the input got no answer.
[[nodiscard]] bool run_random_clients(const RandomClientOptions& options);

}  // namespace fieldlock::campaign
