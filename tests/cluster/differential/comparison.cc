#include "cluster/differential/comparison.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <set>

#include "cluster/differential/call_generator.h"
#include "cluster/differential/kernel_calls.h"
#include "cluster/support/test_cluster.h"
#include "common/base/overloaded.h"
#include "common/json/call_json.h"

namespace fieldlock::differential {
namespace {

constexpr int call_count = 4000;
constexpr int audit_interval = 1000;
constexpr int max_difference_count = 20;

/// The generator's explicit times are far below this limit, and the clock is above it.
std::int64_t normalize_time(std::int64_t time_ns) {
  return std::min<std::int64_t>(time_ns, 1'000'000'000'000'000'000);
}

/// Clears what the kernel does not report, and the access times that it sets on reads.
void normalize_attributes(Attributes& attributes) {
  attributes.xattr.reset();
  if (auto& group = attributes.size) {
    group->mtime_ns = normalize_time(group->mtime_ns);
    group->atime_ns = attributes.type == FileType::file ? normalize_time(group->atime_ns) : 0;
  }
  if (auto& group = attributes.dirstat) {
    group->mtime_ns = normalize_time(group->mtime_ns);
    group->atime_ns = 0;
  }
}

/// Returns a JSON line that is equal for equivalent results. `map_inode` translates inode numbers.
std::string format_normalized(Result<AnyReply> result, auto map_inode) {
  if (!result) return std::string{get_status_name(result.error().status)};
  std::visit(
      Overloaded{[&](InodeReply& reply) { reply.inode = map_inode(reply.inode); },
                 [&](StatReply& reply) {
                   reply.attributes.inode = map_inode(reply.attributes.inode);
                   normalize_attributes(reply.attributes);
                 },
                 [&](ListReply& reply) {
                   std::ranges::sort(reply.entries, {}, &DirectoryEntry::name);
                   for (auto& entry : reply.entries)
                     entry.attributes.inode = map_inode(entry.attributes.inode);
                 },
                 [](ListXattrReply& reply) { std::ranges::sort(reply.names); }, [](auto& /*reply*/) {}},
      *result);
  std::string line;
  append_batch_reply(line, {}, /*is_read=*/false, result);
  return std::string{trim_line(line)};
}

class Comparison {
 public:
  Comparison(Subject& subject, KernelTree& kernel) : subject_(&subject), kernel_(&kernel) {
    inodes_[kernel.get_entries().front().attributes.inode] = root_inode;
  }

  /// Returns false once further calls would only repeat a difference.
  [[nodiscard]] bool can_continue() const {
    return !has_diverged_ && difference_count_ < max_difference_count;
  }
  [[nodiscard]] const std::set<std::string>& get_outcomes() const { return outcomes_; }

  void run_generated_call(const GeneratedCall& call) {
    const bool is_mutation = !is_read_request(call.request);
    const Result<AnyReply> expected = compare_call(call.request, call.credentials);
    outcomes_.emplace(expected ? get_operation_name(call.request) : get_status_name(expected.error().status));
    if (!is_mutation || !expected || has_diverged_) return;
    // Reading the inode back attributes a wrong side effect, such as a setuid bit left set, to its call.
    SCOPED_TRACE("after " + format_call(call.request, call.credentials));
    const int earlier_difference_count = difference_count_;
    const Location location = std::visit([](const auto& typed) { return typed.location; }, call.request);
    for (const bool follow : {false, true}) compare_read(Stat{location, Groups::all, follow});
    has_diverged_ = difference_count_ != earlier_difference_count;
  }

  void audit_tree() {
    for (const KernelEntry& entry : kernel_->get_entries()) {
      if (!can_continue()) return;
      compare_read_by_path_and_handle(entry, Stat{entry.path, Groups::all, false});
      if (entry.attributes.type == FileType::symlink) {
        compare_read_by_path_and_handle(entry, Readlink{entry.path});
      } else {
        audit_xattrs(entry.path);
      }
      if (entry.attributes.type == FileType::directory) audit_directory(entry);
    }
  }

 private:
  static std::string format_call(const AnyRequest& request, const Credentials& credentials) {
    std::string line;
    append_batch_request(line, {.options = {.credentials = credentials}, .request = request});
    return std::string{trim_line(line)};
  }

  /// Returns the kernel's result. With `handle`, Fieldlock gets it in place of the path.
  Result<AnyReply> compare_call(const AnyRequest& request, const Credentials& credentials,
                                std::optional<InodeId> handle = std::nullopt) {
    Result<AnyReply> expected = kernel_->execute(request, credentials);
    AnyRequest addressed = request;
    if (handle) std::visit([&](auto& typed) { typed.location = *handle; }, addressed);
    const Result<AnyReply> actual = subject_->execute(addressed, credentials);
    if (expected && actual && std::holds_alternative<InodeReply>(*expected)) {
      const InodeId inode = std::get<InodeReply>(*actual).inode;
      EXPECT_TRUE(created_inodes_.insert(inode).second) << "an inode number was reused";
      inodes_[std::get<InodeReply>(*expected).inode] = inode;
    }
    const std::string expected_text =
        format_normalized(expected, [&](InodeId inode) { return inodes_[inode]; });
    const std::string actual_text = format_normalized(actual, std::identity{});
    if (expected_text != actual_text &&
        !is_older_kernel_error(request, credentials, expected_text, actual_text)) {
      ADD_FAILURE() << format_call(addressed, credentials) << "\n  kernel:    " << expected_text
                    << "\n  fieldlock: " << actual_text;
      ++difference_count_;
      has_diverged_ = has_diverged_ || (!is_read_request(request) && (expected || actual));
    }
    return expected;
  }

