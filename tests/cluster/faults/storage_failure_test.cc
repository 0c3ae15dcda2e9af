// Real servers on damaged and on full disks.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mount.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "cluster/support/scenario.h"
#include "common/config/first_start_marker.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

class StorageFailureTest : public ScenarioTest {
 protected:
  static std::string get_path(std::size_t index) { return fmt::format("/{}", index); }

  /// Returns 64 KiB that do not compress.
  static std::string make_value(std::size_t index) {
    std::string value(max_value_bytes, '\0');
    std::ranges::generate(
        value, [random = std::minstd_rand{index + 1}]() mutable { return static_cast<char>(random()); });
    return value;
  }

  Status create_large_file(std::size_t index) {
    const Status status = get_result_status(admin.call(Create{get_path(index)}));
    return status != Status::ok
               ? status
               : get_result_status(admin.call(SetXattr{get_path(index), "user.value", make_value(index)}));
  }

  void expect_large_file(std::size_t index) {
    EXPECT_TRUE(take_value(admin.call(GetXattr{get_path(index), "user.value"})).value == make_value(index))
        << index;
  }

  void wait_for_flag(bool ServerReport::* flag, std::uint32_t flagged_count) {
    require_condition(fmt::format("{} servers have the flag", flagged_count), [&] {
      return std::ranges::count_if(cluster.get_status().servers, flag) == flagged_count;
    });
  }

  static constexpr std::size_t max_value_bytes = 65536;
};

TEST_F(StorageFailureTest, AServerThatFindsDamageRebuildsItselfFromItsPeers) {
  constexpr std::size_t file_count = 150;
  for (std::size_t index = 0; index < file_count; ++index) ASSERT_EQ(create_large_file(index), Status::ok);
  const fs::path data_directory = cluster.get_server_directory(0) / "data";
  fs::path table_path;
  require_condition("a table holds xattrs", [&] {
    for (const fs::directory_entry& entry : fs::directory_iterator{data_directory / "store"}) {
      if (entry.path().extension() == ".sst" && entry.file_size() > 10 * max_value_bytes)
        table_path = entry.path();
    }
    return !table_path.empty();
  });
  const pid_t pid = cluster.get_server_pid(0);
  std::fstream{table_path}.seekp(static_cast<std::streamoff>(fs::file_size(table_path) / 2)) << "corrupt";

  // A scrub reads every block of every replica.
  EXPECT_THAT(cluster.run_cli({"scrub", "--quiet"}).standard_output, HasSubstr(" 0 problems"));
  require_condition("server 0 has rebuilt", [&] {
    return cluster.read_server_log(0).contains((data_directory / "damaged-").string()) &&
           !fs::exists(data_directory / "rebuilding") && cluster.is_healthy();
  });
  EXPECT_EQ(cluster.get_server_pid(0), pid);
  for (std::size_t index = 0; index < file_count; ++index) expect_large_file(index);
  EXPECT_EQ(cluster.run_cli({"scrub", "--quiet"}).exit_code, 0);
}

TEST_F(StorageFailureTest, AServerThatCannotOpenItsStoreRebuildsAllShardsFromItsPeers) {
  constexpr std::size_t file_count = 150;
  for (std::size_t index = 0; index < file_count; ++index) ASSERT_EQ(create_large_file(index), Status::ok);
  const fs::path data_directory = cluster.get_server_directory(0) / "data";
  cluster.kill_server(0);
  for (const fs::directory_entry& entry : fs::directory_iterator{data_directory / "store"}) {
    if (entry.path().filename().string().contains("MANIFEST")) std::ofstream{entry.path()} << "corrupt";
  }
  cluster.restart_server(0);

  require_condition("server 0 has rebuilt", [&] {
    return cluster.read_server_log(0).contains("starting empty") &&
           !fs::exists(data_directory / "rebuilding") && cluster.is_healthy();
  });
  for (std::size_t index = 0; index < file_count; ++index) expect_large_file(index);
  // This exit code needs a comparison of all replicas.
  EXPECT_EQ(cluster.run_cli({"scrub", "--quiet"}).exit_code, 0);
}

