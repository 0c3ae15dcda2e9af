#include "server/storage/segment_directory.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <random>
#include <string>

#include "common/base/check.h"
#include "server/storage/failure_handler.h"
#include "server/storage/paced_writer.h"
#include "server/storage/sequence_mark.h"
#include "server/storage/storage_exception.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view segment_extension = ".segment";
constexpr std::string_view spare_extension = ".spare";
/// A checkpoint trims several segments at once, and each deleted one must later be prewritten again.
constexpr std::size_t max_spare_count = 8;
/// A new segment, and all spares together, each take at most this fraction (1/N) of the available space.
constexpr std::uint64_t available_space_divisor = 8;

/// Names sort in the order of generations.
fs::path get_file_name(std::uint64_t generation, std::string_view extension) {
  return fmt::format("{:016x}{}", generation, extension);
}

PosixFile open_locked_directory(const fs::path& path) {
  create_durable_directory(path);
  PosixFile directory{path, O_RDONLY | O_DIRECTORY};
  directory.lock();
  return directory;
}

std::vector<fs::path> list_files(const fs::path& directory, std::string_view extension) {
  std::vector<fs::path> paths;
  for (const fs::directory_entry& entry : fs::directory_iterator{directory}) {
    if (entry.path().extension() == extension) paths.push_back(entry.path());
  }
  std::ranges::sort(paths);
  return paths;
}

[[noreturn]] void throw_journal_error(const fs::path& path, std::string_view message,
                                      OpenError::Kind kind = OpenError::Kind::damaged) {
  throw StorageException{{.kind = kind, .message = fmt::format("journal {}: {}", path.string(), message)}};
}

/// An unreadable block stays unreadable, so it reads as zeros, which no checksum accepts.
std::string read_segment_bytes(const PosixFile& file) {
  std::string bytes(file.get_size(), '\0');
  const auto try_read = [&](std::size_t offset, std::size_t byte_count) {
    try {
      return file.read_at(offset, std::span{bytes}.subspan(offset, byte_count)) == byte_count;
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::io_error) throw;
      return false;
    }
  };
  if (try_read(0, bytes.size())) return bytes;
  for (std::size_t offset = 0; offset < bytes.size(); offset += journal_block_size)
    try_read(offset, std::min(journal_block_size, bytes.size() - offset));
  return bytes;
}

ParsedSegment read_segment(const fs::path& path, JournalSequence trim_sequence) {
  const PosixFile file{path, O_RDWR};
  // A killed process may have left its last batch unsynced, and recovered records count as durable.
  file.sync_data();
  auto parsed = parse_segment(read_segment_bytes(file), trim_sequence);
  if (!parsed) throw_journal_error(path, parsed.error().message, parsed.error().kind);
  if (path.filename() != get_file_name(parsed->generation, segment_extension)) {
    throw_journal_error(path, fmt::format("the header has generation {:x}", parsed->generation));
  }
  return std::move(*parsed);
}

/// A sync over written blocks needs no commit of the file system's own journal; one over holes does.
void prewrite_file(const PosixFile& file, std::uint64_t byte_count, std::chrono::nanoseconds duration) {
  BlockBuffer zeros;
  zeros.assign({}, std::string(PacedWriter::slice_byte_count, '\0'));
  PacedWriter writer{file, duration / (1 + (byte_count / PacedWriter::slice_byte_count))};
  while (writer.get_byte_count() < byte_count)
    writer.append_bytes(zeros.get_bytes().substr(0, byte_count - writer.get_byte_count()));
}

std::uint64_t generate_salt() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>{}(device);
}

}  // namespace

SegmentDirectory::SegmentDirectory(const fs::path& path, const FileJournalOptions& options)
    : path_(path),
      options_(options),
      directory_(open_locked_directory(path)),
      next_byte_count_(options.min_segment_byte_count) {
  check(options.min_segment_byte_count % journal_block_size == 0 &&
            options.max_segment_byte_count % journal_block_size == 0,
        "segment sizes are multiples of journal_block_size");
}

