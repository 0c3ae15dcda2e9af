#include "cli/scan/find.h"

#include <cstdio>

#include "cli/scan/scan_thread.h"

namespace fieldlock::cli {
namespace {

struct Finder {
  const ScanArguments& arguments;
  const Invocation& invocation;
  TreeWalker& walker;
  EntryFilter filter;

  Task<> scan_on_servers() {
    std::optional<FoundEntry> top = co_await find_top_entry(walker, arguments.location.path);
    if (!top) co_return;
    ScanThread scan{arguments, invocation, {std::move(*top), filter, invocation.is_json}};
    while (std::ferror(stdout) == 0) {
      const Result<std::optional<FoundBatch>> batch = co_await scan.take_batch(walker);
      if (!batch) walker.report_error(arguments.location.path, batch.error());
      if (!batch || !*batch) break;
      std::string output;
      for (const FoundEntry& entry : (*batch)->entries)
        append_entry_line(output, entry, arguments, invocation.is_json);
      if (!output.empty()) walker.print_output(output);
      walker.add_progress((*batch)->scanned_count);
    }
  }

  Task<> walk_listings() {
    const std::optional<FoundEntry> found = co_await find_top_entry(walker, arguments.location.path);
    if (!found) co_return;
    const std::string path = found->build_path();
    const Result<TreeEntry> top = co_await walker.find_operand(path, Groups::simple, /*follow=*/true);
    if (!top) co_return walker.report_error(path, top.error());
    co_await visit_entry(*top);
  }

  Task<> visit_entry(TreeEntry entry) {
    if (std::ferror(stdout) != 0) co_return;
    walker.count_entry();
    const std::string path = entry.build_path();
    const Attributes& attributes = entry.attributes;
    const FoundAttributes found = make_found_attributes(attributes);
    if (filter.matches_entry(path.substr(path.rfind('/') + 1), attributes.type) &&
        filter.matches_attributes(found)) {
      std::string line;
      append_entry_line(line,
                        {std::make_shared<std::string>(), path, attributes.inode, attributes.type, found},
                        arguments, invocation.is_json);
      walker.print_output(line);
    }
    if (!entry.is_directory()) co_return;
    if (entry.depth > 0 && !(co_await walker.refresh_entry(entry) && entry.is_directory())) co_return;
    const Result<void> listed = co_await walker.visit_children(
        entry, Groups::simple, [this](TreeEntry child) { return visit_entry(std::move(child)); });
    if (!listed) walker.report_entry_error(entry, listed.error());
  }
};

}  // namespace

int run_find(const ScanArguments& arguments, const Invocation& invocation) {
  EntryFilter filter = arguments.make_filter();
  const std::optional<Invocation> as_root = invocation.try_act_as_root();
  const PipeSignalBlock pipe_signal_block;
  TreeWalker walker{as_root.value_or(invocation), "find", arguments.is_quiet};
  walker.enable_error_rows();
  Finder finder{arguments, invocation, walker, std::move(filter)};
  walker.run_task(as_root ? finder.scan_on_servers() : finder.walk_listings());
  return walker.get_exit_code();
}

}  // namespace fieldlock::cli
