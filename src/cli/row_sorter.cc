#include "cli/row_sorter.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <functional>
#include <limits>
#include <system_error>

#include "common/base/codec.h"

namespace fieldlock::cli {
namespace {

constexpr std::size_t rows_per_block = 512;

constexpr auto get_next_name = [](const auto& run) -> const std::string& { return run.rows.back().name; };

/// Includes the spare capacity of a vector.
std::size_t estimate_bytes(const RowSorter::Row& row) {
  return (2 * sizeof(row)) + row.name.capacity() + row.data.capacity();
}

void sort_descending(std::vector<RowSorter::Row>& rows) {
  std::ranges::sort(rows, std::greater{}, &RowSorter::Row::name);
}

Descriptor open_temporary_file() {
  std::error_code error;
  std::string path = std::filesystem::temp_directory_path(error) / "fieldlock-sort-XXXXXX";
  if (error) return {};
  Descriptor file{::mkostemp(path.data(), O_CLOEXEC)};
  if (file.is_open()) ::unlink(path.c_str());
  return file;
}

}  // namespace

void RowSorter::add_row(std::uint64_t directory_id, Row row) {
  memory_bytes_ += estimate_bytes(rows_[directory_id].emplace_back(std::move(row)));
  if (memory_bytes_ > max_memory_bytes_) spill_rows();
}

void RowSorter::spill_rows() {
  if (!file_.is_open()) file_ = open_temporary_file();
  for (auto position = rows_.begin(); position != rows_.end(); position = rows_.erase(position)) {
    sort_descending(position->second);
    std::optional<std::vector<BlockLocation>> blocks = write_run(position->second);
    if (!blocks) {
      max_memory_bytes_ = std::numeric_limits<std::size_t>::max();
      return;
    }
    runs_.emplace(position->first, std::move(*blocks));
  }
  memory_bytes_ = 0;
}

std::optional<std::vector<RowSorter::BlockLocation>> RowSorter::write_run(const std::vector<Row>& rows) {
  std::vector<BlockLocation> blocks;
  for (std::size_t start = 0; start < rows.size(); start += rows_per_block) {
    std::string bytes;
    for (std::size_t index = start; index < std::min(start + rows_per_block, rows.size()); ++index)
      append_encoded(bytes, rows[index]);
    if (::pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(file_bytes_)) !=
        std::ssize(bytes))
      return std::nullopt;
    blocks.push_back({file_bytes_, bytes.size()});
    file_bytes_ += bytes.size();
  }
  return blocks;
}

std::vector<RowSorter::Row> RowSorter::read_block(BlockLocation block) {
  std::string bytes(block.byte_count, '\0');
  bool is_read =
      ::pread(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(block.offset)) == std::ssize(bytes);
  std::vector<Row> rows;
  for (Decoder decoder{bytes}; is_read && !decoder.is_at_end();) is_read = decoder.read(rows.emplace_back());
  if (is_read) return rows;
  has_read_failed_ = true;
  return {};
}

RowSorter::Cursor RowSorter::take_rows(std::uint64_t directory_id) {
  Cursor cursor;
  cursor.sorter_ = this;
  if (auto node = rows_.extract(directory_id)) {
    for (const Row& row : node.mapped()) memory_bytes_ -= std::min(memory_bytes_, estimate_bytes(row));
    sort_descending(node.mapped());
    cursor.push_run({.rows = std::move(node.mapped())});
  }
  while (auto node = runs_.extract(directory_id)) cursor.push_run({.blocks = std::move(node.mapped())});
  return cursor;
}

void RowSorter::Cursor::push_run(Run run) {
  for (; run.rows.empty() && !run.blocks.empty(); run.blocks.pop_back())
    run.rows = sorter_->read_block(run.blocks.back());
  if (run.rows.empty()) return;
  heap_.push_back(std::move(run));
  std::ranges::push_heap(heap_, std::greater{}, get_next_name);
}

std::optional<RowSorter::Row> RowSorter::Cursor::read_row() {
  if (heap_.empty()) return std::nullopt;
  std::ranges::pop_heap(heap_, std::greater{}, get_next_name);
  Run run = std::move(heap_.back());
  heap_.pop_back();
  Row row = std::move(run.rows.back());
  run.rows.pop_back();
  push_run(std::move(run));
  return row;
}

}  // namespace fieldlock::cli
