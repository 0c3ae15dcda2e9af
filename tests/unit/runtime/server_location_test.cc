// A copy of a block device has the inode numbers and birth times of the original. So these tests keep the
// data directory, and change what the kernel reports of the hardware.

#include "server/runtime/server_location.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;

class ServerLocationTest : public testing::Test {
 protected:
  ServerLocationTest() {
    struct stat status{};
    EXPECT_EQ(::stat(root_.c_str(), &status), 0);
    device_ = fmt::format("sys/dev/block/{}:{}", major(status.st_dev), minor(status.st_dev));
    write_line("proc/sys/kernel/random/boot_id", "first boot");
  }

  void write_line(const fs::path& path, const std::string& line) {
    fs::create_directories((root_ / path).parent_path());
    std::ofstream{root_ / path} << line << '\n';
  }
  void add_network_card(const std::string& address) {
    write_line("sys/class/net/eth0/address", address);
    write_line("sys/class/net/eth0/device", "");
  }
  void reboot_machine() { write_line("proc/sys/kernel/random/boot_id", "second boot"); }
  std::uint64_t compute_location() { return compute_server_location(root_, root_); }

  TemporaryDirectory directory_;
  const fs::path root_ = directory_.get_path();
  fs::path device_;
};

TEST_F(ServerLocationTest, SurvivesARebootAndNewVirtualInterfaces) {
  add_network_card("02:00:00:00:00:01");
  write_line(device_ / "serial", "original");
  const std::uint64_t location = compute_location();
  reboot_machine();
  write_line("sys/class/net/veth1/address", "02:00:00:00:00:09");
  EXPECT_EQ(compute_location(), location);
}

TEST_F(ServerLocationTest, DiffersOnAnotherMachine) {
  add_network_card("02:00:00:00:00:01");
  const std::uint64_t location = compute_location();
  add_network_card("02:00:00:00:00:02");
  EXPECT_NE(compute_location(), location);
}

TEST_F(ServerLocationTest, DiffersOnAnotherDeviceWithTheSameNumber) {
  for (const char* attribute : {"loop/backing_file", "dm/uuid", "serial", "device/wwid", "wwid"}) {
    write_line(device_ / attribute, "original");
    const std::uint64_t location = compute_location();
    write_line(device_ / attribute, "copy");
    EXPECT_NE(compute_location(), location) << attribute;
  }
}

TEST_F(ServerLocationTest, DiffersOnAPartitionOfAnotherDisk) {
  write_line("sys/devices/vda/vda1/partition", "1");
  fs::create_directories((root_ / device_).parent_path());
  fs::create_directory_symlink(root_ / "sys/devices/vda/vda1", root_ / device_);
  write_line("sys/devices/vda/serial", "original");
  const std::uint64_t location = compute_location();
  write_line("sys/devices/vda/serial", "copy");
  EXPECT_NE(compute_location(), location);
}

TEST_F(ServerLocationTest, LastsForOneBootOfAMachineWithoutAnIdentity) {
  const std::uint64_t location = compute_location();
  EXPECT_EQ(compute_location(), location);
  reboot_machine();
  EXPECT_NE(compute_location(), location);
}

}  // namespace
}  // namespace fieldlock
