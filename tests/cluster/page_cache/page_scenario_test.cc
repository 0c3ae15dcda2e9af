// Runs the scenarios on a cluster with a content store. FIELDLOCK_SCENARIO_MS lengthens them, and
// FIELDLOCK_SCENARIO_REPLACES makes all of them run while their mounts are replaced.

#include <csignal>
#include <cstdlib>
#include <future>
#include <iostream>

#include "cluster/mount/mount_fixture.h"
#include "cluster/page_cache/scenario.h"

namespace fieldlock {
namespace {

std::string get_duration_ms() {
  const char* value = std::getenv("FIELDLOCK_SCENARIO_MS");  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr ? value : "700";
}

struct Variant {
  std::string name;
  bool uses_one_mount = false;
  bool replaces_mounts = false;
};

void PrintTo(const Variant& variant, std::ostream* stream) {
  *stream << variant.name << (variant.uses_one_mount ? "_on_one_mount" : "")
          << (variant.replaces_mounts ? "_with_replacements" : "");
}

class TwoMounts : public testing::TestWithParam<Variant> {
 protected:
  void SetUp() override {
    if (!can_mount_fuse()) GTEST_SKIP() << "needs /dev/fuse and the right to mount: " << describe_errno();
    const TestStore store =
        read_test_store_variable() == TestStore::s3 ? TestStore::s3 : TestStore::directory;
    if (store == TestStore::s3) {
      SKIP_WITHOUT_S3_SERVER();
    }
    // Only a paused mount may lose its lease, however busy the host is.
    const bool has_pause = GetParam().name.starts_with("paused_");
    cluster_.emplace(TestClusterOptions{.lease_ms = has_pause ? 5'000U : 60'000U, .store = store});
    first_.emplace(*cluster_, "first");
    if (!GetParam().uses_one_mount) second_.emplace(*cluster_, "second");
    // A mount reports long waits, and the errors that some scenarios permit.
    first_->allow_diagnostics("fieldlock: ");
    if (second_) second_->allow_diagnostics("fieldlock: ");
  }

  void run_program(std::vector<std::string> arguments) {
    arguments.insert(arguments.end(),
                     {GetParam().name, first_->get_root(), (second_ ? second_ : first_)->get_root(),
                      get_duration_ms(), std::to_string(first_->get_process_id())});
    auto program =
        std::async(std::launch::async, [&] { return ChildProcess{arguments}.wait_for_exit(400s); });
    // NOLINTNEXTLINE(concurrency-mt-unsafe)
    const bool is_forced =
        std::getenv("FIELDLOCK_SCENARIO_REPLACES") != nullptr && !GetParam().name.starts_with("paused_");
    if (GetParam().replaces_mounts || is_forced) {
      int replacement_count = 0;
      do {
        (++replacement_count % 2 == 0 && second_ ? second_ : first_)->replace_process();
      } while (program.wait_for(0s) != std::future_status::ready);
      std::cout << "replacements=" << replacement_count << '\n';
    }
    const CommandResult result = program.get();
    first_->send_signal(SIGCONT);
    if (result.exit_code == page_scenarios::skip_exit_code) GTEST_SKIP() << result.standard_error;
    EXPECT_EQ(result.exit_code, 0) << result.standard_error;
    std::cout << result.standard_output;
  }

 private:
  std::optional<TestCluster> cluster_;
  std::optional<TestMount> first_;
  std::optional<TestMount> second_;
};

class PageScenario : public TwoMounts {};
class DatabaseScenario : public TwoMounts {};

TEST_P(PageScenario, Passes) { run_program({get_executable_path("page-scenario")}); }
TEST_P(DatabaseScenario, Passes) { run_program({"/usr/bin/env", "python3", DATABASE_SCRIPT_PATH}); }

std::vector<Variant> list_variants() {
  std::vector<Variant> variants;
  for (const page_scenarios::Scenario& scenario : page_scenarios::list_scenarios()) {
    variants.push_back({scenario.name});
    if (scenario.also_runs_on_one_mount) variants.push_back({scenario.name, /*uses_one_mount=*/true});
  }
  for (const char* name : {"random_operations", "direct_appends", "stores_under_locks", "tail_with_mappings"})
    variants.push_back({.name = name, .replaces_mounts = true});
  return variants;
}

INSTANTIATE_TEST_SUITE_P(Store, PageScenario, testing::ValuesIn(list_variants()),
                         testing::PrintToStringParamName{});
INSTANTIATE_TEST_SUITE_P(Store, DatabaseScenario,
                         testing::Values(Variant{"sqlite_rollback"}, Variant{"sqlite_wal"},
                                         Variant{"sqlite_wal_mapped"}, Variant{"lmdb"}, Variant{"lmdb", true},
                                         Variant{.name = "sqlite_rollback", .replaces_mounts = true},
                                         Variant{.name = "sqlite_wal_mapped", .replaces_mounts = true}),
                         testing::PrintToStringParamName{});

}  // namespace
}  // namespace fieldlock
