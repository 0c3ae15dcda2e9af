#include "common/protocol/validation.h"

#include <algorithm>
#include <bit>
#include <set>

#include "common/base/acl_rules.h"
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

/// Checks the ranges of one publication against the limits of extents.h.
class RangeValidator {
 public:
  /// Returns the sum of their lengths.
  std::uint64_t add_ranges(const std::vector<FileRange>& ranges) {
    std::uint64_t byte_count = 0;
    for (const FileRange& range : ranges) {
      if (status_ == Status::ok) status_ = add_range(range);
      if (status_ == Status::ok) byte_count += range.length;
    }
    return byte_count;
  }
  [[nodiscard]] Status get_status() const { return status_; }

 private:
  Status add_range(FileRange range) {
    if (range.offset > max_file_size_bytes || range.length > max_file_size_bytes - range.offset)
      return Status::file_too_large;
    if (range.length == 0 || ++range_count_ > max_publication_range_count) return Status::invalid_argument;
    for (auto index = range.offset / chunk_bytes; index <= (range.get_end() - 1) / chunk_bytes; ++index) {
      if (std::ranges::find(chunks_, index) == chunks_.end()) chunks_.push_back(index);
      if (chunks_.size() > max_publication_chunk_count) return Status::invalid_argument;
    }
    return Status::ok;
  }

  Status status_ = Status::ok;
  std::size_t range_count_ = 0;
  std::vector<std::uint64_t> chunks_;
};

Status validate_publication(const Publication& publication) {
  if (publication.new_size > max_file_size_bytes) return Status::file_too_large;
  RangeValidator ranges;
  ranges.add_ranges(publication.holes);
  const std::uint64_t payload_bytes = ranges.add_ranges(publication.payload_pieces);
  // The authority checks the exact size, with the checksums. A piece of a payload has two units at most.
  bool is_valid = publication.generation != 0 && publication.number != 0 &&
                  !(publication.new_size && publication.has_ranges()) && payload_bytes <= max_payload_bytes &&
                  publication.payload.size() <=
                      payload_bytes + (2 * checksum_bytes * publication.payload_pieces.size()) &&
                  publication.blocks.size() <= max_publication_block_count;
  std::set<std::uint64_t> indexes;
  for (const PublishedBlock& block : publication.blocks) {
    is_valid = is_valid && ranges.add_ranges(block.pieces) <= max_block_bytes && !block.pieces.empty() &&
               indexes.insert(block.index).second;
  }
  return ranges.get_status() != Status::ok ? ranges.get_status() : require(is_valid);
}

Status validate_xattr(const Xattr& xattr) {
  const Status status = validate_xattr_name(xattr.name);
  if (status != Status::ok) return status;
  return require(xattr.value.size() <= max_xattr_value_bytes, Status::value_too_large);
}

/// `limit_error` is the result if there are more than one inode can have.
Status validate_xattrs(const std::vector<Xattr>& xattrs, Status limit_error) {
  std::size_t byte_count = 0;
  for (const Xattr& xattr : xattrs) {
    if (const Status status = validate_xattr(xattr); status != Status::ok) return status;
    byte_count += xattr.name.size() + xattr.value.size();
  }
  return require(xattrs.size() <= max_xattr_count && byte_count <= max_xattr_total_bytes, limit_error);
}

Status validate_published_file(const PublishOperation& publish) {
  static_assert(max_published_bytes <= max_payload_bytes);
  if (publish.size > max_file_size_bytes) return Status::file_too_large;
  if (publish.bytes.size() > std::min<std::uint64_t>(max_published_bytes, publish.size))
    return Status::invalid_argument;
  return validate_xattrs(publish.xattrs, Status::no_space);
}

Status validate_imported_attributes(const ImportedAttributes& attributes) {
  if (const Status status = validate_xattrs(attributes.xattrs, Status::invalid_argument);
      status != Status::ok)
    return status;
  return require(std::ranges::adjacent_find(attributes.xattrs, std::greater_equal{}, &Xattr::name) ==
                     attributes.xattrs.end() &&
                 validate_acl(attributes.access_acl) == Status::ok &&
                 validate_acl(attributes.default_acl) == Status::ok);
}

bool needs_name(const Operation& operation) {
  return operation.index() <= Operation{RenameOperation{}}.index() || is_creation(operation);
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
                           (create.type == FileType::file || create.file_creation == FileCreation::plain) &&
                           create.file_creation <= FileCreation::last &&
                           std::in_range<std::uint32_t>(create.device_number));
          },
          [](const MkdirOperation& mkdir) { return validate_layout(mkdir); },
          [](const SymlinkOperation& symlink) { return validate_link_target(symlink.link_target); },
          [](const PublishOperation& publish) { return validate_published_file(publish); },
          [](const SetAclOperation& set) {
            return set.kind <= AclKind::last ? validate_acl(set.acl) : Status::invalid_argument;
          },
          [](const SetXattrOperation& set) { return validate_xattr(set.xattr); },
          [](const FinishImportOperation& finish) { return validate_imported_attributes(finish.attributes); },
          [](const RemoveXattrOperation& remove) { return validate_xattr_name(remove.name); },
          [](const LockOperation& lock) { return validate_lock(lock.groups, lock.replaced_holds); },
          [](const UnlockOperation& unlock) {
            if (unlock.kept_sequences.size() > max_session_lock_count) return Status::invalid_argument;
            return validate_lock(unlock.groups, unlock.released_holds);
          },
          [](const ContentOperation& contents) {
            const auto* publication = std::get_if<Publication>(&contents.step);
            return publication != nullptr ? validate_publication(*publication) : Status::ok;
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
      mutation.fences.size() > max_session_lock_count || mutation.lock_fences.size() > max_lock_fence_count ||
      mutation.credentials.supplementary_gids.size() > max_supplementary_gid_count) {
    return Status::invalid_argument;
  }
  if (std::holds_alternative<ContentOperation>(mutation.operation) && !mutation.target.name.empty())
    return Status::invalid_argument;
  if (needs_name(mutation.operation) || !mutation.target.name.empty()) {
    if (const Status status = validate_name(mutation.target.name); status != Status::ok) return status;
  }
  if (const auto* rename = std::get_if<RenameOperation>(&mutation.operation)) {
    if (rename->should_exchange && rename->no_replace) return Status::invalid_argument;
    return validate_name(rename->destination.name);
  }
  return validate_operation(mutation.operation);
}

const Publication* find_publication(const Operation& operation) {
  const auto* contents = std::get_if<ContentOperation>(&operation);
  return contents != nullptr ? std::get_if<Publication>(&contents->step) : nullptr;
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
