#pragma once

namespace fieldlock::mount {

/// Returns whether this process may call open_by_handle_at, which needs CAP_DAC_READ_SEARCH.
[[nodiscard]] bool can_open_by_handle();

}  // namespace fieldlock::mount
