#include "cli/import/resume_checks.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <utility>

#include "cli/import/source_tree.h"

namespace fieldlock::cli {
namespace {

bool has_source_owner(const struct stat& source, const OwnershipGroup& existing) {
  return existing.uid == source.st_uid && existing.gid == source.st_gid;
}

}  // namespace

std::uint32_t get_initial_mode(const struct stat& source) {
  return S_ISDIR(source.st_mode) ? 0700U : (source.st_mode & 0777U) | 0600U;
}

std::int64_t make_source_tag(const std::filesystem::path& path, const std::filesystem::path& source_root,
                             InodeId root_inode) {
  const auto hash_path = [](std::string_view text, std::uint64_t seed) {
    return (XXH3_64bits_withSeed(text.data(), text.size(), seed) & UINT32_MAX) | 1U;
  };
  return static_cast<std::int64_t>(
      (hash_path(path.native(), 0) << 32U) |
      hash_path(path.lexically_relative(source_root).native(), std::to_underlying(root_inode)));
}

std::int64_t make_linked_source_tag(std::int64_t path_tag, const struct stat& source) {
  const std::array<std::uint64_t, 2> identity{source.st_dev, source.st_ino};
  return static_cast<std::int64_t>(((XXH3_64bits(identity.data(), sizeof identity) | 1U) << 32U) |
                                   (static_cast<std::uint64_t>(path_tag) & UINT32_MAX));
}

bool matches_source_tag(std::int64_t recorded_tag, std::int64_t tag) {
  const auto difference = static_cast<std::uint64_t>(recorded_tag) ^ static_cast<std::uint64_t>(tag);
  return (difference >> 32U) == 0 || (difference & UINT32_MAX) == 0;
}

bool is_renamed_directory(const Attributes& existing) {
  return existing.link->ctime_ns > std::min({existing.ownership->ctime_ns, existing.dirstat->ctime_ns});
}

bool is_renamed(const struct stat& source, const Attributes& existing) {
  // The import changes the other groups after it has named an inode, but adds hard links last.
  if (existing.type == FileType::directory) return is_renamed_directory(existing);
  return source.st_nlink == 1 &&
         existing.link->ctime_ns > std::min({existing.ownership->ctime_ns, existing.size->ctime_ns});
}

bool needs_imported_contents(const Attributes& existing) {
  return existing.type == FileType::file && existing.size->content == ContentState{} &&
         existing.size->written_size != 0;
}

bool has_source_size(const struct stat& source, const Attributes& existing) {
  const SizeGroup& size = *existing.size;
  return size.content == ContentState{} && std::cmp_equal(size.size, source.st_size) &&
         (existing.type == FileType::symlink || size.written_size == size.size);
}

bool has_source_mtime(const struct stat& source, const Attributes& existing) {
  return (existing.size ? existing.size->mtime_ns : existing.dirstat->mtime_ns) ==
         convert_time(source.st_mtim).time_ns;
}

bool has_source_ownership(const struct stat& source, const OwnershipGroup& existing) {
  return has_source_owner(source, existing) &&
         (S_ISLNK(source.st_mode) || existing.mode == (source.st_mode & 07777U));
}

bool has_initial_times(const struct stat& source, const Attributes& existing) {
  const SizeGroup& size = *existing.size;
  const bool is_new = size.content == ContentState{} && size.size == 0 && size.atime_ns == size.ctime_ns;
  return size.mtime_ns == size.ctime_ns && (is_new || has_source_size(source, existing));
}

bool is_intermediate_ownership(const struct stat& source, const OwnershipGroup& existing,
                               std::span<const std::uint32_t> importer_uids) {
  // A new directory can inherit the setgid bit.
  const std::uint32_t permission_bits = existing.mode & 0777U;
  const std::uint32_t initial_mode = get_initial_mode(source);
  const bool has_import_mode = S_ISLNK(source.st_mode) || permission_bits == initial_mode ||
                               permission_bits == (source.st_mode & 0777U);
  if (std::ranges::count(importer_uids, existing.uid) == 0)
    return has_source_owner(source, existing) && has_import_mode;
  // The import creates an entry without group and other bits if it cannot read the ACL.
  return has_import_mode || permission_bits == (initial_mode & S_IRWXU);
}

}  // namespace fieldlock::cli
