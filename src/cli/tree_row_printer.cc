#include "cli/tree_row_printer.h"

#include <algorithm>
#include <utility>

namespace fieldlock::cli {

void RowPrinter::add_row(const TreeEntry& entry, Formatter format_line) {
  walker_->count_entry();
  if (!is_sorted_) return walker_->print_output(format_line(entry.build_path()));
  if (entry.parent == nullptr) {
    format_operand_ = std::move(format_line);
    return;
  }
  std::vector<Item>& items = items_[entry.parent->id];
  items.push_back({entry.location.path, std::move(format_line), entry.id});
  if (entry.is_directory()) items.push_back({entry.location.path + '/', nullptr, entry.id});
}

std::vector<RowPrinter::Item> RowPrinter::take_items(std::uint64_t directory_id) {
  auto node = items_.extract(directory_id);
  if (node.empty()) return {};
  std::ranges::sort(node.mapped(), std::greater{}, &Item::name);
  return std::move(node.mapped());
}

void RowPrinter::print_sorted_rows(std::string operand_path) {
  struct Level {
    std::vector<Item> items;
    std::size_t prefix_length = 0;
  };
  std::string path = std::move(operand_path);
  if (format_operand_) walker_->print_output(std::exchange(format_operand_, nullptr)(path));
  if (!path.ends_with('/')) path += '/';
  std::vector<Level> levels;
  levels.push_back({take_items(0), path.size()});
  while (!levels.empty()) {
    Level& level = levels.back();
    if (level.items.empty()) {
      levels.pop_back();
      continue;
    }
    const Item item = std::move(level.items.back());
    level.items.pop_back();
    path.resize(level.prefix_length);
    path += item.name;
    if (item.format_line) {
      walker_->print_output(item.format_line(path));
    } else {
      levels.push_back({take_items(item.entry_id), path.size()});
    }
  }
}

}  // namespace fieldlock::cli
