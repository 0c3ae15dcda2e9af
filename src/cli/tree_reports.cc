#include "cli/tree_reports.h"

#include <utility>

#include "cli/terminal_text.h"
#include "cli/tree_row_printer.h"
#include "cli/tree_walker.h"
#include "common/base/check.h"
#include "common/base/codec.h"

namespace fieldlock::cli {
namespace {

template <class Row>
Row decode_row(std::string_view data) {
  std::optional<Row> row = decode<Row>(data);
  if (!row) abort_with_message("a row that this process has encoded is well-formed");
  return std::move(*row);
}

struct LsRow {
  bool is_operand = false;
  Attributes attributes;
  std::optional<std::string> target;
};

struct LsReport {
  const LsArguments& arguments;
  bool is_json;
  TreeWalker& walker;
  RowPrinter rows{walker, arguments.is_sorted, std::bind_front(&LsReport::format_row, this)};

  [[nodiscard]] Groups get_groups() const { return arguments.is_long ? Groups::all : Groups::none; }

  [[nodiscard]] std::string format_row(const std::string& path, std::string_view data) const {
    const auto [is_operand, attributes, target] = decode_row<LsRow>(data);
    if (is_json) return format_json_row(path, StatReply{attributes}, target);
    const bool shows_path = is_operand || arguments.is_recursive || arguments.paths.size() > 1;
    return fmt::format("{}{}{}\n", arguments.is_long ? format_long_columns(attributes) : "",
                       escape_for_terminal(shows_path ? path : path.substr(path.rfind('/') + 1)),
                       target ? " -> " + escape_for_terminal(*target) : "");
  }

  Task<> add_entry(TreeEntry& entry) {
    std::optional<std::string> target;
    while (arguments.is_long && entry.attributes.type == FileType::symlink && !target) {
      // If another client has replaced the symlink, the row shows the new inode.
      const Result<ReadlinkReply> link = co_await walker.call(Readlink{entry.attributes.inode});
      if (link) {
        target = link->target;
      } else if (link.error().status != Status::stale) {
        co_return walker.report_entry_error(entry, link.error());
      } else if (!co_await walker.refresh_entry(entry, get_groups())) {
        co_return;
      }
    }
    rows.add_row(entry, encode(LsRow{entry.depth == 0, entry.attributes, std::move(target)}));
  }

  Task<> visit_entry(TreeEntry entry) {
    if (entry.depth > 0 || !entry.is_directory()) co_await add_entry(entry);
    if (!entry.is_directory() || (entry.depth > 0 && !arguments.is_recursive)) co_return;
    if (entry.depth > 0 && !(co_await walker.refresh_entry(entry) && entry.is_directory())) co_return;
    const Result<void> listed = co_await walker.visit_children(
        entry, get_groups(), [this](TreeEntry child) { return visit_entry(std::move(child)); });
    if (!listed) walker.report_entry_error(entry, listed.error());
  }
};

struct DuReport {
  const DuArguments& arguments;
  bool is_json;
  TreeWalker& walker;
  RowPrinter rows{walker, arguments.is_sorted, std::bind_front(&DuReport::format_row, this)};

  [[nodiscard]] std::string format_row(const std::string& path, std::string_view data) const {
    const auto totals = decode_row<RecursiveTotals>(data);
    return is_json ? format_json_row(path, TotalsReply{totals})
                   : fmt::format("{}\t{}\t{}\t{}\n", totals.byte_count, totals.file_count,
                                 totals.subdirectory_count, escape_for_terminal(path));
  }

  void add_row(const TreeEntry& entry, const RecursiveTotals& totals) { rows.add_row(entry, encode(totals)); }

  Task<> visit_entry(TreeEntry entry) {
    if (entry.depth > 0 && entry.is_directory() && !co_await walker.refresh_entry(entry)) co_return;
    if (!entry.is_directory()) {
      const bool has_bytes = entry.attributes.type == FileType::file && entry.attributes.size;
      if (entry.depth == 0)
        add_row(entry, {.file_count = 1, .byte_count = has_bytes ? entry.attributes.size->size : 0});
      co_return;
    }
    const InodeId handle = entry.attributes.inode;
    const Result<TotalsReply> reply = co_await walker.call(Totals{handle});
    if (!reply) co_return walker.report_entry_error(entry, reply.error());
    add_row(entry, reply->totals);
    if (entry.depth == arguments.max_depth) co_return;
    // This fresh count avoids listing millions of files in search of a subdirectory.
    const Result<StatReply> stat = co_await walker.call(Stat{.location = handle, .groups = Groups::dirstat});
    if (stat && stat->attributes.dirstat->subdirectory_count == 0) co_return;
    const Result<void> listed = co_await walker.visit_children(
        entry, Groups::none, [this](TreeEntry child) { return visit_entry(std::move(child)); });
    if (!listed) walker.report_entry_error(entry, listed.error());
  }
};

template <class Report>
Task<> report_operands(Report& report, Groups groups) {
  report.walker.enable_error_rows();
  for (const std::string& path : report.arguments.paths) {
    Result<TreeEntry> entry = co_await report.walker.find_operand(path, groups, /*follow=*/false);
    if (entry) {
      co_await report.visit_entry(std::move(*entry));
    } else {
      report.walker.report_error(path, entry.error());
    }
    report.rows.print_sorted_rows(path);
  }
}

}  // namespace

int run_ls(const LsArguments& arguments, const Invocation& invocation) {
  TreeWalker walker{invocation, "ls", arguments.is_quiet};
  LsReport report{.arguments = arguments, .is_json = invocation.is_json, .walker = walker};
  walker.run_task(report_operands(report, report.get_groups()));
  return walker.get_exit_code();
}

int run_du(const DuArguments& arguments, const Invocation& invocation) {
  TreeWalker walker{invocation, "du", arguments.is_quiet};
  DuReport report{.arguments = arguments, .is_json = invocation.is_json, .walker = walker};
  walker.run_task(report_operands(report, Groups::size));
  return walker.get_exit_code();
}

}  // namespace fieldlock::cli
