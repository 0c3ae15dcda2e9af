#include "common/protocol/name_stem.h"
#include "server/namespace/step_applier.h"

namespace fieldlock {

void count_entry(Contribution& contribution, const EntryRow& entry, int sign) {
  (entry.type == FileType::directory ? contribution.direct.subdirectory_count
                                     : contribution.direct.file_count) += sign;
  if (entry.accounted) contribution.nested.add(entry.accounted->counts, sign);
}

void StepApplier::change_entry(InodeId directory, std::string_view name, const EntryRow* entry,
                               bool is_counted) const {
  const std::uint64_t name_hash = workspace_.get_namespace().hash_name(directory, name);
  std::string key = make_entry_key(directory, name_hash, name);
  const std::optional<EntryRow> old_entry = workspace_.read<EntryRow>(key);
  PartRow part = workspace_.read_part(directory).value_or(PartRow{});
  if (!workspace_.is_complete()) return;
  PartRow::OwnedFragment* fragment = part.find_fragment(name_hash);
  if (fragment == nullptr) return workspace_.skip_step({directory, "the name's fragment is absent"});
  if (entry == nullptr && !old_entry) return workspace_.skip_step({directory, "the erased name is absent"});
  workspace_.get_namespace().name_watches.notify_name(directory, name_hash);

  const Counts old_counts = part.contribution.direct;
  if (old_entry) {
    --fragment->entry_count;
    // A replaced target leaves the directory even if the name that replaces it was there before.
    if (is_counted || entry != nullptr) count_entry(part.contribution, *old_entry, -1);
  }
  if (entry != nullptr) {
    ++fragment->entry_count;
    if (is_counted) count_entry(part.contribution, *entry, 1);
    workspace_.put(std::move(key), *entry);
  } else {
    workspace_.erase(std::move(key));
  }
  // A step has the time of its plan, and can be applied after later changes. It then still changes the mtime,
  // except for the new name of a rename within the directory, which no gather waits for.
  const std::int64_t latest_time_ns = std::max(time_ns_, workspace_.get_namespace().state.get_wall_time_ns());
  if (std::int64_t& mtime_ns = part.contribution.mtime_ns;
      time_ns_ >= mtime_ns || mtime_ns - max_mtime_lead_ns > latest_time_ns) {
    mtime_ns = time_ns_;
  } else if (is_counted || old_entry) {
    ++mtime_ns;
  }
  part.contribution.mtime_version = part.contribution.version + 1;
  const PartRow::OwnedFragment changed_fragment = *fragment;
  const Counts new_counts = part.contribution.direct;
  workspace_.add_quota_usage(part.quotas, Usage::make(new_counts) - Usage::make(old_counts));
  workspace_.put_changed_part(directory, std::move(part), changed_fragment);
  PartChange& change = workspace_.get_last_part_change();
  change.direct = new_counts;
  change.direct.add(old_counts, -1);
  // A rename within the directory counts no new name, but depends on the change that counted the old one.
  change.inodes = {entry != nullptr ? entry->inode : InodeId{}, old_entry ? old_entry->inode : InodeId{}};

  const std::string_view stem =
      get_name_hash_version(directory) == NameHashVersion::stem ? find_stem(name) : name;
  if (stem.size() == name.size() || old_entry.has_value() == (entry != nullptr)) return;
  change.temporary_name_change = old_entry ? -1 : 1;
  change.stem_hash = workspace_.get_namespace().hash_name(directory, stem);
}

void StepApplier::operator()(const PutEntryStep& step) const {
  change_entry(step.directory, step.name, &step.entry, step.is_counted);
}

void StepApplier::operator()(const EraseEntryStep& step) const {
  change_entry(step.directory, step.name, nullptr, step.is_counted);
}

}  // namespace fieldlock
