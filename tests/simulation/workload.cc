#include "simulation/workload.h"

#include <algorithm>

#include "client/pending_mutation.h"

namespace fieldlock::simulation {
namespace {

constexpr std::uint32_t final_call_count = 4;
constexpr std::size_t max_nested_lock_count = 3;

Status get_status(const HistoryRecord& record) {
  return record.result ? Status::ok : record.result.error().status;
}

bool has_answer(const HistoryRecord& record) {
  return get_status(record) != Status::unknown && get_status(record) != Status::retry;
}

}  // namespace

Workload::Workload(World& world, std::uint64_t seed, std::vector<ClientProcess*> clients,
                   std::uint32_t server_count)
    : world_(world),
      random_(seed),
      generator_(random_.draw_seed()),
      clients_(std::move(clients)),
      server_count_(server_count),
      burst_interval_(random_.pick<Duration>({100ms, 200ms, 500ms})),
      abandon_percent_(random_.pick({0U, 0U, 0U, 15U})) {
  const bool has_lockers = random_.draw_percent(40);
  // A client with calls in flight leaves a silent server and drops its grants, which hides an early expiry.
  const bool has_polling_client = clients_.size() > 2 && random_.draw_percent(60);
  if (has_polling_client) workers_.push_back({clients_.front(), Role::polled_writer});
  for (ClientProcess* client : clients_) {
    if (has_polling_client && client == clients_.back()) {
      workers_.push_back({client, Role::polled_reader});
      continue;
    }
    const std::uint64_t worker_count = random_.draw_between(1, 3);
    for (std::uint64_t index = 0; index < worker_count; ++index) workers_.push_back({client, Role::mixed});
    if (random_.draw_percent(60)) workers_.push_back({client, Role::cached_reader});
    const std::uint32_t locker_count = has_lockers ? random_.pick({0U, 0U, 1U, 1U, 2U}) : 0;
    workers_.insert(workers_.end(), locker_count, {client, Role::locker});
  }
  const std::size_t writer_count = clients_.size() - (has_polling_client ? 1 : 0);
  const auto add_workers = [&](Role role, std::uint32_t count) {
    for (; writer_count != 0 && count != 0; --count)
      workers_.push_back({clients_[random_.draw_below(writer_count)], role});
  };
  add_workers(Role::replacer, random_.pick({0U, 0U, 0U, 4U}));
  add_workers(Role::cleaner, random_.pick({0U, 0U, 2U}));
}

void Workload::add_handle_workers(ClientProcess& reader) {
  workers_.push_back({&reader, Role::handle_reader});
  workers_.push_back({clients_.front(), Role::ancestor_writer});
}

void Workload::start() {
  for (ClientProcess* client : clients_) client->start();
  clients_.front()->run_after(0s, [this] { run_setup(generator_.make_setup_requests(server_count_), 0); });
}

void Workload::run_setup(std::vector<AnyRequest> requests, std::size_t index) {
  if (index == requests.size()) {
    is_started_ = true;
    for (Worker& worker : workers_) start_worker(worker);
    return;
  }
  AnyRequest request = requests[index];
  clients_.front()->execute(
      std::move(request), {{}, long_timeout},
      [this, requests = std::move(requests), index](const HistoryRecord& record) mutable {
        generator_.learn(record);
        if (const auto* created = record.result ? std::get_if<InodeReply>(&*record.result) : nullptr)
          initial_inodes_.push_back(created->inode);
        run_setup(std::move(requests), index + 1);
      });
}

void Workload::restart_client(std::size_t index) {
  if (!is_started_) return;
  ClientProcess* client = clients_.at(index);
  for (Worker& worker : workers_) {
    if (worker.client == client) worker.unknown_calls.clear();
  }
  client->crash();
  client->start();
  for (Worker& worker : workers_) {
    if (worker.client == client) start_worker(worker);
  }
}

void Workload::finish() { is_finishing_ = true; }

bool Workload::is_finished() const { return std::ranges::all_of(workers_, &Worker::is_stopped); }

void Workload::start_worker(Worker& worker) {
  worker.remaining_call_count = final_call_count;
  schedule_step(worker);
}

Duration Workload::draw_think_time(Role role) {
  if (is_finishing_) return random_.draw_duration(0ms, 5ms);
  if (role == Role::cached_reader || role == Role::polled_reader || role == Role::handle_reader)
    return random_.draw_duration(0ms, 50ms);
  if (role == Role::polled_writer || role == Role::ancestor_writer)
    return random_.draw_duration(300ms, 1500ms);
  if (role == Role::locker) return random_.draw_duration(0ms, 1500ms);
  if (random_.draw_percent(role == Role::replacer ? 30 : 65)) return random_.draw_duration(0ms, 2ms);
  // All workers resume together, so that few calls give many races.
  return burst_interval_ - world_.get_time() % burst_interval_ + random_.draw_duration(0ms, 2ms);
}

std::chrono::milliseconds Workload::draw_timeout() {
  return is_finishing_ ? long_timeout
                       : random_.pick<std::chrono::milliseconds>({3ms, 150ms, 700ms, 700ms, 2s, 2s, 6s});
}

void Workload::schedule_step(Worker& worker) {
  const Duration suspension = std::max(resume_time_ - world_.get_time(), Duration{});
  worker.client->run_after(suspension + draw_think_time(worker.role), [this, &worker] { run_step(worker); });
}

void Workload::run_step(Worker& worker) {
  if (!worker.unknown_calls.empty() && (is_finishing_ || random_.draw_percent(60))) {
    return resend_unknown_call(worker, [this, &worker] { schedule_step(worker); });
  }
  if (is_finishing_ && worker.remaining_call_count-- == 0) {
    worker.is_stopped = true;
    return;
  }
  if (worker.role == Role::polled_reader)
    return run_request(worker, RequestGenerator::make_polled_read(), {});
  if (worker.role == Role::polled_writer) return run_request(worker, generator_.draw_polled_write(), {});
  if (worker.role == Role::replacer) return run_replacement(worker);
  if (worker.role == Role::cleaner) return run_cleanup(worker);
  if (worker.role == Role::ancestor_writer) return run_search_denial(worker);
  if (worker.role == Role::handle_reader) {
    const InodeId inode = initial_inodes_.empty() ? root_inode : random_.pick_from(initial_inodes_);
    return run_request(worker, Stat{inode, random_.pick({Groups::ownership, Groups::size})}, {});
  }
  if (worker.role != Role::locker) {
    AnyRequest request =
        worker.role == Role::mixed ? generator_.draw_request() : generator_.draw_cacheable_read();
    return run_request(worker, std::move(request), generator_.draw_credentials());
  }
  acquire_lock(worker, {});
}

void Workload::acquire_lock(Worker& worker, std::vector<Lock> locks) {
  Lock lock = generator_.draw_lock();
  if (!locks.empty() && random_.draw_percent(50)) lock.location = locks.back().location;
  if (random_.draw_percent(50)) lock.scope = LockScope{++last_lock_scope_};
  locks.push_back(lock);
  execute(worker, lock, {}, [this, &worker, locks = std::move(locks)](const HistoryRecord& record) {
    if (record.result && locks.size() < max_nested_lock_count && random_.draw_percent(30))
      return acquire_lock(worker, locks);
    run_locked_writes(worker, locks, record.result ? random_.draw_between(1, 4) : 0);
  });
}

void Workload::release_lock(Worker& worker, std::vector<Lock> locks) {
  if (random_.draw_percent(25)) std::swap(locks.front(), locks.back());
  const Unlock unlock{locks.back().location, locks.back().groups, locks.back().scope};
  locks.pop_back();
  execute(worker, unlock, {}, [this, &worker, locks = std::move(locks)](const HistoryRecord& /*record*/) {
    locks.empty() ? schedule_step(worker) : run_locked_writes(worker, locks, random_.draw_between(1, 2));
  });
}

void Workload::run_request(Worker& worker, AnyRequest request, const Credentials& credentials) {
  execute(worker, std::move(request), credentials, [this, &worker](const HistoryRecord& record) {
    const auto* page = record.result ? std::get_if<ListReply>(&*record.result) : nullptr;
    if (page == nullptr || !page->cursor) return schedule_step(worker);
    List next_page = std::get<List>(record.request);
    next_page.cursor = *page->cursor;
    run_request(worker, std::move(next_page), record.credentials);
  });
}

void Workload::run_replacement(Worker& worker) {
  const Rename rename = generator_.draw_replacement();
  const Credentials credentials = generator_.draw_credentials();
  execute(worker, Create{rename.location}, credentials,
          [=, this, &worker](const HistoryRecord& /*record*/) { run_request(worker, rename, credentials); });
}

void Workload::run_cleanup(Worker& worker) {
  const Rename rename = generator_.draw_publication();
  const Credentials credentials = generator_.draw_credentials();
  execute(worker, Create{rename.location}, credentials,
          [=, this, &worker](const HistoryRecord& /*creation*/) {
            execute(worker, rename, credentials, [=, this, &worker](const HistoryRecord& /*rename*/) {
              run_request(worker, Unlink{rename.new_location}, credentials);
            });
          });
}

void Workload::run_search_denial(Worker& worker) {
  const std::string path = random_.pick({"/", "/a", "/a/b", "/c"});
  execute(worker, Chmod{path, 0700}, {}, [=, this, &worker](const HistoryRecord& /*record*/) {
    worker.client->run_after(random_.draw_duration(0ms, 200ms),
                             [=, this, &worker] { run_request(worker, Chmod{path, 0777}, {}); });
  });
}

void Workload::run_locked_writes(Worker& worker, const std::vector<Lock>& locks, std::uint64_t write_count) {
  if (write_count == 0) return release_lock(worker, locks);
  // Some holders outlast the lease that they keep after a waiter arrives.
  const Duration max_delay = is_finishing_ ? 1ms : random_.pick<Duration>({5ms, 100ms, 100ms, 3s});
  worker.client->run_after(random_.draw_duration(0ms, max_delay), [this, &worker, locks, write_count] {
    const auto resume = [=, this, &worker] { run_locked_writes(worker, locks, write_count - 1); };
    if (!worker.unknown_calls.empty() && random_.draw_percent(30)) return resend_unknown_call(worker, resume);
    execute(worker, generator_.draw_fenced_write(random_.pick_from(locks)), {},
            [resume](const HistoryRecord& /*record*/) { resume(); });
  });
}

void Workload::resend_unknown_call(Worker& worker, std::function<void()> resume) {
  const HistoryRecord unknown = std::move(worker.unknown_calls.back());
  worker.unknown_calls.pop_back();
  auto continuation = [this, &worker, unknown, resume = std::move(resume)](const HistoryRecord& record) {
    const bool is_repeated = has_answer(record) && random_.draw_percent(15);
    if (is_repeated) worker.unknown_calls.push_back(unknown);
    const auto* lock = std::get_if<Lock>(&record.request);
    if (lock == nullptr || !record.result) return resume();
    execute(worker, Unlock{lock->location, lock->groups}, {},
            [resume](const HistoryRecord& /*unlock*/) { resume(); });
  };
  worker.client->resend(unknown, draw_timeout(), track_result(worker, std::move(continuation)));
}

void Workload::execute(Worker& worker, AnyRequest request, const Credentials& credentials,
                       Continuation continuation) {
  const CallOptions options{
      .credentials = credentials, .timeout = draw_timeout(), .should_cache_result = random_.draw_percent(50)};
  worker.client->execute(std::move(request), options, track_result(worker, std::move(continuation)));
}

void Workload::add_failure(Worker& worker, std::string_view description, const HistoryRecord& record) {
  std::string line;
  append_history_record(line, record);
  failures_.push_back(fmt::format("{}: {}", description, trim_line(line)));
  worker.remaining_call_count = 0;
}

Workload::Continuation Workload::track_result(Worker& worker, Continuation continuation) {
  return [this, &worker, needs_answer = is_finishing_,
          continuation = std::move(continuation)](const HistoryRecord& record) mutable {
    generator_.learn(record);
    const Status status = get_status(record);
    if (status == Status::unknown && record.result.error().message == expired_result_message) {
      if (is_expiry_explained_ &&
          is_expiry_explained_(*worker.client, record.result.error().pending->mutation)) {
        world_.get_counters().record("client.expired_result");
      } else {
        add_failure(worker, "a result expired within the limits of stored results", record);
      }
    } else if (needs_answer && !has_answer(record)) {
      add_failure(worker, "a call on the healed cluster got no answer", record);
    } else if (status == Status::unknown && !random_.draw_percent(abandon_percent_)) {
      worker.unknown_calls.push_back(record);
    }
    continuation(record);
  };
}

}  // namespace fieldlock::simulation
