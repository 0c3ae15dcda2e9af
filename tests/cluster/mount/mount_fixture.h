#pragma once

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/support/test_cluster.h"

namespace fieldlock {

/// A `fieldlock mount` process, serving when the constructor returns. The destructor unmounts.
class TestMount {
 public:
  TestMount(const TestCluster& cluster, const std::string& name);
  TestMount(const TestCluster& cluster, const std::string& name, const std::filesystem::path& data_directory,
            int timeout_ms = 30'000);
  /// `options` are those of `fieldlock mount`, and `environment` has NAME=VALUE entries.
  TestMount(const TestCluster& cluster, const std::string& name, const std::vector<std::string>& options,
            const std::vector<std::string>& environment);
  TestMount(const TestMount&) = delete;
  TestMount& operator=(const TestMount&) = delete;
  ~TestMount();

  [[nodiscard]] const std::filesystem::path& get_root() const { return root_; }
  [[nodiscard]] std::string get_path(const std::string& name) const { return root_ / name; }
  [[nodiscard]] bool is_mounted() const;
  [[nodiscard]] pid_t get_process_id() const { return process_->get_pid(); }
  void send_signal(int signal_number) const { process_->send_signal(signal_number); }
  CommandResult stop_process(int signal_number);
  /// Returns the command that replaces this mount. It permits a long pause, because the host may be busy.
  [[nodiscard]] std::vector<std::string> make_replacement_command() const;
  /// Runs that command, and returns when the previous process has exited.
  void replace_process();
  /// The destructor otherwise expects that the process has written no diagnostic.
  void allow_diagnostics(std::string line_prefix) { allowed_line_prefix_ = std::move(line_prefix); }

 private:
  void check_exit(const CommandResult& result) const;

  std::filesystem::path root_;
  std::string config_path_;
  std::unique_ptr<ChildProcess> process_;
  std::optional<std::string> allowed_line_prefix_;
};

inline constexpr Duration short_retention = 2s;

/// A cluster with two mounts. It skips the test where this process cannot mount. The cluster has the content
/// store that FIELDLOCK_TEST_STORE names.
class Mount : public testing::Test {
 protected:
  void SetUp() override;
  /// Replaces the cluster.
  void start_cluster(TestClusterOptions options);

  /// Returns whether the servers have erased `inode`, which follows the retention of a removed file.
  [[nodiscard]] bool is_erased(InodeId inode) const;

  TestStore store_ = read_test_store_variable();
  std::optional<Duration> content_retention_;
  std::optional<TestCluster> cluster_;
  std::optional<TestMount> first_;
  std::optional<TestMount> second_;
};

class MountWithShortRetention : public Mount {
 protected:
  MountWithShortRetention() { content_retention_ = short_retention; }
};

/// Mounts without the product, so that a defect in it cannot skip its tests.
[[nodiscard]] bool can_mount_fuse();

/// Returns the sum of the counter `name` over the running servers.
[[nodiscard]] std::uint64_t sum_counters(const TestCluster& cluster, std::string_view name);

/// A mount gets it as --data-directory if its cluster has no content store.
[[nodiscard]] std::filesystem::path get_data_directory(const ClusterSandbox& cluster);
/// Returns the error of a mount of `data_directory`, or "" if it starts.
[[nodiscard]] std::string get_mount_refusal(const TestCluster& cluster,
                                            const std::filesystem::path& data_directory);

// These throw std::system_error on a failure.
[[nodiscard]] Descriptor open_path(const std::string& path, int flags, mode_t mode = 0644);
void write_text(const Descriptor& file, std::string_view text);
void write_path(const std::string& path, std::string_view text);
[[nodiscard]] std::string read_text(const Descriptor& file);
[[nodiscard]] std::string read_path(const std::string& path);
[[nodiscard]] struct stat stat_path(const std::string& path);
[[nodiscard]] InodeId read_inode(const std::string& path);
/// Returns the contents of `path`, or the name of the errno.
[[nodiscard]] std::string try_read_path(const std::string& path);

/// Returns 0, or the errno of a failed system call.
[[nodiscard]] int get_error_number(long return_value);

}  // namespace fieldlock
