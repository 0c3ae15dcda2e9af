#include "cluster/mount/mount_fixture.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <fstream>
#include <sstream>
#include <system_error>

#include "common/base/stat_numbers.h"
#include "common/net/or_error.h"
#include "common/net/random_seed.h"

namespace fieldlock {
namespace {

long require_success(long return_value, const std::string& description) {
  if (return_value < 0) throw std::system_error{errno, std::generic_category(), description};
  return return_value;
}

std::vector<std::string> make_mount_options(const TestCluster& cluster,
                                            const std::filesystem::path& data_directory, int timeout_ms) {
  std::vector<std::string> options{"--timeout-ms", std::to_string(timeout_ms)};
  if (!cluster.get_store_config()) options.insert(options.end(), {"--data-directory", data_directory});
  return options;
}

bool has_exited(const ChildProcess& process) {
  siginfo_t information{};
  return ::waitid(P_PID, process.get_pid(), &information, WEXITED | WNOHANG | WNOWAIT) == 0 &&
         information.si_pid != 0;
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
    : TestMount(cluster, name, get_data_directory(cluster)) {}

TestMount::TestMount(const TestCluster& cluster, const std::string& name,
                     const std::filesystem::path& data_directory, int timeout_ms)
    : TestMount(cluster, name, make_mount_options(cluster, data_directory, timeout_ms), {}) {}

TestMount::TestMount(const TestCluster& cluster, const std::string& name,
                     const std::vector<std::string>& options, const std::vector<std::string>& environment)
    : root_(std::filesystem::canonical(cluster.get_temporary_directory()) / name),
      config_path_(cluster.get_client_config_path()) {
  std::filesystem::create_directory(root_);
  std::vector<std::string> arguments{get_executable_path("fieldlock"), "mount", "--config", config_path_,
                                     root_};
  arguments.insert(arguments.end(), options.begin(), options.end());
  process_ = std::make_unique<ChildProcess>(arguments, environment);
  if (!wait_until([&] { return is_mounted() || has_exited(*process_); }) || !is_mounted())
    throw std::runtime_error{"the mount did not start: " + stop_process(SIGKILL).standard_error};
}

TestMount::~TestMount() {
  if (process_) {
    send_signal(SIGCONT);
    check_exit(stop_process(SIGTERM));
  }
  if (is_mounted()) ::umount2(root_.c_str(), MNT_DETACH);
}

void TestMount::check_exit(const CommandResult& result) const {
  EXPECT_EQ(result.exit_code, 0);
  std::istringstream diagnostics{result.standard_error};
  for (std::string line; std::getline(diagnostics, line);)
    EXPECT_TRUE(allowed_line_prefix_ && line.starts_with(*allowed_line_prefix_)) << line;
}

std::vector<std::string> TestMount::make_replacement_command() const {
  return {get_executable_path("fieldlock"),
          "mount",
          "--config",
          config_path_,
          "--replace",
          root_,
          "--max-pause-ms",
          "25000"};
}

void TestMount::replace_process() {
  auto successor = std::make_unique<ChildProcess>(make_replacement_command());
  if (!wait_until([&] { return has_exited(*process_) || has_exited(*successor); }, 180s) ||
      has_exited(*successor)) {
    successor->send_signal(SIGKILL);
    throw std::runtime_error{"the replacement failed: " + successor->wait_for_exit().standard_error};
  }
  check_exit(std::exchange(process_, std::move(successor))->wait_for_exit());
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
  if (store_ == TestStore::s3) {
    SKIP_WITHOUT_S3_SERVER();
  }
  start_cluster({});
  first_.emplace(*cluster_, "first");
  second_.emplace(*cluster_, "second");
}

void Mount::start_cluster(TestClusterOptions options) {
  options.store = store_;
  options.content_retention = content_retention_;
  cluster_.emplace(options);
}

bool Mount::is_erased(InodeId inode) const {
  const Result<StatReply> reply = cluster_->open_session().stat(inode);
  return !reply && reply.error().status == Status::stale;
}

std::uint64_t sum_counters(const TestCluster& cluster, std::string_view name) {
  std::uint64_t sum = 0;
  const ClusterStatus status =
      Cluster::open(cluster.get_client_config_path()).value().get_status(60s).value();
  for (const ServerReport& server : status.servers) {
    for (const auto& [counter_name, value] : server.counters) sum += counter_name == name ? value : 0;
  }
  return sum;
}

std::filesystem::path get_data_directory(const ClusterSandbox& cluster) {
  return cluster.get_temporary_directory() / "contents";
}

std::string get_mount_refusal(const TestCluster& cluster, const std::filesystem::path& data_directory) {
  try {
    const TestMount mount{cluster, fmt::format("mount-{:x}", read_random_seed()), data_directory};
    return "";
  } catch (const std::runtime_error& error) {
    return error.what();
  }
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

InodeId read_inode(const std::string& path) { return to_inode_id(stat_path(path).st_ino); }

std::string try_read_path(const std::string& path) {
  try {
    return read_path(path);
  } catch (const std::system_error& error) {
    return strerrorname_np(error.code().value());
  }
}

int get_error_number(long return_value) { return return_value < 0 ? errno : 0; }

}  // namespace fieldlock
