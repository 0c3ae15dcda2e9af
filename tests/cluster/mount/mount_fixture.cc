#include "cluster/mount/mount_fixture.h"

#include <fcntl.h>
#include <sys/mount.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <system_error>

#include "common/net/or_error.h"

namespace fieldlock {
namespace {

long require_success(long return_value, const std::string& description) {
  if (return_value < 0) throw std::system_error{errno, std::generic_category(), description};
  return return_value;
}

}  // namespace

bool can_mount_fuse() {
  const Descriptor device{::open("/dev/fuse", O_RDWR | O_CLOEXEC)};
  const TemporaryDirectory directory;
  const std::string options = fmt::format("fd={},rootmode=40000,user_id=0,group_id=0", device.get());
  return device.is_open() &&
         ::mount("probe", directory.get_path().c_str(), "fuse", 0, options.c_str()) == 0 &&
         ::umount2(directory.get_path().c_str(), MNT_DETACH) == 0;
}

TestMount::TestMount(const TestCluster& cluster, const std::string& name)
    : root_(std::filesystem::canonical(cluster.get_temporary_directory()) / name) {
  std::filesystem::create_directory(root_);
  process_.emplace(std::vector<std::string>{get_executable_path("fieldlock"), "mount", "--config",
                                            cluster.get_client_config_path(), "--data-directory",
                                            get_data_directory(cluster), root_});
  if (!wait_until([&] { return is_mounted(); }))
    throw std::runtime_error{"the mount did not start: " + stop_process(SIGKILL).standard_error};
}

TestMount::~TestMount() {
  if (process_) {
    send_signal(SIGCONT);
    const CommandResult result = stop_process(SIGTERM);
    EXPECT_EQ(result.exit_code, 0);
    EXPECT_EQ(result.standard_error, "");
  }
  if (is_mounted()) ::umount2(root_.c_str(), MNT_DETACH);
}

bool TestMount::is_mounted() const {
  std::ifstream mounts{"/proc/self/mounts"};
  for (std::string line; std::getline(mounts, line);) {
    if (line.starts_with("fieldlock " + root_.string() + ' ')) return true;
  }
  return false;
}

CommandResult TestMount::stop_process(int signal_number) {
  send_signal(signal_number);
  CommandResult result = process_->wait_for_exit();
  process_.reset();
  return result;
}

void Mount::SetUp() {
  if (!can_mount_fuse()) GTEST_SKIP() << "needs /dev/fuse and the right to mount: " << describe_errno();
  cluster_.emplace();
  first_.emplace(*cluster_, "first");
  second_.emplace(*cluster_, "second");
}

int Mount::count_content_files() const {
  int file_count = 0;
  for (std::filesystem::recursive_directory_iterator position{get_data_directory(*cluster_)}, end;
       position != end; ++position) {
    file_count += position.depth();
  }
  return file_count;
}

std::filesystem::path get_data_directory(const ClusterSandbox& cluster) {
  return cluster.get_temporary_directory() / "contents";
}

Descriptor open_path(const std::string& path, int flags, mode_t mode) {
  return Descriptor{static_cast<int>(require_success(::open(path.c_str(), flags | O_CLOEXEC, mode), path))};
}

void write_text(const Descriptor& file, std::string_view text) {
  while (!text.empty())
    text.remove_prefix(require_success(::write(file.get(), text.data(), text.size()), "write"));
}

void write_path(const std::string& path, std::string_view text) {
  write_text(open_path(path, O_WRONLY | O_CREAT | O_TRUNC), text);
}

std::string read_text(const Descriptor& file) {
  std::string text;
  std::array<char, 4096> buffer{};
  while (const long byte_count = require_success(
             ::pread(file.get(), buffer.data(), buffer.size(), static_cast<off_t>(text.size())), "pread")) {
    text.append(buffer.data(), byte_count);
  }
  return text;
}

std::string read_path(const std::string& path) { return read_text(open_path(path, O_RDONLY)); }

struct stat stat_path(const std::string& path) {
  struct stat status{};
  require_success(::lstat(path.c_str(), &status), path);
  return status;
}

int get_error_number(long return_value) { return return_value < 0 ? errno : 0; }

}  // namespace fieldlock