RecoveredSegments SegmentDirectory::recover() {
  RecoveredSegments recovered;
  RecoveredJournal& journal = recovered.journal;
  std::vector<fs::path> unused_paths = list_files(path_, spare_extension);
  std::vector<fs::path> paths = list_files(path_, segment_extension);
  std::deque<ParsedSegment> segments;
  JournalSequence trim_sequence = 1;
  // The last segment tells which records are needed, so it is read first.
  for (; !paths.empty() && (segments.empty() || segments.front().first_sequence > trim_sequence);
       paths.pop_back()) {
    ParsedSegment segment = read_segment(paths.back(), trim_sequence);
    next_generation_ = std::max(next_generation_, segment.generation + 1);
    if (segment.records.empty()) {
      unused_paths.push_back(paths.back());
      continue;
    }
    const JournalSequence end_sequence = segment.first_sequence + segment.records.size();
    if (segments.empty()) {
      trim_sequence = segment.trim_sequence;
    } else if (end_sequence != segments.front().first_sequence) {
      throw_journal_error(paths.back(), fmt::format("the last record is {}, expected {}", end_sequence - 1,
                                                    segments.front().first_sequence - 1));
    }
    recovered.segments.push_front({.generation = segment.generation, .end_sequence = end_sequence});
    segments.push_front(std::move(segment));
  }
  std::ranges::move(paths, std::back_inserter(unused_paths));
  if (!segments.empty()) journal.first_sequence = segments.front().first_sequence;
  for (ParsedSegment& segment : segments)
    std::ranges::move(segment.records, std::back_inserter(journal.records));
  if (journal.first_sequence > trim_sequence) {
    throw_journal_error(
        path_, fmt::format("records {} to {} are missing", trim_sequence, journal.first_sequence - 1));
  }
  const JournalSequence end_sequence = journal.first_sequence + journal.records.size();
  if (const JournalSequence synced_sequence = SequenceMark{path_}.read_sequence();
      synced_sequence >= end_sequence) {
    throw_journal_error(path_, fmt::format("the synced records {} to {} are corrupt or missing", end_sequence,
                                           synced_sequence));
  }
  for (const fs::path& path : unused_paths) fs::remove(path);
  return recovered;
}

PreparedSegment SegmentDirectory::prepare_segment(ReserveUse use,
                                                  std::chrono::nanoseconds prewrite_duration) {
  const std::uint64_t max_block_count =
      read_disk_space(path_).available / available_space_divisor / journal_block_size;
  next_byte_count_ = std::clamp<std::uint64_t>(max_block_count * journal_block_size,
                                               options_.min_segment_byte_count, next_byte_count_);
  const fs::path spare_path = take_spare(use, prewrite_duration);
  const SegmentIdentity identity{.generation = next_generation_++, .salt = generate_salt()};
  {
    const PosixFile spare{spare_path, O_WRONLY};
    spare.request_direct_io();
    BlockBuffer header;
    encode_segment_header(identity, header);
    spare.write_at(0, header.get_bytes());
    spare.sync_data();
  }
  const fs::path segment_path = path_ / get_file_name(identity.generation, segment_extension);
  rename_file(spare_path, segment_path);
  directory_.sync_all();
  PreparedSegment segment{
      .file = {segment_path, O_WRONLY}, .identity = identity, .byte_count = next_byte_count_};
  segment.file.request_direct_io();
  next_byte_count_ = std::min<std::uint64_t>(next_byte_count_ * 2, options_.max_segment_byte_count);
  return segment;
}

void SegmentDirectory::retire_segment(std::uint64_t generation) {
  const fs::path segment_path = path_ / get_file_name(generation, segment_extension);
  const std::size_t spare_limit =
      std::min<std::size_t>(max_spare_count, read_disk_space(path_).available / available_space_divisor /
                                                 options_.max_segment_byte_count);
  for (; spares_.size() > spare_limit; spares_.pop_back()) fs::remove(spares_.back());
  if (spares_.size() < spare_limit && fs::file_size(segment_path) >= options_.max_segment_byte_count) {
    spares_.push_back(path_ / get_file_name(generation, spare_extension));
    rename_file(segment_path, spares_.back());
  } else {
    fs::remove(segment_path);
  }
  // A crash must not bring back this segment without the next one.
  directory_.sync_all();
}

void SegmentDirectory::allocate_spare(const fs::path& path, ReserveUse use) {
  retry_while_disk_is_full([&] {
    if (PosixFile{path, O_WRONLY | O_CREAT | O_TRUNC}.try_allocate(0, next_byte_count_)) return;
    fs::remove(path);
    next_byte_count_ = options_.min_segment_byte_count;
    if (!take_reserved_file(path, use))
      throw std::system_error{ENOSPC, std::generic_category(), "cannot allocate " + path.string()};
  });
}

fs::path SegmentDirectory::take_spare(ReserveUse use, std::chrono::nanoseconds prewrite_duration) {
  if (!spares_.empty()) {
    fs::path path = std::move(spares_.back());
    spares_.pop_back();
    if (fs::file_size(path) > next_byte_count_) fs::resize_file(path, next_byte_count_);
    return path;
  }
  fs::path path = path_ / get_file_name(next_generation_, spare_extension);
  allocate_spare(path, use);
  const PosixFile file{path, O_WRONLY};
  file.request_direct_io();
  prewrite_file(file, next_byte_count_, prewrite_duration);
  return path;
}

}  // namespace fieldlock
