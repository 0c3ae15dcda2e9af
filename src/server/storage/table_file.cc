#include "server/storage/table_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/uio.h>

#include <algorithm>
#include <cerrno>
#include <memory>
#include <system_error>

#include "server/storage/table_metadata.h"

namespace fieldlock {

TableFile::TableFile(const std::filesystem::path& path)
    : path_(path), file_(path, O_RDONLY), size_(file_.get_size()) {
  // A lookup needs one block, and RocksDB reads ahead by itself in scans and compactions.
  ::posix_fadvise(file_.get_descriptor(), 0, 0, POSIX_FADV_RANDOM);
  if (path.extension() != ".sst") return;
  const std::optional<std::uint64_t> table_id = read_table_id(file_);
  if (!table_id)
    throw std::system_error{EIO, std::generic_category(), "corrupt table metadata in " + path.string()};
  const std::filesystem::path directory_name = path.parent_path().filename();
  if (directory_name != staging_directory_name && directory_name != received_directory_name)
    checksums_.emplace(path, file_, *table_id);
}

template <class Reader>
std::optional<std::size_t> TableFile::read_verified(std::uint64_t offset, std::span<char> buffer,
                                                    Reader read_bytes) const {
  if (!checksums_) return read_bytes(offset, buffer);
  if (offset >= size_) return 0;
  constexpr std::size_t page_size = PageChecksums::page_size;
  const std::uint64_t begin = offset / page_size * page_size;
  const std::size_t size =
      std::min(size_, (offset + buffer.size() + page_size - 1) / page_size * page_size) - begin;
  const auto storage = std::make_unique_for_overwrite<char[]>(size);  // NOLINT(*-avoid-c-arrays)
  const std::string_view pages{storage.get(), size};
  if (read_bytes(begin, std::span{storage.get(), size}) != size || !checksums_->verify_pages(begin, pages))
    return std::nullopt;
  return pages.copy(buffer.data(), buffer.size(), offset - begin);
}

std::size_t TableFile::read_at(std::uint64_t offset, std::span<char> buffer) const {
  const std::optional<std::size_t> byte_count =
      read_verified(offset, buffer,
                    [&](std::uint64_t begin, std::span<char> bytes) { return file_.read_at(begin, bytes); });
  if (byte_count) return *byte_count;
  throw std::system_error{EIO, std::generic_category(),
                          fmt::format("page checksum mismatch in the {} bytes at offset {} of {}",
                                      buffer.size(), offset, path_.string())};
}

bool TableFile::try_read_at(std::uint64_t offset, std::span<char> buffer) const {
  const auto read_cached_bytes = [&](std::uint64_t begin, std::span<char> bytes) {
    const iovec target{.iov_base = bytes.data(), .iov_len = bytes.size()};
    return static_cast<std::size_t>(std::max<ssize_t>(
        0, ::preadv2(file_.get_descriptor(), &target, 1, static_cast<off_t>(begin), RWF_NOWAIT)));
  };
  return read_verified(offset, buffer, read_cached_bytes) == buffer.size();
}

}  // namespace fieldlock
