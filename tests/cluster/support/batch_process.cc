#include "cluster/support/batch_process.h"

#include <stdexcept>

namespace fieldlock {

BatchProcess::BatchProcess(const std::filesystem::path& client_config_path)
    : ChildProcess({get_executable_path("fieldlock"), "batch", "--config", client_config_path}) {}

void BatchProcess::send_request(const nlohmann::json& request) { write_input(request.dump() + "\n"); }

nlohmann::json BatchProcess::receive_reply(Duration timeout) {
  const auto line = read_line(timeout);
  if (!line) throw std::runtime_error("`fieldlock batch` exited, or sent no reply before the timeout");
  return nlohmann::json::parse(*line);
}

nlohmann::json BatchProcess::call(const nlohmann::json& request) {
  send_request(request);
  return receive_reply();
}

}  // namespace fieldlock
