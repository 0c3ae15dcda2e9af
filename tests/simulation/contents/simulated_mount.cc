#include "simulation/contents/simulated_mount.h"

#include <absl/cleanup/cleanup.h>

namespace fieldlock::simulation {

void SimulatedMount::start() {
  process_.start();
  process_.deliver([this] { tasks_.spawn(open_table()); });
}

void SimulatedMount::crash() {
  tasks_.cancel_all();
  table_waiters_ = {};
  table_.reset();
  store_.reset();
  process_.crash();
}

Task<> SimulatedMount::open_table() {
  ContentCalls& calls = process_.get_core().get_content_calls();
  Result<StoreDescription> store = std::unexpected(Error{});
  while (!store) {
    const Future<Result<StoreDescription>> reply{get_scheduler()};
    calls.call_async(StoreQuery{}, {},
                     [reply](Result<StoreDescription> result) { reply.set(std::move(result)); });
    store = co_await reply;
  }
  store_.emplace(get_scheduler(), bucket_, false);
  // Each reply takes a step of its own, as it does between threads, so a pause can precede it.
  table_.emplace(contents::FileEnvironment{get_scheduler(), *store_, calls,
                                           [this](Action action) { process_.deliver(std::move(action)); },
                                           store->epoch, true, &world_.get_counters()},
                 options_);
  table_waiters_.notify_all();
}

void SimulatedMount::spawn(std::move_only_function<Task<>()> start_task) {
  process_.deliver([this, start_task = std::move(start_task)]() mutable {
    tasks_.spawn(run_task(std::move(start_task)));
  });
}

Task<> SimulatedMount::run_task(std::move_only_function<Task<>()> start_task) {
  while (!table_) co_await table_waiters_.wait(get_scheduler());
  co_await start_task();
}

Task<Result<AnyReply>> SimulatedMount::execute(AnyRequest request, std::chrono::milliseconds timeout) {
  const Future<Result<AnyReply>> reply{get_scheduler()};
  process_.get_core().execute(
      std::move(request), {.timeout = timeout}, [this, reply](Result<AnyReply> result) {
        if (!result) result.error().pending.reset();
        process_.deliver([reply, result = std::move(result)]() mutable { reply.set(std::move(result)); });
      });
  co_return co_await reply;
}

Task<Result<InodeId>> SimulatedMount::create_file(std::string path, FileCreation creation) {
  const absl::Cleanup end_creation = [this, id = table_->begin_creation()] { table_->end_creation(id); };
  const Result<AnyReply> reply = co_await execute(Create{.location = path, .file_creation = creation});
  if (!reply) co_return std::unexpected(reply.error());
  const InodeId inode = std::get<InodeReply>(*reply).inode;
  table_->add_user(inode).adopt_creation();
  co_return inode;
}

Task<contents::FileResult<contents::FileState>> SimulatedMount::refresh_file(InodeId inode,
                                                                             contents::ContentFile& file) {
  const Result<AnyReply> reply = co_await execute(Stat{inode, Groups::size});
  co_return co_await file.refresh(reply ? std::get<StatReply>(*reply).attributes.size : std::nullopt);
}

}  // namespace fieldlock::simulation
