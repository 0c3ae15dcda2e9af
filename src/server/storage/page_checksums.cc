#include "server/storage/page_checksums.h"

#include <fcntl.h>
#include <xxhash.h>

#include <optional>
#include <span>
#include <string>
#include <system_error>

namespace fieldlock {
namespace {

namespace fs = std::filesystem;
constexpr std::size_t page_size = PageChecksums::page_size;

fs::path make_checksum_path(fs::path table_path) { return table_path.replace_extension(".checksums"); }

std::uint32_t hash_bytes(std::string_view bytes, std::uint64_t seed = 0) {
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed));
}

std::span<char> view_bytes(std::span<std::uint32_t> words) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-reinterpret-cast)
  return {reinterpret_cast<char*>(words.data()), words.size_bytes()};
}

/// The file holds the checksums, and then their hash with the table's id as the seed. So a torn file, and one
/// of an earlier table with the same name, count as absent.
std::optional<std::vector<std::uint32_t>> load_checksums(const fs::path& path, std::size_t page_count,
                                                         std::uint64_t table_id) try {
  std::vector<std::uint32_t> words(page_count + 1);
  const std::span<char> bytes = view_bytes(words);
  if (PosixFile{path, O_RDONLY}.read_at(0, bytes) != bytes.size() ||
      words.back() != hash_bytes({bytes.data(), page_count * sizeof(std::uint32_t)}, table_id))
    return std::nullopt;
  words.pop_back();
  return words;
} catch (const std::system_error&) {
  return std::nullopt;
}

/// Neither syncs nor reports a failure, because the next open computes what is missing.
void store_checksums(const fs::path& path, std::vector<std::uint32_t> words, std::uint64_t table_id) try {
  words.push_back(hash_bytes(std::string_view{view_bytes(words)}, table_id));
  PosixFile{path, O_WRONLY | O_CREAT | O_TRUNC, PosixFile::FullDiskPolicy::fail}.write_at(
      0, std::string_view{view_bytes(words)});
} catch (const std::system_error&) {
  return;
}

std::vector<std::uint32_t> compute_checksums(const PosixFile& table, std::size_t page_count) {
  constexpr std::size_t pages_per_read = 256;
  std::vector<std::uint32_t> checksums;
  checksums.reserve(page_count);
  std::string buffer(pages_per_read * page_size, '\0');
  for (std::size_t first_page = 0; first_page < page_count; first_page += pages_per_read) {
    const std::string_view bytes{buffer.data(), table.read_at(first_page * page_size, buffer)};
    for (std::size_t offset = 0; offset < bytes.size(); offset += page_size)
      checksums.push_back(hash_bytes(bytes.substr(offset, page_size)));
  }
  return checksums;
}

}  // namespace

PageChecksums::PageChecksums(const fs::path& table_path, const PosixFile& table, std::uint64_t table_id) {
  const fs::path path = make_checksum_path(table_path);
  const std::size_t page_count = (table.get_size() + page_size - 1) / page_size;
  if (auto stored_checksums = load_checksums(path, page_count, table_id)) {
    checksums_ = std::move(*stored_checksums);
    return;
  }
  checksums_ = compute_checksums(table, page_count);
  store_checksums(path, checksums_, table_id);
}

bool PageChecksums::verify_pages(std::uint64_t offset, std::string_view bytes) const {
  for (std::size_t start = 0; start < bytes.size(); start += page_size) {
    const std::size_t index = (offset + start) / page_size;
    if (index >= checksums_.size() || checksums_[index] != hash_bytes(bytes.substr(start, page_size)))
      return false;
  }
  return true;
}

void PageChecksums::delete_stored_checksums(const fs::path& table_path) {
  std::error_code ignored;  // A remaining file is valid for no other table.
  if (table_path.extension() == ".sst") fs::remove(make_checksum_path(table_path), ignored);
}

}  // namespace fieldlock
