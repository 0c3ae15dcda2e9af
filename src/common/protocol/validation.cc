#include "common/protocol/validation.h"

#include <bit>

#include "common/base/overloaded.h"
#include "fieldlock/limits.h"

namespace fieldlock {
namespace {

Status require(bool condition, Status error = Status::invalid_argument) {
  return condition ? Status::ok : error;
}

Status validate_layout(const MkdirOperation& mkdir) {
  if (mkdir.fragment_count == 0) return require(mkdir.server_count <= max_fragment_count);
  return require(std::has_single_bit(mkdir.fragment_count) && mkdir.fragment_count <= max_fragment_count &&
                 mkdir.server_count <= mkdir.fragment_count);
}

Status validate_link_target(std::string_view link_target) {
  if (link_target.empty()) return Status::not_found;
  if (link_target.size() >= max_path_bytes) return Status::name_too_long;
  return require(!link_target.contains('\0'));
}

Status validate_lock(Groups groups, const HoldSelection& holds) {
  if (holds.tokens.size() > max_session_lock_count) return Status::invalid_argument;
  return require(groups != Groups::none && !has_any(groups, Groups::dirstat));
}

bool needs_name(const Operation& operation) {
  return operation.index() <= Operation{RenameOperation{}}.index();
}

}  // namespace

Status validate_name(std::string_view name) {
  if (name.size() > max_name_bytes) return Status::name_too_long;
  return require(!name.empty() && name != "." && name != ".." && !name.contains('/') && !name.contains('\0'));
}

Status validate_xattr_name(std::string_view name) {
  if (name.empty() || name.size() > max_xattr_name_bytes) return Status::out_of_range;
  return require(!name.contains('\0'));
}

Status validate_operation(const Operation& operation) {
  return std::visit(
      Overloaded{
          [](const CreateOperation& create) {
            // Linux has 32-bit device numbers.
            return require(create.type <= FileType::last && create.type != FileType::directory &&
                           create.type != FileType::symlink &&
                           (create.type == FileType::file || create.writer == WriterId{}) &&
                           std::in_range<std::uint32_t>(create.device_number));
          },
          [](const MkdirOperation& mkdir) { return validate_layout(mkdir); },
          [](const SymlinkOperation& symlink) { return validate_link_target(symlink.link_target); },
          [](const SetXattrOperation& set) {
            const Status status = validate_xattr_name(set.xattr.name);
            if (status != Status::ok) return status;
            return require(set.xattr.value.size() <= max_xattr_value_bytes, Status::value_too_large);
          },
          [](const RemoveXattrOperation& remove) { return validate_xattr_name(remove.name); },
          [](const LockOperation& lock) { return validate_lock(lock.groups, lock.replaced_holds); },
          [](const UnlockOperation& unlock) {
            if (unlock.kept_sequences.size() > max_session_lock_count) return Status::invalid_argument;
            return validate_lock(unlock.groups, unlock.released_holds);
          },
          [](const auto& /*operation*/) { return Status::ok; },
      },
      operation);
}

bool is_valid_sequence_window(std::uint64_t sequence_floor,
                              const std::vector<SequenceRange>& retained_sequences) {
  std::uint64_t end = 0;
  for (const SequenceRange& range : retained_sequences) {
    if (range.begin < end || range.end <= range.begin) return false;
    end = range.end;
  }
  return end <= sequence_floor && retained_sequences.size() <= max_retained_range_count;
}

Status validate_mutation(const Mutation& mutation) {
  if (mutation.sequence == 0 || mutation.sequence_floor > mutation.sequence ||
      !is_valid_sequence_window(mutation.sequence_floor, mutation.retained_sequences) ||
      mutation.fences.size() > max_session_lock_count ||
      mutation.credentials.supplementary_gids.size() > max_supplementary_gid_count) {
    return Status::invalid_argument;
  }
  if (needs_name(mutation.operation) || !mutation.target.name.empty()) {
    if (const Status status = validate_name(mutation.target.name); status != Status::ok) return status;
  }
  if (const auto* rename = std::get_if<RenameOperation>(&mutation.operation)) {
    if (rename->should_exchange && rename->no_replace) return Status::invalid_argument;
    return validate_name(rename->destination.name);
  }
  return validate_operation(mutation.operation);
}

bool is_valid_cursor(const ListCursor& cursor) {
  std::uint64_t end_hash = 0;
  for (const ListPosition& position : cursor) {
    const bool is_ascending = end_hash <= position.name_hash && position.name_hash < position.end_hash;
    if (!is_ascending || position.name.size() > max_name_bytes) return false;
    end_hash = position.end_hash;
  }
  return !cursor.empty() && cursor.size() <= max_list_range_count && end_hash <= name_hash_end;
}

}  // namespace fieldlock
