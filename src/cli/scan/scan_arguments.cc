#include "cli/scan/scan_arguments.h"

#include <algorithm>

#include "cli/terminal_text.h"
#include "common/json/enum_names.h"

namespace fieldlock::cli {
namespace {

constexpr std::int64_t max_age_days = 36'500;
/// As in find(1), in the order of FileType.
constexpr std::string_view type_letters = "fdlpscb";

FileType parse_type(const std::string& text) {
  if (text.size() == 1 && type_letters.contains(text)) return static_cast<FileType>(type_letters.find(text));
  if (const std::optional<FileType> type = parse_enum_name<FileType>(text)) return *type;
  throw CLI::ValidationError{"--type", fmt::format("expected f, d, l, p, s, c or b, not '{}'", text)};
}

std::optional<std::int64_t> EntryFilter::* parse_time_name(const std::string& text) {
  if (text == "mtime") return &EntryFilter::mtime_before_ns;
  if (text == "ctime") return &EntryFilter::ctime_before_ns;
  if (text == "atime") return &EntryFilter::atime_before_ns;
  throw CLI::ValidationError{"--time", fmt::format("expected mtime, ctime or atime, not '{}'", text)};
}

/// An empty list, as from an unset shell variable, must not drop a condition of a purge.
CLI::Option* add_nonempty_list(const Command& command, const std::string& name, const std::string& type_name,
                               const std::string& description, auto& values, auto parse) {
  return command.add_list(name, type_name, description,
                          [name, &values, parse](const std::vector<std::string>& texts) {
                            if (texts.empty())
                              throw CLI::ValidationError{name, "expected at least one value"};
                            values.clear();
                            for (const std::string& text : texts) values.push_back(parse(text));
                          });
}

}  // namespace

EntryFilter ScanArguments::make_filter() const {
  EntryFilter result = filter;
  if (min_age_days) {
    for (const auto time : aged_times)
      result.*time = read_wall_time_ns() - (std::chrono::days{*min_age_days} / 1ns);
  }
  if (result.min_size.value_or(0) > result.max_size.value_or(UINT64_MAX))
    throw CommandError{"--min-size exceeds --max-size"};
  if (result.has_size_or_time() && std::ranges::count(result.types, FileType::directory) != 0)
    throw CommandError{"a size or an age selects no directory, so it cannot be used with --type d"};
  return result;
}

void add_scan_options(const Command& command, ScanArguments& arguments, Invocation& invocation) {
  EntryFilter& filter = arguments.filter;
  command.add_path("PATH", arguments.location, "The top of the subtree");
  command.add_count("--uid", filter.uid, "Only entries of this user");
  command.add_count("--gid", filter.gid, "Only entries of this group");
  add_nonempty_list(command, "--type", "TYPE", "Only these types: f, d, l, p, s, c or b", filter.types,
                    parse_type);
  command.add_parsed("--name", "PATTERN", "Only names that match this shell pattern",
                     [&filter](const std::string& text) { filter.name_pattern = text; });
  command.add_byte_count("--min-size", filter.min_size, "Only non-directories of at least this size");
  command.add_byte_count("--max-size", filter.max_size, "Only non-directories of at most this size");
  CLI::Option* age =
      command.add_parsed("--older-than-days", "DAYS", "Only non-directories whose --time is older",
                         [&arguments](const std::string& text) {
                           arguments.min_age_days = parse_integer("--older-than-days", text, 0, max_age_days);
                         });
  add_nonempty_list(command, "--time", "TIME", "Of mtime (default), ctime, atime: all must be older",
                    arguments.aged_times, parse_time_name)
      ->needs(age);
  command.add_flag("-0,--null", arguments.is_null_terminated, "End each path with NUL, and escape nothing");
  add_pause_option(command, arguments);
  add_job_options(command, arguments, invocation);
}

Task<std::optional<FoundEntry>> find_top_entry(TreeWalker& walker, std::string path) {
  const Result<TreeEntry> top = co_await walker.find_operand(path, Groups::none, /*follow=*/true);
  if (!top) {
    walker.report_error(path, top.error());
    co_return std::nullopt;
  }
  path.resize(std::max<std::size_t>(path.find_last_not_of('/') + 1, 1));
  const std::size_t name_offset = path.rfind('/') + 1;
  co_return FoundEntry{std::make_shared<std::string>(path, 0, name_offset), path.substr(name_offset),
                       top->attributes.inode, top->attributes.type};
}

void append_entry_line(std::string& output, const FoundEntry& entry, const ScanArguments& arguments,
                       bool is_json) {
  if (!is_json) {
    output += arguments.is_null_terminated ? entry.build_path() : escape_for_terminal(entry.build_path());
    output += arguments.is_null_terminated ? '\0' : '\n';
    return;
  }
  const FoundAttributes attributes = entry.attributes.value_or(FoundAttributes{});
  JsonWriter writer{output};
  writer.begin_object();
  writer.write("path", entry.build_path());
  writer.write("inode", entry.inode);
  writer.write("type", entry.type);
  writer.write("uid", attributes.uid);
  writer.write("gid", attributes.gid);
  writer.write("mode", attributes.mode);
  if (entry.type != FileType::directory) {
    writer.write("size", attributes.size);
    writer.write("mtime_ns", attributes.mtime_ns);
    writer.write("atime_ns", attributes.atime_ns);
    writer.write("ctime_ns", attributes.ctime_ns);
  }
  writer.end_line();
}

PipeSignalBlock::PipeSignalBlock() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGPIPE);
  ::pthread_sigmask(SIG_BLOCK, &signals, &previous_mask_);
}

PipeSignalBlock::~PipeSignalBlock() { ::pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

}  // namespace fieldlock::cli
