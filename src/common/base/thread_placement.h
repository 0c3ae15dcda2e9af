#pragma once

// Assigns the threads of a process to cores and scheduling classes. A request crosses several event loops and
// a journal sync, and waits whenever one of those threads waits for a core. The kernel also continues a disk
// flush on the core that submitted it, so a loaded event loop there delays every journal on that disk.
// journal/thread-placement.md has the measurements.

#include <cstddef>
#include <cstdint>

namespace fieldlock {

/// The node's loop, and one each for peers and clients.
constexpr std::size_t max_server_loop_count = 3;

enum class ThreadRole : std::uint8_t {
  event_loop,  ///< Real-time priority, on the first half of the cores.
  generator,   ///< A load generator's event loop: real-time priority, on the third quarter.
  dispatcher,  ///< A load generator's source of arrivals: real-time priority, on the seventh eighth.
  journal,     ///< Real-time priority, on the last eighth of the cores.
  worker,      ///< Normal priority, on the second half; on the last quarter if the loops fill their half.
  background,  ///< A lower priority, on the second half.
};

/// The cores [begin, end), counted among those that the process may use.
struct CoreRange {
  std::size_t begin = 0;
  std::size_t end = 0;
};

/// `core_count` must be at least 4. Beside few event loops, workers and background threads avoid the
/// journal's cores if that leaves them two.
[[nodiscard]] CoreRange get_core_range(ThreadRole role, std::size_t core_count, std::size_t event_loop_count);

/// The position of a server among those of its host.
struct HostPosition {
  std::size_t server_index = 0;
  std::size_t server_count = 1;
};

/// Returns the cores of one server's journal. Many journals get one fixed core each, and use few cores,
/// because migrations and wakeups of idle cores would cost them as much as their work.
[[nodiscard]] CoreRange get_journal_core_range(std::size_t core_count, HostPosition position);

/// Returns the number of cores that the process could use when it started.
[[nodiscard]] std::size_t get_usable_core_count();

/// Turns placement on, unless the host's `event_loop_count` loops need more than half of the cores or the
/// process may not use real-time priority. Returns whether it is on. Call it before any thread starts.
bool enable_thread_placement(std::size_t event_loop_count, HostPosition position = {});

/// Keeps the calling thread, and those that it starts, off the cores of the event loops and the journals of
/// local servers. The kernel often wakes a thread on such a core, where it then waits behind a real-time
/// thread.
void avoid_server_cores();

/// An event loop calls this in each iteration. It sleeps briefly if the thread has real-time priority and
/// would otherwise exceed its RealtimeBudget.
void pause_within_realtime_budget();

/// Applies `role` to the calling thread; threads that it starts inherit that. Without placement, it only
/// lowers the priority of a background thread.
void place_thread(ThreadRole role);

}  // namespace fieldlock
