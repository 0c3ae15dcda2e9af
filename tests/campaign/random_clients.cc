#include "campaign/random_clients.h"

#include <deque>
#include <iostream>
#include <thread>

#include "campaign/recorded_session.h"
#include "cluster/support/take_value.h"
#include "simulation/request_generator.h"

namespace fieldlock::campaign {
namespace {

using simulation::Random;
using simulation::RequestGenerator;
using std::chrono::milliseconds;

constexpr std::uint32_t session_count = 2;
constexpr std::uint32_t final_step_count = 4;
/// No call on a healthy cluster may reach this timeout.
constexpr milliseconds long_timeout = 30s;

/// The state that the workers of one process share.
struct SharedState {
  template <class Function>
  auto use_generator(Function function) {
    const std::lock_guard lock{mutex};
    return std::invoke(function, generator);
  }

  RequestGenerator generator;
  std::mutex mutex;
  std::atomic<bool> is_cluster_healthy = true;
  std::atomic<bool> has_unanswered_call = false;
};

class Worker {
 public:
  Worker(SharedState& state, RecordedSession& session, std::uint64_t seed)
      : state_(state), session_(session), random_(seed) {}

  void run_request(AnyRequest request, const Credentials& credentials = {}) {
    for (;;) {
      const HistoryRecord record = execute_request(request, credentials);
      const auto* page = record.result ? std::get_if<ListReply>(&*record.result) : nullptr;
      if (get_record_status(record) == Status::exists) learn_existing_name(request);
      if (page == nullptr || !page->cursor) return;
      std::get<List>(request).cursor = *page->cursor;
    }
  }

  void run_mixed_step() {
    sleep_randomly(random_.pick<Duration>({1ms, 1ms, 40ms}));
    run_request(state_.use_generator(&RequestGenerator::draw_request),
                state_.use_generator(&RequestGenerator::draw_credentials));
  }

  void run_cached_read_step() {
    sleep_randomly(10ms);
    run_request(state_.use_generator(&RequestGenerator::draw_cacheable_read),
                state_.use_generator(&RequestGenerator::draw_credentials));
  }

  void run_lock_step() {
    sleep_randomly(state_.is_cluster_healthy ? 1ms : 3s);
    const Lock lock = state_.use_generator(&RequestGenerator::draw_lock);
    const bool is_locked = execute_request(lock, {}).result.has_value();
    for (std::uint64_t count = is_locked ? random_.draw_between(1, 4) : 0; count > 0; --count) {
      // Some holders outlast the lease that they keep after a waiter arrives.
      sleep_randomly(random_.draw_percent(5) ? 3s : 20ms);
      run_request(state_.use_generator([&](auto& generator) { return generator.draw_fenced_write(lock); }));
    }
    run_request(Unlock{lock.location, lock.groups});
  }

 private:
  void sleep_randomly(Duration max_duration) {
    std::this_thread::sleep_for(random_.draw_duration(0s, max_duration));
  }

  milliseconds draw_timeout() {
    return state_.is_cluster_healthy ? long_timeout : random_.pick<milliseconds>({3ms, 150ms, 700ms, 2s, 6s});
  }

  /// Resends a mutation until its result is known, or until a healthy cluster has failed to answer.
  HistoryRecord execute_request(const AnyRequest& request, const Credentials& credentials) {
    const bool is_lock = std::holds_alternative<Lock>(request) || std::holds_alternative<Unlock>(request);
    milliseconds timeout = draw_timeout();
    HistoryRecord record = session_.execute_request(request, {credentials, timeout});
    while (get_record_status(record) == Status::unknown && !is_lock && timeout != long_timeout) {
      timeout = draw_timeout();
      record = session_.resend_request(record, timeout);
    }
    const Status status = get_record_status(record);
    if (timeout == long_timeout && (status == Status::unknown || status == Status::retry)) {
      std::string line;
      append_history_record(line, record);
      fmt::print(stderr, "a call on the healthy cluster got no answer: {}", line);
      state_.has_unanswered_call = true;
    }
    state_.use_generator([&](auto& generator) { generator.learn(record); });
    return record;
  }

  /// The generator knows only its own process's results, and must also use the names of the other processes.
  void learn_existing_name(const AnyRequest& request) {
    const Location location = std::visit([](const auto& typed) { return typed.location; }, request);
    const HistoryRecord record = execute_request(Stat{location, Groups::link, false}, {});
    if (!record.result) return;
    const Attributes& attributes = std::get<StatReply>(*record.result).attributes;
    const HistoryRecord creation{
        .request = attributes.type == FileType::directory ? AnyRequest{Mkdir{location}} : Create{location},
        .result = InodeReply{attributes.inode}};
    state_.use_generator([&](auto& generator) { generator.learn(creation); });
  }

  SharedState& state_;
  RecordedSession& session_;
  Random random_;
};

}  // namespace

bool run_random_clients(const RandomClientOptions& options) {
  Random random{options.seed};
  const Cluster cluster = take_value(Cluster::open(options.config_path));
  HistoryFile history{options.history_path};
  SharedState state{RequestGenerator{random.draw_seed()}};
  std::deque<RecordedSession> sessions;
  for (std::uint32_t index = 1; index <= session_count; ++index) {
    sessions.emplace_back(
        take_value(cluster.open_session({.max_cached_grant_count = random.pick({8U, 65'536U, 65'536U})})),
        (options.process_index * session_count) + index, history);
  }
  for (const AnyRequest& request : state.generator.make_setup_requests(cluster.get_server_count())) {
    Worker{state, sessions.front(), 0}.run_request(request);
  }
  state.is_cluster_healthy = false;
  std::cout << "started\n" << std::flush;

  std::vector<std::jthread> threads;
  const auto start_worker = [&](RecordedSession& session, void (Worker::*run_step)()) {
    threads.emplace_back([&state, run_step, worker = Worker{state, session, random.draw_seed()}]() mutable {
      while (!state.is_cluster_healthy) (worker.*run_step)();
      for (std::uint32_t count = 0; count < final_step_count && !state.has_unanswered_call; ++count) {
        (worker.*run_step)();
      }
    });
  };
  for (RecordedSession& session : sessions) {
    start_worker(session, &Worker::run_mixed_step);
    start_worker(session, &Worker::run_mixed_step);
    start_worker(session, &Worker::run_cached_read_step);
    if (random.draw_percent(30)) start_worker(session, &Worker::run_lock_step);
  }
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  state.is_cluster_healthy = true;
  threads.clear();
  return !state.has_unanswered_call;
}

}  // namespace fieldlock::campaign
