// Measures the protocol logic of the calls of the main job: one Node and one SessionCore on one thread, with
// a simulated disk and clock, and without sockets or TLS. The allocation counts are deterministic.

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <functional>
#include <new>
#include <string>
#include <utility>
#include <vector>

#include "client/session_core.h"
#include "common/base/check.h"
#include "server/runtime/node/node.h"
#include "support/simulated_journal.h"
#include "support/simulated_membership.h"
#include "support/simulated_store.h"

namespace {
std::uint64_t allocation_count = 0;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)
}  // namespace

void* operator new(std::size_t byte_count) {
  ++allocation_count;
  void* memory = std::malloc(byte_count);
  if (memory == nullptr) throw std::bad_alloc{};
  return memory;
}
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t /*byte_count*/) noexcept { std::free(memory); }

namespace fieldlock {
namespace {

constexpr std::size_t round_count = 256;
constexpr std::size_t calls_per_round = 64;
constexpr Duration step_duration = 100us;
constexpr ConnectionId connection{1};

struct Cost {
  Duration round_duration{};
  std::vector<Duration> round_durations;
  std::uint64_t allocation_count = 0;

  void measure_work(const auto& work) {
    const std::uint64_t initial_count = ::allocation_count;
    const TimePoint start_time = BootClock::now();
    work();
    round_duration += BootClock::now() - start_time;
    allocation_count += ::allocation_count - initial_count;
  }

  [[nodiscard]] std::string format_columns() {
    std::ranges::sort(round_durations);
    return fmt::format("{:>10} {:>12.1f}", round_durations.at(round_count / 2).count() / calls_per_round,
                       static_cast<double>(allocation_count) / (round_count * calls_per_round));
  }
};

class CallBenchmark final : private Transport, private ClientTransport {
 public:
  using RequestFactory = std::function<AnyRequest(std::size_t index)>;

  CallBenchmark() {
    while (!node_.get_status().is_up) run_step();
  }

  void run_calls(std::vector<AnyRequest> requests, const CallOptions& options) {
    remaining_call_count_ = requests.size();
    client_cost_.measure_work([&] { start_calls(requests, options); });
    while (remaining_call_count_ != 0) run_step();
  }

  [[gnu::noinline]] void measure_operation(std::string_view name, const RequestFactory& make_request) {
    client_cost_ = server_cost_ = {};
    for (std::size_t round = 0; round < round_count; ++round) {
      std::vector<AnyRequest> requests(calls_per_round);
      for (std::size_t index = 0; index < calls_per_round; ++index)
        requests[index] = make_request((round * calls_per_round) + index);
      run_calls(std::move(requests), {{.uid = 1000, .gid = 1000}});
      for (Cost* cost : {&client_cost_, &server_cost_})
        cost->round_durations.push_back(std::exchange(cost->round_duration, {}));
    }
    fmt::print("{:<10} {} {}\n", name, client_cost_.format_columns(), server_cost_.format_columns());
  }

 private:
  void send_to_server(ServerId /*server*/, std::string_view /*frame*/) override {}
  void send_to_client(ConnectionId /*connection*/, std::string_view frame) override {
    client_input_ += frame;
  }
  void close_client(ConnectionId /*connection*/) override { abort_with_message("the session stays open"); }
  void connect(ServerId /*server*/) override { node_.handle_client_connect({}, connection, {Role::admin}); }
  void send(ServerId /*server*/, std::string_view frame) override { server_input_ += frame; }
  void close(ServerId /*server*/) override { abort_with_message("the session stays open"); }

  [[gnu::noinline]] void start_calls(std::vector<AnyRequest>& requests, const CallOptions& options) {
    for (AnyRequest& request : requests) {
      session_.execute(std::move(request), options, [&](const Result<AnyReply>& result) {
        check(result.has_value(), "every call succeeds");
        --remaining_call_count_;
      });
    }
  }

  [[gnu::noinline]] void run_client() {
    if (!client_input_.empty()) session_.receive({}, client_input_);
    client_input_.clear();
    client_scheduler_.run_ready();
    session_.flush();
  }

  [[gnu::noinline]] void run_server() {
    if (!server_input_.empty()) node_.receive_from_client({}, connection, server_input_);
    server_input_.clear();
    node_.flush({});
    server_scheduler_.run_queued_work({.duration = 1s});
  }

