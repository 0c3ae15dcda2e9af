#include "server/storage/page_checksums.h"

#include <absl/container/fixed_array.h>
#include <fcntl.h>
#include <xxhash.h>

#include <system_error>

#include "server/storage/failure_handler.h"
#include "server/storage/table_format.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;

fs::path make_checksum_path(fs::path table_path) { return table_path.replace_extension(".checksums"); }

std::size_t count_pages(std::uint64_t byte_count) {
  return (byte_count + checksum_page_size - 1) / checksum_page_size;
}

std::uint32_t hash_bytes(std::string_view bytes, std::uint64_t seed = 0) {
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed));
}

std::span<char> view_bytes(std::span<std::uint32_t> words) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-reinterpret-cast)
  return {reinterpret_cast<char*>(words.data()), words.size_bytes()};
}

}  // namespace

void PageChecksumBuilder::append_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, checksum_page_size - partial_page_.size());
    bytes.remove_prefix(part.size());
    const std::string_view page = part.size() == checksum_page_size ? part : partial_page_.append(part);
    if (page.size() < checksum_page_size) return;
    checksums_.push_back(hash_bytes(page));
    partial_page_.clear();
  }
}

// The file holds the checksums, and then their hash with the table's id as the seed.
void PageChecksumBuilder::store_checksums(const fs::path& table_path, std::uint64_t table_id,
                                          PosixFile::FullDiskPolicy policy) const {
  std::vector<std::uint32_t> words = checksums_;
  if (!partial_page_.empty()) words.push_back(hash_bytes(partial_page_));
  words.push_back(hash_bytes(std::string_view{view_bytes(words)}, table_id));
  const PosixFile file{make_checksum_path(table_path), O_WRONLY | O_CREAT | O_TRUNC, policy};
  file.write_at(0, std::string_view{view_bytes(words)});
  file.sync_data();
}

std::optional<PageChecksums> PageChecksums::open(const fs::path& table_path, std::uint64_t table_size,
                                                 std::uint64_t table_id) try {
  PosixFile file{make_checksum_path(table_path), O_RDONLY};
  std::vector<std::uint32_t> words(count_pages(table_size) + 1);
  const std::span<char> bytes = view_bytes(words);
  if (file.read_at(0, bytes) != bytes.size() ||
      words.back() != hash_bytes({bytes.data(), bytes.size() - sizeof(std::uint32_t)}, table_id))
    return std::nullopt;
  return PageChecksums{std::move(file)};
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory && error.code() != std::errc::io_error) throw;
  return std::nullopt;
}

bool PageChecksums::verify_pages(std::uint64_t offset, std::string_view bytes, FileReader read_bytes) const {
  absl::FixedArray<std::uint32_t> checksums(count_pages(bytes.size()));
  const std::span<char> buffer = view_bytes(checksums);
  if (read_bytes(file_, offset / checksum_page_size * sizeof(std::uint32_t), buffer) != buffer.size())
    return false;
  for (std::size_t index = 0; index < checksums.size(); ++index) {
    if (checksums[index] != hash_bytes(bytes.substr(index * checksum_page_size, checksum_page_size)))
      return false;
  }
  return true;
}

void link_page_checksums(const fs::path& source, const fs::path& destination) {
  delete_page_checksums(destination);
  if (!is_table_path(source) || !fs::exists(make_checksum_path(source))) return;
  retry_while_disk_is_full(
      [&] { fs::create_hard_link(make_checksum_path(source), make_checksum_path(destination)); });
}

void rename_table(const fs::path& source, const fs::path& destination) {
  if (fs::exists(make_checksum_path(source)))
    rename_file(make_checksum_path(source), make_checksum_path(destination));
  rename_file(source, destination);
}

void delete_page_checksums(const fs::path& table_path) {
  std::error_code ignored;  // A remaining file is valid for no other table.
  if (is_table_path(table_path)) fs::remove(make_checksum_path(table_path), ignored);
}

}  // namespace fieldlock
