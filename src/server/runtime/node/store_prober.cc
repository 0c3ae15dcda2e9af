#include "server/runtime/node/store_prober.h"

#include "contents/markers/markers.h"

namespace fieldlock {
namespace {

constexpr Duration probe_interval = 1s;
constexpr Duration probe_timeout = 2s;
constexpr int min_failure_count = 3;
/// After an outage of the whole store, every server has had a success before any has had this many.
constexpr int min_success_count = 5;

Task<> forward_outcome(Future<StoreResult<>> put, Future<bool> outcome) {
  const StoreResult<> result = co_await put;
  outcome.set(result.has_value());
}

}  // namespace

StoreProber::StoreProber(ServerContext context, Replicator& replicator, std::vector<ObjectStore*> stores)
    : context_(context), replicator_(replicator), stores_(std::move(stores)) {
  if (stores_.front() != nullptr) tasks_.spawn(run_probes());
}

Task<> StoreProber::run_probes() {
  // These count consecutive probes.
  int failure_count = 0;
  int success_count = 0;
  while (true) {
    co_await sleep_for(context_.scheduler, probe_interval);
    if (!take_failure_reports() && failure_count == 0 && !replicator_.has_peer_without_store()) {
      success_count = 0;
    } else if (co_await probe_store()) {
      failure_count = 0;
      success_count = std::min(success_count + 1, min_success_count);
    } else {
      success_count = 0;
      failure_count = std::min(failure_count + 1, min_failure_count);
    }
    replicator_.set_store_access(failure_count == min_failure_count   ? StoreAccess::failing
                                 : success_count == min_success_count ? StoreAccess::working
                                                                      : StoreAccess::unknown);
  }
}

Task<bool> StoreProber::probe_store() {
  context_.counters.record("contents.store_probed");
  ObjectStore& store = *stores_.front();
  const std::string name = make_probe_name(context_.mesh.get_self().server);
  const Future<bool> outcome{context_.scheduler};
  const Timer timeout{context_.scheduler, probe_timeout, [outcome] { outcome.set(false); }};
  TaskScope put_task;
  put_task.spawn(
      forward_outcome(store.put_object({name, {share_bytes("probe")}, {}, PutMode::replace}), outcome));
  const bool has_succeeded = co_await outcome;
  if (has_succeeded) std::ignore = store.delete_object(name);
  co_return has_succeeded;
}

bool StoreProber::take_failure_reports() {
  bool has_report = false;
  for (ObjectStore* store : stores_) has_report = store->take_failure_report() || has_report;
  return has_report;
}

}  // namespace fieldlock
