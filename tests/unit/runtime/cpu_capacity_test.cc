#include "server/runtime/cpu_capacity.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace fieldlock {
namespace {

class CpuCapacityTest : public testing::Test {
 protected:
  void write_line(const std::string& relative_path, std::string_view line) const {
    const std::filesystem::path path = root.get_path() / relative_path;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream{path} << line << '\n';
  }

  [[nodiscard]] double read_capacity(const std::vector<unsigned>& cpus = {0, 1, 2, 3}) const {
    return read_cpu_capacity(cpus, root.get_path());
  }

  TemporaryDirectory root;
};

TEST_F(CpuCapacityTest, ASecondHardwareThreadCountsAsHalfACore) {
  EXPECT_EQ(read_capacity(), 4);
  for (unsigned cpu = 0; cpu < 4; ++cpu) {
    write_line(fmt::format("sys/devices/system/cpu/cpu{}/topology/thread_siblings_list", cpu),
               cpu % 2 == 0 ? "0,2" : "1,3");
  }
  EXPECT_EQ(read_capacity(), 3);
  EXPECT_EQ(read_capacity({0, 1}), 2);
  EXPECT_EQ(read_capacity({0, 2}), 1.5);
}

TEST_F(CpuCapacityTest, TheLowestQuotaOfACgroupAndItsAncestorsApplies) {
  write_line("proc/self/cgroup", "0::/system.slice/fieldlockd.service");
  write_line("sys/fs/cgroup/system.slice/fieldlockd.service/cpu.max", "max 100000");
  EXPECT_EQ(read_capacity(), 4);
  write_line("sys/fs/cgroup/system.slice/cpu.max", "250000 100000");
  EXPECT_EQ(read_capacity(), 2.5);
  write_line("sys/fs/cgroup/cpu.max", "50000 100000");
  EXPECT_EQ(read_capacity(), 0.5);
}

TEST_F(CpuCapacityTest, ReadsTheQuotaOfCgroupVersion1) {
  write_line("proc/self/cgroup", "5:memory:/job\n4:cpu,cpuacct:/job\n0::/");
  write_line("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1");
  write_line("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000");
  write_line("sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_quota_us", "100000");
  write_line("sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_period_us", "50000");
  EXPECT_EQ(read_capacity(), 2);
}

}  // namespace
}  // namespace fieldlock
