// Compares system calls through two mounts with the same calls on a local directory.

#include <algorithm>

#include "cluster/differential/comparison.h"
#include "cluster/differential/kernel_calls.h"
#include "cluster/mount/mount_fixture.h"
#include "common/base/stat_numbers.h"

namespace fieldlock::differential {
namespace {

class MountSubject : public Subject {
 public:
  MountSubject(std::array<std::filesystem::path, 2> roots, Client client)
      : roots_(std::move(roots)), client_(std::move(client)) {}

  /// Consecutive calls use different mounts, so a stale cache shows as a difference.
  Result<AnyReply> execute(const AnyRequest& request, const Credentials& credentials) override {
    const std::filesystem::path& root = roots_.at(call_count_++ % roots_.size());
    if (const auto* totals = std::get_if<Totals>(&request)) return read_totals(root, totals->location.path);
    Result<AnyReply> result = call_kernel(root, credentials, request);
    auto* stat = result ? std::get_if<StatReply>(&*result) : nullptr;
    if (stat != nullptr && stat->attributes.type == FileType::directory) add_statistics(stat->attributes);
    return result;
  }

  [[nodiscard]] bool has_handles() const override { return false; }

 private:
  static TotalsReply read_totals(const std::filesystem::path& root, const std::string& path) {
    const auto read_total = [&](const std::string& name) {
      const AnyReply reply = call_kernel(root, {}, GetXattr{path, "fieldlock.recursive_" + name}).value();
      return std::stoull(std::get<GetXattrReply>(reply).value);
    };
    return {{read_total("file_count"), read_total("subdirectory_count"), read_total("byte_count")}};
  }

  /// A stat carries only the mtime and the sum of the two counts.
  void add_statistics(Attributes& attributes) {
    const InodeId inode = to_inode_id(std::to_underlying(attributes.inode));
    attributes.dirstat = client_.stat(inode, Groups::dirstat).value().attributes.dirstat;
    EXPECT_EQ(attributes.size->size, attributes.dirstat->file_count + attributes.dirstat->subdirectory_count);
    attributes.dirstat->mtime_ns = attributes.size->mtime_ns;
    attributes.size.reset();
  }

  std::array<std::filesystem::path, 2> roots_;
  Client client_;
  std::size_t call_count_ = 0;
};

TEST_F(Mount, AgreesWithTheKernel) {
  const std::filesystem::path kernel_root = cluster_->get_temporary_directory() / "kernel";
  MountSubject subject{{first_->get_root(), second_->get_root()}, cluster_->open_session()};
  compare_with_kernel(subject, kernel_root, /*seed_index=*/0);
}

TEST_F(Mount, AgreesWithTheKernelOnAcls) {
  const std::filesystem::path kernel_root = cluster_->get_temporary_directory() / "kernel";
  MountSubject subject{{first_->get_root(), second_->get_root()}, cluster_->open_session()};
  compare_with_kernel(subject, kernel_root, /*seed_index=*/0, CallMix::with_acls);
}

TEST_F(Mount, EnumeratedCallsAgreeWithTheKernel) {
  const std::filesystem::path kernel_root = cluster_->get_temporary_directory() / "kernel";
  std::filesystem::create_directory(kernel_root);
  if (!can_call_kernel(kernel_root)) GTEST_SKIP() << "needs root's capabilities";
  const std::filesystem::path script_path =
      std::filesystem::path{FAULT_MODEL_PATH}.replace_filename("../compare_system_calls.py");
  const std::string stride = "11";
  const CommandResult result = ChildProcess{
      {"/usr/bin/python3", "-B", script_path, kernel_root, first_->get_root(),
       stride}}.wait_for_exit(500s);
  EXPECT_EQ(result.exit_code, 0) << result.standard_output << result.standard_error;
}

}  // namespace
}  // namespace fieldlock::differential
