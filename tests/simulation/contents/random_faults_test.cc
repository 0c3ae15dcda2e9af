// The contract of the contents under random faults. FIELDLOCK_FIRST_SEED and FIELDLOCK_SEED_COUNT select
// other seeds, and FIELDLOCK_TRACE prints each event.

#include <cstdlib>

#include "contents/markers/markers.h"
#include "simulation/contents/content_cluster.h"
#include "simulation/contents/content_workload.h"
#include "simulation/fault_injector.h"

namespace fieldlock::simulation {
namespace {

constexpr Duration fault_duration = 8s;

struct FaultMix {
  bool has_store_faults = false;
  bool has_mount_faults = false;
  bool has_server_faults = false;
};

class ContentRun {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  ContentRun(std::uint64_t seed, const Configuration& configuration, FaultMix faults)
      : cluster_(seed, configuration), configuration_(configuration), faults_(faults) {
    const bool has_silent_writers = faults.has_mount_faults || faults.has_server_faults;
    expectations_ = {.may_lose_shared_files = has_silent_writers,
                     .may_fail_reads = faults.has_store_faults && random_.draw_percent(30),
                     .sees_buffered_writes = !has_silent_writers && !faults.has_store_faults};
  }
  ~ContentRun() { cluster_.mounts.clear(); }

  /// Returns the violations.
  std::vector<std::string> run() {
    create_files();
    for (std::size_t index = 0; index < cluster_.mounts.size(); ++index) start_users(index);
    start_faults();
    world_.run_for(fault_duration);
    end_faults();
    if (!world_.run_until([&] { return running_user_count_ == 0; }, 300s))
      violations_.push_back(fmt::format("{} users still wait after the faults", running_user_count_));
    if (violations_.empty()) check_final_state();
    return violations_;
  }

  [[nodiscard]] World& get_world() { return world_; }

 private:
  contents::FileOptions draw_file_options() {
    contents::FileOptions options;
    if (random_.draw_percent(40)) options.max_cached_bytes = 200'000;
    if (random_.draw_percent(30)) options.max_buffered_bytes = 150'000;
    if (random_.draw_percent(30)) options.max_file_buffered_bytes = 50'000;
    if (random_.draw_percent(30)) options.max_upload_count = 1;
    if (random_.draw_percent(30)) options.small_publication_delay = options.large_publication_delay = 1ms;
    return options;
  }

  void create_files() {
    for (std::uint64_t count = random_.draw_between(2, 4); count != 0; --count)
      cluster_.add_mount(draw_file_options());
    SimulatedMount& mount = cluster_.mounts.front();
    EXPECT_TRUE(cluster_.execute(mount, Mkdir{"/contents", 0700, 4}));
    const std::size_t shared_count = random_.draw_between(1, 3);
    for (std::size_t index = 0; index < shared_count + 2; ++index) {
      const std::string path = fmt::format("/contents/{}", index);
      const Result<AnyReply> reply =
          cluster_.execute(mount, Create{.location = path, .file_creation = FileCreation::unleased});
      const std::uint64_t base = random_.draw_percent(30) ? chunk_bytes - 100'000 : 0;
      files_.push_back({path,
                        std::get<InodeReply>(reply.value()).inode,
                        {path, base, violations_},
                        base,
                        index < shared_count ? std::nullopt : std::optional{index - shared_count}});
    }
  }

  void start_users(std::size_t mount_index) {
    for (CheckedFile& file : files_)
      cluster_.mounts[mount_index].spawn([this, mount_index, &file] { return run_user(mount_index, file); });
  }

  Task<> run_user(std::size_t mount_index, CheckedFile& file) {
    SimulatedMount& mount = cluster_.mounts[mount_index];
    const contents::CountGuard running{running_user_count_};
    const bool may_write = file.only_writer.value_or(mount_index) == mount_index;
    while (is_active_) {
      // The kernel forgets the inode between two of these.
      FileUser user{world_, mount, file, expectations_, random_.draw_seed()};
      std::size_t process_count = 0;
      WaitQueue exits;
      const auto run_process = [&]() -> Task<> {
        const contents::CountGuard process{process_count, &exits};
        for (std::uint64_t count = random_.draw_between(1, 4); count != 0 && is_active_; --count)
          co_await user.run_session(may_write && random_.draw_percent(60));
      };
      TaskScope processes;
      for (std::uint64_t count = random_.draw_between(1, 2); count != 0; --count)
        processes.spawn(run_process());
      while (process_count != 0) co_await exits.wait(mount.get_scheduler());
    }
  }

