#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "cluster/support/child_process.h"

namespace fieldlock {

/// A running `fieldlock batch`.
class BatchProcess : public ChildProcess {
 public:
  explicit BatchProcess(const std::filesystem::path& client_config_path);

  void send_request(const nlohmann::json& request);
  /// Returns the next reply. Throws std::runtime_error after `timeout`.
  nlohmann::json receive_reply(Duration timeout = default_timeout);
  /// Sends `request` and returns the next reply.
  nlohmann::json call(const nlohmann::json& request);
};

}  // namespace fieldlock
