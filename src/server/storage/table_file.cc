#include "server/storage/table_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/uio.h>

#include <algorithm>
#include <cerrno>
#include <memory>
#include <system_error>

#include "server/storage/table_format.h"
#include "server/storage/table_verifier.h"

namespace fieldlock {
namespace {

std::size_t read_bytes_blocking(const PosixFile& file, std::uint64_t offset, std::span<char> buffer) {
  return file.read_at(offset, buffer);
}

std::size_t read_cached_bytes(const PosixFile& file, std::uint64_t offset, std::span<char> buffer) {
  const iovec target{.iov_base = buffer.data(), .iov_len = buffer.size()};
  return static_cast<std::size_t>(std::max<ssize_t>(
      0, ::preadv2(file.get_descriptor(), &target, 1, static_cast<off_t>(offset), RWF_NOWAIT)));
}

PageChecksumBuilder compute_checksums(const PosixFile& table) {
  PageChecksumBuilder checksums;
  std::string buffer(std::size_t{1} << 20U, '\0');
  for (std::uint64_t offset = 0; offset < table.get_size(); offset += buffer.size())
    checksums.append_bytes({buffer.data(), table.read_at(offset, buffer)});
  return checksums;
}

}  // namespace

TableFile::TableFile(const std::filesystem::path& path)
    : path_(path), file_(path, O_RDONLY), size_(file_.get_size()) {
  if (is_table_path(path)) checksums_ = open_checksums();
  // A lookup needs one block, and RocksDB reads ahead by itself in scans and compactions.
  ::posix_fadvise(file_.get_descriptor(), 0, 0, POSIX_FADV_RANDOM);
}

void TableFile::prefetch_bytes(std::uint64_t offset, std::size_t byte_count) const {
  ::posix_fadvise(file_.get_descriptor(), static_cast<off_t>(offset), static_cast<off_t>(byte_count),
                  POSIX_FADV_WILLNEED);
}

PageChecksums TableFile::open_checksums() const {
  const std::optional<TableMetadata> metadata = read_table_metadata(file_);
  if (!metadata) throw_damage("corrupt table metadata");
  const std::uint64_t table_id = metadata->get_table_id();
  if (auto checksums = PageChecksums::open(path_, size_, table_id)) return std::move(*checksums);
  // The checksums come first, so that they cover no change that follows the verification.
  const PageChecksumBuilder builder = compute_checksums(file_);
  if (const auto damage = find_table_damage(file_, *metadata)) throw_damage(*damage);
  if (!std::filesystem::exists(path_.parent_path() / acceptance_marker_name)) {
    const auto stored = StoredPageChecksums::read_file(path_, size_);
    if (!stored || !builder.is_confirmed_by(*stored, table_id)) {
      throw_damage(fmt::format(
          "the page checksums are lost (to accept the table without them, create the file {} beside it)",
          acceptance_marker_name));
    }
  }
  builder.store_checksums(path_, table_id, PosixFile::FullDiskPolicy::retry);
  if (auto checksums = PageChecksums::open(path_, size_, table_id)) return std::move(*checksums);
  throw_damage("the new page checksums are unreadable");
}

std::optional<std::size_t> TableFile::read_verified(std::uint64_t offset, std::span<char> buffer,
                                                    PageChecksums::FileReader read_bytes) const {
  if (!checksums_) return read_bytes(file_, offset, buffer);
  if (offset >= size_) return 0;
  constexpr std::size_t page_size = checksum_page_size;
  const std::uint64_t begin = offset / page_size * page_size;
  const std::size_t size =
      std::min(size_, (offset + buffer.size() + page_size - 1) / page_size * page_size) - begin;
  const auto storage = std::make_unique_for_overwrite<char[]>(size);  // NOLINT(*-avoid-c-arrays)
  const std::string_view pages{storage.get(), size};
  if (read_bytes(file_, begin, {storage.get(), size}) != size ||
      !checksums_->verify_pages(begin, pages, read_bytes))
    return std::nullopt;
  return pages.copy(buffer.data(), buffer.size(), offset - begin);
}

std::size_t TableFile::read_at(std::uint64_t offset, std::span<char> buffer) const {
  if (const auto byte_count = read_verified(offset, buffer, read_bytes_blocking)) return *byte_count;
  throw_damage(fmt::format("page checksum mismatch in the {} bytes at offset {}", buffer.size(), offset));
}

bool TableFile::try_read_at(std::uint64_t offset, std::span<char> buffer) const {
  return read_verified(offset, buffer, read_cached_bytes) == buffer.size();
}

void TableFile::throw_damage(std::string_view description) const {
  throw std::system_error{EIO, std::generic_category(), fmt::format("{}: {}", path_.string(), description)};
}

}  // namespace fieldlock