  void start_faults() {
    if (faults_.has_store_faults) schedule_store_fault();
    if (faults_.has_mount_faults) {
      schedule_mount_fault();
      const std::uint64_t pause_divisor = random_.pick<std::uint64_t>({100, 1000, 10'000});
      for (SimulatedMount& mount : cluster_.mounts) {
        mount.get_process().set_step_observer([this, &mount, pause_divisor] {
          if (!is_active_ || random_.draw_below(pause_divisor) != 0) return;
          world_.get_counters().record("fault.mount_pause");
          mount.get_process().pause(draw_outage());
        });
      }
    }
    if (!faults_.has_server_faults) return;
    std::vector<ServerProcess*> servers;
    for (ServerProcess& server : cluster_.servers) servers.push_back(&server);
    const std::vector<ClientProcess*> clients{&cluster_.add_client()};
    metadata_workload_.emplace(world_, random_.draw_seed(), clients, servers.size());
    metadata_workload_->start();
    ASSERT_TRUE(world_.run_until([&] { return metadata_workload_->is_started(); }, 30s));
    metadata_workload_->suspend(24h);
    injector_.emplace(world_, random_.draw_seed(),
                      FaultTargets{cluster_.network, *metadata_workload_, servers, clients,
                                   configuration_.node.cluster_map.failure_tolerance});
    injector_->start();
  }

  Duration draw_outage() { return random_.draw_duration(1ms, random_.pick<Duration>({20ms, 500ms, 5s})); }

  void schedule_store_fault() {
    const auto draw_probability = [&] { return random_.pick({0.0, 0.0, 0.02, 0.3}); };
    cluster_.bucket.faults = {
        .max_latency = random_.pick<Duration>({1ms, 10ms, 100ms}),
        .is_down = random_.draw_percent(10),
        .is_paused = random_.draw_percent(10),
        .failure_probability = draw_probability(),
        .lost_reply_probability = draw_probability(),
        .late_apply_probability = draw_probability(),
        .stall_probability = draw_probability() / 4,
        .wrong_bytes_probability = expectations_.may_fail_reads ? draw_probability() : 0,
        .max_apply_delay = 2s,
        .timeout = 3s};
    world_.schedule(random_.draw_duration(100ms, 2s), [this] {
      if (is_active_) schedule_store_fault();
    });
  }

  void schedule_mount_fault() {
    world_.schedule(random_.draw_duration(100ms, 3s), [this] {
      if (!is_active_) return;
      const std::size_t index = random_.draw_below(cluster_.mounts.size());
      SimulatedMount& mount = cluster_.mounts[index];
      const Network::Host host = mount.get_process().get_host();
      const std::uint64_t choice = random_.draw_below(4);
      world_.trace("mount fault {} on host {}", choice, host);
      if (choice == 0) {
        world_.get_counters().record("fault.mount_crash");
        mount.crash();
        mount.start();
        start_users(index);
      } else if (choice == 1) {
        cluster_.network.reset_client_connections(host);
      } else {
        cut_off(host, choice == 2);
      }
      schedule_mount_fault();
    });
  }

  void cut_off(Network::Host host, bool is_outbound) {
    const Duration outage = draw_outage();
    for (Network::Host server = 0; server < cluster_.servers.size(); ++server) {
      const auto [from, to] = is_outbound ? std::pair{host, server} : std::pair{server, host};
      cluster_.network.block(from, to);
      world_.schedule(outage, [=, this] { cluster_.network.unblock(from, to); });
    }
  }

  void end_faults() {
    is_active_ = false;
    cluster_.bucket.faults = {};
    if (injector_) injector_->heal();
  }

  /// A new mount reads all files. Then they are removed, which must empty the store.
  void check_final_state() {
    expectations_.may_fail_reads = false;
    SimulatedMount& reader = cluster_.add_mount();
    for (CheckedFile& file : files_) {
      cluster_.run_task(reader, [&]() -> Task<> {
        FileUser user{world_, reader, file, expectations_, 1};
        co_await user.read_whole_file();
      });
    }
    std::ranges::move(cluster_.run_scrub(), std::back_inserter(violations_));

    for (const CheckedFile& file : files_) EXPECT_TRUE(cluster_.execute(reader, Unlink{file.path}));
    const auto& objects = cluster_.bucket.objects;
    const auto find_leak = [&] {
      return std::ranges::find_if(
          objects, [](const auto& object) { return !object.first.starts_with(marker_prefix); });
    };
    if (!world_.run_until([&] { return find_leak() == objects.end(); }, 120s))
      violations_.push_back(
          fmt::format("the store keeps {} after all files are removed", find_leak()->first));
  }

  ContentCluster cluster_;
  World& world_ = cluster_.world;
  Random& random_ = cluster_.random;
  Configuration configuration_;
  FaultMix faults_;
  Expectations expectations_;
  std::vector<std::string> violations_;
  std::deque<CheckedFile> files_;
  bool is_active_ = true;
  std::size_t running_user_count_ = 0;
  std::optional<Workload> metadata_workload_;
  std::optional<FaultInjector> injector_;
};

std::uint64_t read_variable(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

Configuration draw_content_configuration(Random& random) {
  Configuration configuration = ContentCluster::make_configuration();
  configuration.node.cluster_map = random.pick<ClusterMap>({{1, 1, 0}, {3, 2, 1}, {3, 4, 1}, {5, 3, 2}});
  configuration.max_network_latency = random.pick<Duration>({200us, 2ms});
  AuthorityOptions& authority = configuration.node.authority;
  authority.content_retention = 2s;
  authority.contents.max_retention = 10s;
  // Objects are deleted and relocated while mounts still use them.
  authority.collection.pass_interval = random.pick<Duration>({50ms, 300ms});
  authority.collection.sweep_interval = random.pick<Duration>({100ms, 1s});
  authority.collection.relocation_bytes_per_second = std::uint64_t{1} << 30U;
  return configuration;
}

/// Each of `probes` must occur in some seed.
void run_seeds(FaultMix faults, std::uint64_t default_seed_count, std::initializer_list<const char*> probes) {
  const std::uint64_t first_seed = read_variable("FIELDLOCK_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_variable("FIELDLOCK_SEED_COUNT", default_seed_count);
  Counters::Map totals;
  std::uint64_t failed_seed_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    Random random{seed};
    ContentRun run{seed, draw_content_configuration(random), faults};
    const std::vector<std::string> violations = run.run();
    if (!violations.empty()) {
      ++failed_seed_count;
      ADD_FAILURE() << fmt::format("seed {} has {} violations, first: {}", seed, violations.size(),
                                   violations[0]);
    }
    for (const auto& [name, count] : run.get_world().get_counters().get_all()) totals[name] += count;
  }
  fmt::print("{} of {} seeds failed\n", failed_seed_count, seed_count);
  if (std::getenv("FIELDLOCK_PRINT_PROBES") != nullptr) {
    for (const auto& [name, count] : totals) fmt::print("{} {}\n", name, count);
  }
  if (seed_count < default_seed_count) return;
  for (const char* probe : probes) EXPECT_GT(totals[probe], 0U) << probe;
}

TEST(ContentFaultTest, WithoutFaultsEveryCallSucceedsAndSeesEveryWrite) {
  run_seeds({}, 10,
            {"file.append_merged", "file.chunk_compacted", "file.timed_publication", "file.writer_waited",
             "file.flush_recall_answered", "file.read_found_newer_version", "file.object_not_found",
             "collection.object_relocated"});
}

TEST(ContentFaultTest, StoreFaultsLoseNoChange) {
  run_seeds(
      {.has_store_faults = true}, 20,
      {"file.upload_repeated", "file.read_waited_for_store", "file.read_damaged", "contents.pack_hedged"});
}

TEST(ContentFaultTest, PausedAndCrashedMountsLoseOnlyWhatTheyReport) {
  run_seeds({.has_mount_faults = true}, 20, {"file.changes_lost", "fault.mount_crash", "fault.mount_pause"});
}

TEST(ContentFaultTest, TheContractHoldsUnderAllFaults) {
  run_seeds({.has_store_faults = true, .has_mount_faults = true, .has_server_faults = true}, 30,
            {"file.changes_lost", "collection.object_deleted", "fault.server_crash"});
}

}  // namespace
}  // namespace fieldlock::simulation