/// Each server's data is on a tmpfs of its own.
class FullDiskTest : public StorageFailureTest {
 protected:
  void SetUp() override {
    cluster.kill_servers(list_servers(0, server_count));
    for (const std::uint32_t server : list_servers(0, server_count)) {
      if (::mount("tmpfs", get_data_directory(server).c_str(), "tmpfs", 0, "size=160m,mode=0700") != 0)
        GTEST_SKIP() << "needs the right to mount: " << describe_errno();
      ASSERT_TRUE(write_first_start_marker(cluster.get_server_directory(server)));
    }
    cluster.start_all_servers();
    admin = cluster.open_session();
  }

  void TearDown() override {
    // A server aborts if its data directory is unmounted while it runs.
    EXPECT_TRUE(stop_cluster(cluster.get_cluster_directory()));
    for (const std::uint32_t server : list_servers(0, server_count))
      ::umount2(get_data_directory(server).c_str(), MNT_DETACH);
  }

  [[nodiscard]] fs::path get_data_directory(std::uint32_t server) const {
    return cluster.get_server_directory(server) / "data";
  }

  /// Takes all available space, as another program would.
  void fill_disk(std::uint32_t server) const {
    const fs::path path = get_data_directory(server) / "filler";
    const Descriptor file{::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)};
    require_condition("the filler is allocated", [&] {
      return ::fallocate(file.get(), 0, 0,
                         static_cast<off_t>(fs::file_size(path) + fs::space(path).available)) == 0;
    });
  }
};

TEST_F(FullDiskTest, GrowthFailsWithEnospcAndDeletesFreeTheSpace) {
  std::size_t file_count = 0;
  Status status = Status::ok;
  while ((status = create_large_file(file_count)) == Status::ok) ++file_count;
  ASSERT_EQ(status, Status::no_space);
  ASSERT_GT(file_count, 100U);
  // A trimmed journal or a compaction may make room for a few more files.
  require_condition("status shows that growth is refused", [&] {
    std::ignore = create_large_file(++file_count);
    return cluster.run_cli({"cluster", "status"}).standard_output.contains("refuse growth with ENOSPC");
  });
  expect_large_file(0);
  for (std::size_t index = 0; index <= file_count; ++index)
    ASSERT_THAT(get_result_status(admin.call(Unlink{get_path(index)})),
                ::testing::AnyOf(Status::ok, Status::not_found));
  wait_for_flag(&ServerReport::is_disk_low, 0);
  wait_for_flag(&ServerReport::is_out_of_space, 0);
  EXPECT_EQ(create_large_file(0), Status::ok);
  EXPECT_TRUE(cluster.is_healthy());
}

TEST_F(FullDiskTest, ServersRestartAndDeleteOnDisksThatAnotherProgramHasFilled) {
  for (std::size_t index = 0; index < 2; ++index) ASSERT_EQ(create_large_file(index), Status::ok);
  for (const std::uint32_t server : list_servers(0, server_count)) fill_disk(server);
  wait_for_flag(&ServerReport::is_out_of_space, server_count);
  EXPECT_EQ(create_large_file(2), Status::no_space);
  take_value(admin.call(Unlink{get_path(0)}));

  cluster.kill_servers(list_servers(0, server_count));
  for (const std::uint32_t server : list_servers(0, server_count)) fill_disk(server);
  cluster.start_all_servers();
  expect_large_file(1);
  take_value(admin.call(Unlink{get_path(1)}));

  for (const std::uint32_t server : list_servers(0, server_count))
    fs::remove(get_data_directory(server) / "filler");
  wait_for_flag(&ServerReport::is_out_of_space, 0);
  EXPECT_EQ(create_large_file(2), Status::ok);
}

TEST_F(FullDiskTest, OneFullDiskStopsNothingAndCatchesUpOnceItHasSpace) {
  fill_disk(0);
  // This exceeds the reserve and the prewritten journal segments of server 0.
  for (std::size_t index = 0; index < 400; ++index) ASSERT_EQ(create_large_file(index), Status::ok);
  wait_for_flag(&ServerReport::is_disk_full, 1);
  EXPECT_THAT(cluster.run_cli({"cluster", "status"}).standard_output, HasSubstr("have a full disk: 0\n"));
  fs::remove(get_data_directory(0) / "filler");
  require_condition("all replicas agree",
                    [&] { return cluster.run_cli({"scrub", "--quiet"}).exit_code == 0; });
}

}  // namespace
}  // namespace fieldlock
