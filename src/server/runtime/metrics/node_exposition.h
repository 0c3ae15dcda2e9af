#pragma once

#include "common/metrics/exposition_writer.h"
#include "server/maintenance/inspection/inspector.h"

namespace fieldlock {

void write_node_metrics(ExpositionWriter& writer, const NodeMetrics& metrics);

/// Returns why the server cannot do all its work, or an empty string if it can.
[[nodiscard]] std::string explain_unreadiness(const NodeMetrics& metrics);

}  // namespace fieldlock
