#include "cli/tree_row_printer.h"

#include <vector>

namespace fieldlock::cli {

void RowPrinter::add_row(const TreeEntry& entry, std::string data) {
  walker_->count_entry();
  if (!is_sorted_) return walker_->print_output(format_line_(entry.build_path(), data));
  if (entry.parent == nullptr) {
    operand_data_ = std::move(data);
    return;
  }
  sorter_.add_row(entry.parent->id, {entry.location.path, std::move(data)});
  if (entry.is_directory()) sorter_.add_row(entry.parent->id, {entry.location.path + '/', {}, entry.id});
}

void RowPrinter::print_sorted_rows(const std::string& operand_path) {
  struct Level {
    RowSorter::Cursor rows;
    std::size_t prefix_length = 0;
  };
  std::string path = operand_path;
  if (const auto data = std::exchange(operand_data_, std::nullopt))
    walker_->print_output(format_line_(path, *data));
  if (!path.ends_with('/')) path += '/';
  std::vector<Level> levels;
  levels.push_back({sorter_.take_rows(0), path.size()});
  while (!levels.empty()) {
    const std::optional<RowSorter::Row> row = levels.back().rows.read_row();
    if (!row) {
      levels.pop_back();
      continue;
    }
    path.resize(levels.back().prefix_length);
    path += row->name;
    if (path.ends_with('/')) {
      levels.push_back({sorter_.take_rows(row->entry_id), path.size()});
    } else {
      walker_->print_output(format_line_(path, row->data));
    }
  }
  if (sorter_.take_read_failure())
    walker_->report_error(operand_path,
                          {.message = "cannot read the temporary file of the sort; rows are missing"});
}

}  // namespace fieldlock::cli
