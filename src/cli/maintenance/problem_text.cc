#include "cli/maintenance/problem_text.h"

#include "common/base/check.h"

namespace fieldlock {
namespace {

std::string format_counts(const Counts& counts) {
  return fmt::format("{} files, {} directories and {} bytes", counts.file_count, counts.subdirectory_count,
                     counts.bytes.get());
}

std::optional<std::string_view> find_row_name(std::uint64_t kind) {
  switch (static_cast<RowKind>(kind)) {
    case RowKind::xattrs:
      return "the xattrs";
    case RowKind::directory:
      return "the directory row";
    case RowKind::entry:
      return "an entry";
    case RowKind::part:
      return "the part";
    case RowKind::inode:
      return "the inode row";
    case RowKind::link:
      return "a link";
    case RowKind::explicit_locks:
      return "the explicit locks";
    case RowKind::layout:
      return "the layout";
    case RowKind::unreported:
      return "the report index row";
    case RowKind::chunk:
      return "a chunk";
    case RowKind::object:
      return "an object row";
    default:
      return std::nullopt;
  }
}

class ImbalanceText {
 public:
  explicit ImbalanceText(const EquationBalance& balance)
      : balance_(balance),
        detail_(balance.key.first_detail),
        counted_(balance.counted.file_count),
        stored_(balance.stored.file_count) {}

  [[nodiscard]] ScrubProblem describe_problem() const {
    switch (balance_.key.kind) {
      case EquationKind::link_count:
        return describe_link_count();
      case EquationKind::link:
        return make_problem("wrong_link",
                            "directory {} has {} names with link id {}, but the inode records {}",
                            balance_.key.second_detail, counted_, detail_, stored_);
      case EquationKind::direct_totals:
        return describe_totals("wrong_direct_totals", "the directory holds", "its counters say");
      case EquationKind::nested_totals:
        return describe_totals("wrong_recursive_totals", "the subdirectories hold", "the counters say");
      case EquationKind::direct_contribution:
      case EquationKind::nested_contribution:
        return describe_totals("wrong_recursive_totals", fmt::format("shard {} has reported", detail_),
                               "the directory has accounted");
      case EquationKind::recursive_totals:
        return describe_totals("wrong_recursive_totals", "the subtree holds", "its parent has accounted");
      case EquationKind::entry_count:
        return make_problem("wrong_layout", "shard {} holds {} names, but its fragments count {}", detail_,
                            counted_, stored_);
      case EquationKind::fragment:
        return describe_presence("wrong_layout", fmt::format("a fragment on shard {}", detail_),
                                 "the layout");
      case EquationKind::contributor:
        return describe_presence("wrong_layout", fmt::format("a part on shard {}", detail_), "the directory");
      case EquationKind::directory_row:
        return make_problem("incomplete_directory", "{} {}", *find_row_name(detail_),
                            counted_ > stored_ ? "is missing" : "exists without a directory's inode");
      case EquationKind::directory_name:
        return describe_presence("wrong_link", "an entry's name", "the directory row");
      case EquationKind::xattr_count:
        return make_problem("wrong_xattr_count", "the inode has {} xattrs, but counts {}", counted_, stored_);
      case EquationKind::report_index:
        return describe_presence("wrong_report_index", fmt::format("an unreported part on shard {}", detail_),
                                 "the report index");
      case EquationKind::live_bytes:
        return make_problem("wrong_live_bytes", "extents name {} bytes of {}, but its row counts {}",
                            counted_, describe_object(), stored_);
      case EquationKind::object_work:
        return describe_presence("wrong_work_index", describe_object(), "the index of pending work");
      case EquationKind::owner_usage:
        return describe_usage(
            "wrong_owner_usage",
            fmt::format("on shard {}, uid {} with gid {} owns", detail_, balance_.key.second_detail >> 32U,
                        static_cast<std::uint32_t>(balance_.key.second_detail)));
      case EquationKind::quota_usage:
        return describe_usage("wrong_quota_usage", "the directories of the quota hold");
      case EquationKind::quota_tags:
        return make_problem("wrong_quota_tags",
                            "the quota has {} subdirectories, but counts the contents of {}", counted_,
                            stored_);
      case EquationKind::malformed_row:
        return make_problem("malformed_row", "on shard {}, {} is undecodable or misplaced", detail_,
                            *find_row_name(balance_.key.second_detail));
    }
    abort_with_message("a decoded FactKind is in range");
  }

 private:
  template <class... Arguments>
  ScrubProblem make_problem(std::string_view kind, fmt::format_string<Arguments...> format,
                            Arguments&&... arguments) const {
    return {.kind = std::string{kind},
            .inode = balance_.key.inode != InodeId{} ? std::optional{balance_.key.inode} : std::nullopt,
            .message = fmt::format(format, std::forward<Arguments>(arguments)...)};
  }

  [[nodiscard]] std::string describe_object() const {
    return fmt::format("a {} on shard {}", balance_.key.inode == InodeId{} ? "pack" : "block", detail_);
  }

  [[nodiscard]] ScrubProblem describe_link_count() const {
    if (stored_ == 0) return make_problem("dangling_name", "the name refers to no inode of its type");
    if (counted_ == 0) {
      return make_problem("orphan_inode", "no name refers to the inode, whose parent is directory {}",
                          std::to_underlying(balance_.parent));
    }
    return make_problem("wrong_link_count", "the inode has {} names, but its link count is {}", counted_,
                        stored_);
  }

  [[nodiscard]] ScrubProblem describe_totals(std::string_view kind, std::string_view counted_text,
                                             std::string_view stored_text) const {
    return make_problem(kind, "{} {}, but {} {}", counted_text, format_counts(balance_.counted), stored_text,
                        format_counts(balance_.stored));
  }

  [[nodiscard]] ScrubProblem describe_usage(std::string_view kind, std::string_view counted_text) const {
    return make_problem(kind, "{} {} files and {} bytes, but the usage says {} and {}", counted_text,
                        counted_, balance_.counted.bytes.get(), stored_, balance_.stored.bytes.get());
  }

  [[nodiscard]] ScrubProblem describe_presence(std::string_view kind, std::string_view subject,
                                               std::string_view record) const {
    return counted_ > stored_ ? make_problem(kind, "{} is missing from {}", subject, record)
                              : make_problem(kind, "{} records {} that does not exist", record, subject);
  }

  const EquationBalance& balance_;
  std::uint64_t detail_;
  std::int64_t counted_;
  std::int64_t stored_;
};

}  // namespace

ScrubProblem describe_imbalance(const EquationBalance& balance) {
  return ImbalanceText{balance}.describe_problem();
}

std::string describe_row(std::string_view key) {
  const auto kind = static_cast<std::uint8_t>(key.front());
  const std::optional<std::string_view> name = find_row_name(kind);
  if (!name) return fmt::format("a row of kind {:#04x}", kind);
  return fmt::format("{} of inode {}", *name, std::to_underlying(parse_inode_key(key)));
}

}  // namespace fieldlock
