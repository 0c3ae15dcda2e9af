#include "campaign/file_lock_clients.h"

#include <deque>
#include <iostream>
#include <thread>

#include "campaign/lock_holds.h"
#include "campaign/recorded_session.h"
#include "cluster/support/take_value.h"
#include "fieldlock/file_locks.h"
#include "server/locking/file_lock_options.h"
#include "simulation/world.h"

namespace fieldlock::campaign {
namespace {

using simulation::Random;
using std::chrono::milliseconds;

constexpr std::uint32_t session_count = 2;
constexpr std::uint32_t owners_per_session = 3;
constexpr std::uint32_t file_count = 2;
/// No call on a healthy cluster may reach this timeout, which exceeds a lock lease and all other holds.
constexpr milliseconds long_timeout = 60s;
constexpr Duration confirmation_interval = 100ms;
/// A lease is renewed after a fifth of its duration.
constexpr Duration min_renewed_validity = FileLockOptions{}.min_lease_duration * 3 / 4;

/// The state that the owners of one process share.
struct SharedState {
  std::vector<InodeId> files;
  std::ofstream holds;
  std::mutex mutex;  ///< Guards `holds`.
  std::atomic<bool> is_cluster_healthy = false;
  std::atomic<bool> has_failure = false;
};

Status get_status(const auto& result) { return result ? Status::ok : result.error().status; }

class LockOwner {
 public:
  LockOwner(SharedState& state, Client& client, std::uint64_t number, std::uint64_t seed)
      : state_(state), locks_(client), number_(number), random_(seed) {}

  void run_until_healthy() {
    while (!state_.is_cluster_healthy) {
      const Status status =
          hold_lock(draw_lock(), random_.draw_percent(70), random_.pick<milliseconds>({3ms, 150ms, 2s, 15s}),
                    random_.draw_duration(0s, random_.draw_percent(5) ? 4s : 10ms));
      if (status != Status::ok) std::this_thread::sleep_for(random_.draw_duration(0s, 20ms));
    }
    for (const InodeId inode : state_.files) {
      const Status status =
          hold_lock({.inode = inode, .owner = number_}, /*should_wait=*/true, long_timeout, 0s);
      if (status != Status::ok) report_failure("a lock on the healthy cluster", status);
    }
  }

 private:
  FileLock draw_lock() {
    FileLock lock{.inode = random_.pick_from(state_.files),
                  .mode = random_.draw_percent(70) ? FileLockMode::exclusive : FileLockMode::shared,
                  .kind = random_.draw_percent(30) ? FileLockKind::flock : FileLockKind::range,
                  .owner = number_};
    if (lock.kind == FileLockKind::range) {
      lock.start = random_.draw_below(8);
      lock.length = random_.draw_below(5);
    }
    return lock;
  }

  /// Returns the status of the acquisition.
  Status hold_lock(const FileLock& lock, bool should_wait, milliseconds timeout, Duration duration) {
    const Status status = get_status(locks_.set_lock(lock, should_wait, {.timeout = timeout}));
    if (status != Status::ok) {
      // An owner that waits holds nothing, so it is in no cycle and has nothing to lose.
      if (status != Status::busy && status != Status::retry && status != Status::unknown)
        report_failure("a lock", status);
      return status;
    }
    LockHold hold{lock, read_history_time_ns()};
    confirm_hold(hold, duration);
    const std::int64_t release_ns = read_history_time_ns();
    const Status release_status = release_lock(lock);
    hold.is_lost = hold.is_lost || release_status == Status::lock_lost;
    hold.end_ns = release_status == Status::ok ? release_ns : std::min(hold.end_ns, release_ns);
    const std::lock_guard guard{state_.mutex};
    state_.holds << format_lock_hold(hold) << '\n';
    return status;
  }

  /// Keeps `hold` for `duration`, and raises its end_ns to each time until which the library promises it.
  /// While renewals are overdue it keeps `hold` too, so that an early expiry overlaps with it.
  void confirm_hold(LockHold& hold, Duration duration) {
    const TimePoint end_time = BootClock::now() + duration;
    while (true) {
      const std::int64_t call_start_ns = read_history_time_ns();
      const auto validity = locks_.confirm_locks(hold.lock, {.timeout = 2s});
      if (validity) hold.end_ns = std::max(hold.end_ns, call_start_ns + validity->count());
      hold.is_lost = get_status(validity) == Status::lock_lost;
      if (get_status(validity) == Status::no_locks) return report_failure("a confirmation", Status::no_locks);
      const bool is_overdue = validity.value_or(0s) < min_renewed_validity && !state_.is_cluster_healthy;
      const Duration remaining = is_overdue ? confirmation_interval : end_time - BootClock::now();
      if (hold.is_lost || remaining <= 0s) return;
      std::this_thread::sleep_for(std::min(remaining, confirmation_interval));
    }
  }

  /// Returns the status of the first attempt. Only that one shows whether the lock lasted until its start.
  Status release_lock(FileLock lock) {
    lock.mode = FileLockMode::unlocked;
    const auto send_unlock = [&] {
      return get_status(locks_.set_lock(lock, /*should_wait=*/false, {.timeout = long_timeout}));
    };
    const Status first_status = send_unlock();
    for (Status status = first_status; status != Status::ok && status != Status::lock_lost;
         status = send_unlock()) {
      if (status == Status::unknown && !state_.is_cluster_healthy) continue;
      report_failure("an unlock", status);
      break;
    }
    return first_status;
  }

  void report_failure(std::string_view call, Status status) {
    fmt::print(stderr, "owner {}: {} ended with {}\n", number_, call, get_status_name(status));
    state_.has_failure = true;
  }

  SharedState& state_;
  FileLocks locks_;
  std::uint64_t number_;
  Random random_;
};

/// Each file is in a directory of its own, so that the files have different authorities.
InodeId find_or_create_file(RecordedSession& session, std::uint32_t index) {
  const std::string directory = fmt::format("/locks-{}", index);
  const CallOptions options{.timeout = long_timeout};
  session.execute_request(Mkdir{directory}, options);
  session.execute_request(Create{directory + "/file"}, options);
  return std::get<StatReply>(take_value(session.execute_request(Stat{directory + "/file"}, options).result))
      .attributes.inode;
}

}  // namespace

std::filesystem::path get_lock_holds_path(std::filesystem::path history_path) {
  return history_path.replace_extension("locks");
}

bool run_file_lock_clients(const RandomClientOptions& options) {
  Random random{options.seed};
  const Cluster cluster = take_value(Cluster::open(options.config_path));
  SharedState state{.holds = std::ofstream{get_lock_holds_path(options.history_path)}};
  HistoryFile history{options.history_path};
  RecordedSession setup{take_value(cluster.open_session()), options.process_index + 1, history};
  for (std::uint32_t index = 0; index < file_count; ++index)
    state.files.push_back(find_or_create_file(setup, index));
  std::cout << "started\n" << std::flush;

  std::deque<Client> clients;
  std::vector<std::jthread> threads;
  while (clients.size() < session_count) {
    Client& client = clients.emplace_back(take_value(cluster.open_session()));
    for (std::uint32_t count = 0; count < owners_per_session; ++count) {
      const std::uint64_t number =
          (options.process_index * session_count * owners_per_session) + threads.size();
      threads.emplace_back(&LockOwner::run_until_healthy,
                           LockOwner{state, client, number, random.draw_seed()});
    }
  }
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  state.is_cluster_healthy = true;
  threads.clear();
  return state.holds.flush() && !state.has_failure;
}

}  // namespace fieldlock::campaign
