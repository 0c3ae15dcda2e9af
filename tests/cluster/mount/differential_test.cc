// Compares system calls through two mounts with the same calls on a local directory.

#include <algorithm>

#include "cluster/differential/comparison.h"
#include "cluster/differential/kernel_calls.h"
#include "cluster/mount/mount_fixture.h"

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
  bool can_reproduce_error(const AnyRequest& request, Status expected) override {
    const auto may_have_dots = [&](const auto& typed) {
      if constexpr (requires { typed.new_location; }) {
        if (may_resolve_dots(typed.new_location.path)) return true;
      }
      return may_resolve_dots(typed.location.path);
    };
    return expected != Status::access_denied || !std::visit(may_have_dots, request);
  }

  /// The kernel checks the operands of these calls before it asks the mount, but after the permissions of a
  /// local file system.
  bool can_take_precedence(const AnyRequest& request, Status actual, Status expected) override {
    if (expected != Status::access_denied && expected != Status::not_permitted) return false;
    if (std::holds_alternative<Link>(request)) return actual == Status::not_permitted;
    if (std::holds_alternative<Unlink>(request) || std::holds_alternative<Create>(request))
      return actual == Status::is_directory;
    if (std::holds_alternative<Rmdir>(request))
      return actual == Status::not_directory || actual == Status::busy;
    return std::holds_alternative<Rename>(request) &&
           (actual == Status::is_directory || actual == Status::not_directory || actual == Status::busy);
  }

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
    attributes.dirstat = client_.stat(attributes.inode, Groups::dirstat).value().attributes.dirstat;
    EXPECT_EQ(attributes.size->size, attributes.dirstat->file_count + attributes.dirstat->subdirectory_count);
    attributes.dirstat->mtime_ns = attributes.size->mtime_ns;
    attributes.size.reset();
  }

  /// A symlink's target can contain dots too.
  [[nodiscard]] bool may_resolve_dots(const std::filesystem::path& path) const {
    std::filesystem::path prefix = kernel_root_;
    return std::ranges::any_of(path.relative_path(), [&](const std::filesystem::path& name) {
      std::error_code error;
      return name == "." || name == ".." || std::filesystem::is_symlink(prefix /= name, error);
    });
  }

  std::array<std::filesystem::path, 2> roots_;
  std::filesystem::path kernel_root_;
  Client client_;
  std::size_t call_count_ = 0;
};

TEST_F(Mount, AgreesWithTheKernel) {
  const std::filesystem::path kernel_root = cluster_->get_temporary_directory() / "kernel";
  MountSubject subject{{first_->get_root(), second_->get_root()}, kernel_root, cluster_->open_session()};
  compare_with_kernel(subject, kernel_root, /*seed_index=*/0);
}

}  // namespace
}  // namespace fieldlock::differential
