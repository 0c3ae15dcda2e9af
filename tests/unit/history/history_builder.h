#pragma once

#include <gtest/gtest.h>

#include "history/checker.h"

namespace fieldlock::history {

inline constexpr InodeId directory_inode{10};
inline constexpr InodeId file_inode{11};
inline constexpr InodeId other_inode{12};

inline Result<AnyReply> make_error(Status status) { return std::unexpected(Error{status}); }

inline StatReply make_stat(InodeId inode, FileType type = FileType::file) { return {{inode, type}}; }

inline StatReply make_size_stat(std::uint64_t size) {
  return {{.inode = file_inode, .size = SizeGroup{size}}};
}

inline StatReply make_link_stat(std::uint32_t count) {
  return {{.inode = file_inode, .link = LinkGroup{count}}};
}

inline StatReply make_dirstat(std::uint64_t file_count, std::uint64_t byte_count = 0,
                              InodeId inode = directory_inode) {
  return {{.inode = inode, .type = FileType::directory, .dirstat = DirstatGroup{file_count, 0, byte_count}}};
}

/// A history that starts with the directory /d and the file /d/f, which exist from time 0.
class HistoryBuilder {
 public:
  HistoryBuilder() {
    add(-8, -7, Mkdir{"/d", 0777}, InodeReply{directory_inode});
    add(-6, -5, Create{"/d/f", 0666}, InodeReply{file_inode});
  }

  /// Returns the history with the calls that `extend` adds.
  template <class Extension>
  [[nodiscard]] HistoryBuilder with(Extension extend) const {
    HistoryBuilder copy = *this;
    extend(copy);
    return copy;
  }

  [[nodiscard]] HistoryBuilder with(std::int64_t start, std::int64_t end, AnyRequest request,
                                    Result<AnyReply> result = EmptyReply{}) const {
    return with([&](HistoryBuilder& copy) { copy.add(start, end, std::move(request), std::move(result)); });
  }

  HistoryRecord& add(std::int64_t start, std::int64_t end, AnyRequest request,
                     Result<AnyReply> result = EmptyReply{}) {
    // A stat requests the groups that its reply has.
    if (auto* stat = std::get_if<Stat>(&request); stat != nullptr && result)
      stat->groups = std::get<StatReply>(*result).attributes.get_groups();
    return records_.emplace_back(HistoryRecord{0, {}, std::move(request), std::move(result), start, end});
  }

  [[nodiscard]] Report check(const CheckOptions& options = {.quiet_duration_ns = 1000}) const {
    return check_history(records_, options);
  }

  /// Succeeds if the history passes, with a case that could have failed `expected`.
  [[nodiscard]] testing::AssertionResult passes(Check expected) const {
    const Report report = check();
    const bool is_passed =
        report.get_verdict() == Verdict::passed && report.get_counts(expected).case_count > 0;
    return testing::AssertionResult{is_passed} << format_report(report);
  }

  [[nodiscard]] testing::AssertionResult violates(Check expected) const {
    const Report report = check();
    return testing::AssertionResult{report.get_counts(expected).violation_count > 0} << format_report(report);
  }

 private:
  std::vector<HistoryRecord> records_;
};

}  // namespace fieldlock::history
