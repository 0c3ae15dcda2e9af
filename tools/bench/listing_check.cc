#include "bench/listing_check.h"

#include <string>
#include <utility>

namespace fieldlock::bench {

ListingCheck::ListingCheck(const TrackedDirectory& directory, Verifier& verifier, bool is_quiet)
    : directory_(&directory),
      verifier_(&verifier),
      is_quiet_(is_quiet),
      initial_states_(directory.get_index_limit()),
      listed_names_(2 * initial_states_.size()) {
  for (std::uint64_t index = 0; index < initial_states_.size(); ++index) {
    initial_states_[index] = directory.get_file_state(index);
  }
}

void ListingCheck::check_entry(const DirectoryEntry& entry, Groups requested) {
  Violation violation = find_entry_violation(entry);
  if (!violation) violation = check_groups(entry.attributes, requested);
  verifier_->record(violation ? directory_->get_path() + "/" + entry.name + " in a listing" : std::string{},
                    violation);
}

void ListingCheck::check_omissions() {
  if (!directory_->get_replaced_name().empty() && !has_replaced_name_)
    verifier_->record(directory_->get_replaced_path() + " in a listing", "the replaced name is absent");
  for (std::uint64_t index = 0; index < initial_states_.size(); ++index) {
    const Violation violation = find_omission_violation(index);
    if (!violation) continue;
    std::string path;
    directory_->write_file_path(path, {index});
    verifier_->record(path + " in a listing", violation);
  }
}

Violation ListingCheck::find_entry_violation(const DirectoryEntry& entry) {
  // The directory's statistics check their count.
  if (entry.attributes.type == FileType::directory && entry.name.starts_with(subdirectory_name_prefix))
    return std::nullopt;
  if (entry.name == directory_->get_replaced_name()) {
    if (std::exchange(has_replaced_name_, true)) return "the name appears twice";
    return directory_->get_replacements().check_read(replacement_floor_, entry.attributes.inode);
  }
  const std::optional<FileName> name = directory_->get_names().parse_name(entry.name);
  if (!name || name->form == NameForm::absent) return "the name was never created";
  const bool is_foreign = directory_->is_foreign_file(name->index);
  if (!is_foreign && name->index >= directory_->get_index_limit()) return "the name was never created";
  if (2 * name->index >= listed_names_.size()) listed_names_.resize(2 * (name->index + 1));
  auto is_listed = listed_names_[(2 * name->index) + std::to_underlying(name->form)];
  if (is_listed) return "the name appears twice";
  is_listed = true;
  if (is_foreign) return std::nullopt;

  // Copying the floors of every file at the start would cost more memory than the rest of the model.
  FileSnapshot before{name->index < initial_states_.size() ? initial_states_[name->index] : FileState{}};
  if (is_quiet_) before = directory_->get_file_snapshot(name->index);
  if (Violation violation =
          check_presence(name->form, before.state, directory_->get_file_state(name->index), true)) {
    return violation;
  }
  return directory_->check_file(name->index, before, entry.attributes);
}

Violation ListingCheck::find_omission_violation(std::uint64_t index) const {
  const FileState before = initial_states_[index];
  const FileState after = directory_->get_file_state(index);
  const bool has_final_name = listed_names_[2 * index];
  const bool has_temporary_name = listed_names_[(2 * index) + 1];
  if (is_quiet_ && before.has_started(Change::publish) && !after.has_started(Change::remove) &&
      has_final_name == has_temporary_name) {
    return has_final_name ? "a rename left both names" : "a rename left neither name";
  }
  if (!has_final_name) {
    if (Violation violation = check_presence(NameForm::final, before, after, false)) return violation;
  }
  return has_temporary_name ? std::nullopt : check_presence(NameForm::temporary, before, after, false);
}

}  // namespace fieldlock::bench