  void compare_read(const AnyRequest& request) { std::ignore = compare_call(request, {}); }

  void compare_read_by_path_and_handle(const KernelEntry& entry, const AnyRequest& request) {
    compare_read(request);
    if (subject_->has_handles()) std::ignore = compare_call(request, {}, inodes_.at(entry.attributes.inode));
  }

  /// Renaming a non-directory onto its ancestor with a trailing slash is ENOTEMPTY, but ENOTDIR on older
  /// kernels. Without the slash every kernel reports ENOTEMPTY, which identifies that case. For an exchange,
  /// the same holds for EINVAL.
  bool is_older_kernel_error(const AnyRequest& request, const Credentials& credentials,
                             std::string_view expected, std::string_view actual) {
    if (!std::holds_alternative<Rename>(request) || expected != "ENOTDIR" ||
        (actual != "ENOTEMPTY" && actual != "EINVAL"))
      return false;
    Rename rename = std::get<Rename>(request);
    for (std::string* path : {&rename.location.path, &rename.new_location.path}) {
      while (path->size() > 1 && path->ends_with('/')) path->pop_back();
    }
    const Result<AnyReply> result = kernel_->execute(rename, credentials);
    const Status status = rename.should_exchange ? Status::invalid_argument : Status::not_empty;
    return !result && result.error().status == status && actual == get_status_name(status);
  }

  void audit_xattrs(const std::string& path) {
    const AnyReply names = compare_call(ListXattr{path}, {}).value();
    for (const std::string& name : std::get<ListXattrReply>(names).names) compare_read(GetXattr{path, name});
  }

  void audit_directory(const KernelEntry& entry) {
    compare_read_by_path_and_handle(entry, List{entry.path});
    const auto format_totals = [](Result<AnyReply> result) {
      return format_normalized(std::move(result), std::identity{});
    };
    const std::string expected =
        format_totals(TotalsReply{kernel_->count_totals(entry.attributes.inode, /*is_recursive=*/true)});
    std::string actual;
    const auto are_totals_exact = [&] {
      actual = format_totals(subject_->execute(Totals{entry.path}, {}));
      return actual == expected;
    };
    if (wait_until(are_totals_exact, 20s)) return;
    ADD_FAILURE() << "totals of " << entry.path << "\n  kernel:    " << expected
                  << "\n  fieldlock: " << actual;
    has_diverged_ = true;
  }

  Subject* subject_;
  KernelTree* kernel_;
  std::map<InodeId, InodeId> inodes_;  ///< From the kernel's numbers, which it reuses, to Fieldlock's.
  std::set<InodeId> created_inodes_;
  std::set<std::string> outcomes_;  ///< The operations that succeeded and the errors that occurred.
  int difference_count_ = 0;
  bool has_diverged_ = false;
};

std::uint64_t get_first_seed() {
  const char* text = std::getenv("DIFFERENTIAL_SEED");
  return text == nullptr ? 0 : std::stoull(text);
}

}  // namespace

void compare_with_kernel(Subject& subject, const std::filesystem::path& root, int seed_index, CallMix mix) {
  std::filesystem::create_directory(root);
  std::filesystem::permissions(root, std::filesystem::perms{0755});
  if (!can_call_kernel(root)) GTEST_SKIP() << "needs root's capabilities, and xattr support in " << root;

  const std::uint64_t seed = get_first_seed() + seed_index;
  KernelTree kernel{root};
  CallGenerator generator{seed, kernel, server_count};
  Comparison comparison{subject, kernel};
  comparison.run_generated_call({.request = SetTimes{"/", {}, {TimeUpdate::Kind::now}}});
  for (int index = 1; index <= call_count; ++index) {
    SCOPED_TRACE(testing::Message() << "seed " << seed << ", call " << index);
    comparison.run_generated_call(mix == CallMix::with_acls ? generator.draw_call_with_acls()
                                                            : generator.draw_call());
    if (index % audit_interval == 0) comparison.audit_tree();
    ASSERT_TRUE(comparison.can_continue());
  }
  for (const char* outcome :
       {"create",     "mkdir", "symlink",  "link",      "unlink",    "rmdir",     "rename",
        "chmod",      "chown", "set_size", "set_times", "set_xattr", "get_xattr", "remove_xattr",
        "list_xattr", "stat",  "access",   "readlink",  "list",      "ENOENT",    "EEXIST",
        "EACCES",     "EPERM", "ENOTDIR",  "EISDIR",    "ENOTEMPTY", "EINVAL",    "ENAMETOOLONG",
        "ENODATA",    "EBUSY", "ERANGE",   "EOPNOTSUPP"}) {
    EXPECT_TRUE(comparison.get_outcomes().contains(outcome)) << "no call ended with " << outcome;
  }
  EXPECT_EQ(comparison.get_outcomes().contains("set_acl"), mix == CallMix::with_acls);
}

}  // namespace fieldlock::differential
