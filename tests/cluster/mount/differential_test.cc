// Compares system calls through two mounts with the same calls on a local directory.

#include <algorithm>

#include "cluster/differential/comparison.h"
#include "cluster/differential/kernel_calls.h"
#include "cluster/mount/mount_fixture.h"
#include "common/protocol/permissions.h"

namespace fieldlock::differential {
namespace {

class MountSubject : public Subject {
 public:
  MountSubject(std::array<std::filesystem::path, 2> roots, std::filesystem::path kernel_root, Client client)
      : roots_(std::move(roots)), kernel_root_(std::move(kernel_root)), client_(std::move(client)) {}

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

  /// The kernel resolves "." and ".." without asking the mount, which therefore cannot deny the search.
  bool can_reproduce_error(const AnyRequest& request, const Credentials& credentials,
                           Status expected) override {
    const auto has_denied_dots = [&](const auto& typed) {
      if constexpr (requires { typed.new_location; }) {
        if (is_denied_at_dots(typed.new_location.path, credentials)) return true;
      }
      return is_denied_at_dots(typed.location.path, credentials);
    };
    const bool is_skipped = expected == Status::access_denied && std::visit(has_denied_dots, request);
    skipped_count_ += is_skipped ? 1 : 0;
    return !is_skipped;
  }

  /// The kernel checks the operands of these calls before it asks the mount, but after the permissions of a
  /// local file system. The operand's error must be the one that root gets from the local file system.
  bool can_take_precedence(const AnyRequest& request, Status actual, Status expected) override {
    if (actual == expected || (expected != Status::access_denied && expected != Status::not_permitted) ||
        !is_operand_error(request, actual)) {
      return false;
    }
    ++reordered_count_;
    const Result<AnyReply> root_result = call_kernel(kernel_root_, {}, request);
    return !root_result && root_result.error().status == actual;
  }

  void print_accepted_differences() const {
    fmt::print("Of {} calls, {} were skipped and {} reported another of their errors\n",
               call_count_ + skipped_count_, skipped_count_, reordered_count_);
  }

 private:
  static bool is_operand_error(const AnyRequest& request, Status status) {
    if (std::holds_alternative<Link>(request)) return status == Status::not_permitted;
    if (std::holds_alternative<Unlink>(request) || std::holds_alternative<Create>(request))
      return status == Status::is_directory;
    if (std::holds_alternative<Rmdir>(request))
      return status == Status::not_directory || status == Status::busy;
    return std::holds_alternative<Rename>(request) &&
           (status == Status::is_directory || status == Status::not_directory || status == Status::busy);
  }

  static TotalsReply read_totals(const std::filesystem::path& root, const std::string& path) {
    const auto read_total = [&](const std::string& name) {
      const AnyReply reply = call_kernel(root, {}, GetXattr{path, "fieldlock.recursive_" + name}).value();
      return std::stoull(std::get<GetXattrReply>(reply).value);
    };
    return {{read_total("file_count"), read_total("subdirectory_count"), read_total("byte_count")}};
  }

  /// A stat carries only the mtime and the sum of the two counts.
  void add_statistics(Attributes& attributes) {
    attributes.dirstat = client_.stat(attributes.inode, Groups::dirstat).value().attributes.dirstat;
    EXPECT_EQ(attributes.size->size, attributes.dirstat->file_count + attributes.dirstat->subdirectory_count);
    attributes.dirstat->mtime_ns = attributes.size->mtime_ns;
    attributes.size.reset();
  }

  /// Returns whether the first directory on `path` that `credentials` cannot search is followed by "." or
  /// "..".
  [[nodiscard]] bool is_denied_at_dots(const std::filesystem::path& path, const Credentials& credentials,
                                       std::uint32_t symlink_count = 0) const {
    std::filesystem::path directory = "/";
    for (const std::filesystem::path& name : path.relative_path()) {
      if (name.empty() || symlink_count > max_symlink_follow_count) break;
      if (!call_kernel(kernel_root_, credentials, Access{directory.string(), execute_access}))
        return name == "." || name == "..";
      if (const auto link = call_kernel(kernel_root_, {}, Readlink{(directory / name).string()})) {
        const std::filesystem::path target = directory / std::get<ReadlinkReply>(*link).target;
        if (is_denied_at_dots(target, credentials, symlink_count + 1)) return true;
      }
      directory /= name;
      if (!call_kernel(kernel_root_, credentials, Access{directory.string() + '/'})) break;
    }
    return false;
  }

  std::array<std::filesystem::path, 2> roots_;
  std::filesystem::path kernel_root_;
  Client client_;
  std::size_t call_count_ = 0;
  std::size_t skipped_count_ = 0;
  std::size_t reordered_count_ = 0;
};

TEST_F(Mount, AgreesWithTheKernel) {
  const std::filesystem::path kernel_root = cluster_->get_temporary_directory() / "kernel";
  MountSubject subject{{first_->get_root(), second_->get_root()}, kernel_root, cluster_->open_session()};
  compare_with_kernel(subject, kernel_root, /*seed_index=*/0);
  subject.print_accepted_differences();
}

}  // namespace
}  // namespace fieldlock::differential
