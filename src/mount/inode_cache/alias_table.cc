#include "mount/inode_cache/alias_table.h"

#include <charconv>

#include "mount/inode_cache/saved_tables.h"
#include "preload/alias_name.h"

namespace fieldlock::mount {

std::optional<unsigned> AliasTable::parse_name(std::string_view name) {
  if (name.size() != alias_name_bytes || !name.starts_with(alias_name_prefix)) return std::nullopt;
  const std::string_view digits = name.substr(alias_name_prefix.size(), alias_digit_count);
  const std::string_view padding = name.substr(alias_name_prefix.size() + alias_digit_count);
  unsigned index = 0;
  const bool is_valid = std::from_chars(digits.begin(), digits.end(), index).ptr == digits.end() &&
                        padding.find_first_not_of('-') == std::string_view::npos;
  return is_valid ? std::optional{index} : std::nullopt;
}

InodeId AliasTable::add_reference(InodeId directory, unsigned index) {
  const std::scoped_lock lock{mutex_};
  InodeId& alias = aliases_[{directory, index}];
  while (alias == InodeId{}) {
    const InodeId candidate{first_number + next_offset_++};
    if (entries_.try_emplace(candidate, Entry{{directory, index}}).second) alias = candidate;
  }
  ++entries_.at(alias).reference_count;
  return alias;
}

void AliasTable::remove_references(InodeId node, std::uint64_t reference_count) {
  if (!is_alias(node)) return;
  const std::scoped_lock lock{mutex_};
  const auto position = entries_.find(node);
  if (position == entries_.end()) return;
  position->second.reference_count -= reference_count;
  if (position->second.reference_count != 0) return;
  aliases_.erase(position->second.key);
  entries_.erase(position);
}

InodeId AliasTable::resolve_inode(InodeId node) {
  if (!is_alias(node)) return node;
  const std::scoped_lock lock{mutex_};
  const auto position = entries_.find(node);
  return position != entries_.end() ? position->second.key.first : node;
}

std::vector<SavedAlias> AliasTable::save_state() {
  std::vector<SavedAlias> saved;
  const std::scoped_lock lock{mutex_};
  for (const auto& [alias, entry] : entries_)
    saved.push_back({alias, entry.key.first, entry.key.second, entry.reference_count});
  return saved;
}

// add_reference skips the numbers that are in use.
void AliasTable::restore_state(const std::vector<SavedAlias>& saved) {
  const std::scoped_lock lock{mutex_};
  for (const auto& [alias, directory, index, reference_count] : saved) {
    entries_[alias] = {{directory, index}, reference_count};
    aliases_[{directory, index}] = alias;
  }
}

}  // namespace fieldlock::mount