  void run_step() {
    for (Scheduler* scheduler : {&client_scheduler_, &server_scheduler_, &disk_scheduler_}) {
      const TimePoint time = scheduler->get_time() + step_duration;
      scheduler->set_time(time, (time.time_since_epoch() + std::chrono::years{56}).count());
    }
    client_cost_.measure_work([this] { run_client(); });
    disk_scheduler_.run_ready();
    server_cost_.measure_work([this] { run_server(); });
  }

  Scheduler client_scheduler_;
  Scheduler server_scheduler_;
  Scheduler disk_scheduler_;  ///< Of the store, whose checkpoints a real server writes on another thread.
  std::string client_input_;
  std::string server_input_;
  std::size_t remaining_call_count_ = 0;
  Cost client_cost_;
  Cost server_cost_;
  SimulatedDisk disk_;
  SimulatedDiskOptions disk_options_{step_duration, step_duration, 0};
  SimulatedJournal journal_{server_scheduler_, disk_, 1, disk_options_};
  SimulatedStore store_{disk_scheduler_, disk_, 1, disk_options_};
  SimulatedMembershipStore membership_{disk_scheduler_, disk_, 1, disk_options_};
  LoopHost host_{server_scheduler_, *this,
                 [this](Action action) { server_scheduler_.post(std::move(action)); }};
  Node node_{{.cluster_map = {1, 4, 0}, .random_seed = 1},
             {&host_, 1},
             {journal_, store_, disk_.recover_journal(), disk_.recover_store(), &membership_}};
  SessionCore session_{client_scheduler_, *this, {.seed = 1}};
};

void measure_operations(bool has_quota) {
  CallBenchmark benchmark;
  const CallOptions root{{.uid = 0, .gid = 0}};
  std::string directory;
  for (int depth = 1; depth <= 6; ++depth) {
    directory += "/directory";
    benchmark.run_calls({Mkdir{directory, 0777, depth == 6 ? 8U : 1U}}, root);
  }
  // The root's subdirectories go to pseudo-random shards, and this one to another than `directory`.
  benchmark.run_calls({Mkdir{"/scratch", 0777}}, root);
  if (has_quota) benchmark.run_calls({SetQuota{"/", 1'000'000, std::uint64_t{1} << 40U}}, root);
  const auto make_path = [&](std::size_t index, std::string_view suffix) {
    return fmt::format("{}/sample-000042.chromosome-17.aligned-{:08}.cram{}", directory, index, suffix);
  };
  fmt::print("{:<10} {:>10} {:>12} {:>10} {:>12}\n", "call", "client ns", "allocations", "server ns",
             "allocations");
  benchmark.measure_operation("create", [&](std::size_t index) { return Create{make_path(index, ".tmp")}; });
  benchmark.measure_operation(
      "set_size", [&](std::size_t index) { return SetSize{make_path(index, ".tmp"), 1'000'000}; });
  benchmark.measure_operation(
      "rename", [&](std::size_t index) { return Rename{make_path(index, ".tmp"), make_path(index, "")}; });
  benchmark.measure_operation("stat", [&](std::size_t index) { return Stat{make_path(index, "")}; });
  benchmark.measure_operation("stat_hit", [&](std::size_t index) { return Stat{make_path(index % 16, "")}; });
  benchmark.measure_operation("unlink", [&](std::size_t index) { return Unlink{make_path(index, "")}; });

  const auto make_scratch_path = [](std::size_t index) { return fmt::format("/scratch/{}", index); };
  fmt::print("Files that are created on another shard:\n");
  benchmark.measure_operation("create", [&](std::size_t index) { return Create{make_scratch_path(index)}; });
  benchmark.measure_operation(
      "rename", [&](std::size_t index) { return Rename{make_scratch_path(index), make_path(index, ".b")}; });
  benchmark.measure_operation("stat", [&](std::size_t index) { return Stat{make_path(index, ".b")}; });
  benchmark.measure_operation("unlink", [&](std::size_t index) { return Unlink{make_path(index, ".b")}; });
}

}  // namespace
}  // namespace fieldlock

int main(int argument_count, char** arguments) {
  const bool has_quota = argument_count == 2 && std::string_view{arguments[1]} == "--quota";
  if (argument_count != 1 && !has_quota) {
    fmt::print(stderr, "usage: fieldlock-call-cost [--quota]\n");
    return EXIT_FAILURE;
  }
  fieldlock::measure_operations(has_quota);
}
