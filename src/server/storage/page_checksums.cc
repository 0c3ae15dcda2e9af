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

fs::path make_checksum_path(fs::path table_path) {
  return table_path.replace_extension(checksum_file_extension);
}

std::size_t count_pages(std::uint64_t byte_count) {
  return (byte_count + checksum_page_size - 1) / checksum_page_size;
}

std::uint32_t hash_bytes(std::string_view bytes) {
  return static_cast<std::uint32_t>(XXH3_64bits(bytes.data(), bytes.size()));
}

std::span<char> view_bytes(std::span<std::uint32_t> words) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-reinterpret-cast)
  return {reinterpret_cast<char*>(words.data()), words.size_bytes()};
}

/// The file holds the checksums, and then their hash with the table's id as the seed. `words` includes both.
std::uint32_t hash_checksums(std::span<const std::uint32_t> words, std::uint64_t table_id) {
  return static_cast<std::uint32_t>(
      XXH3_64bits_withSeed(words.data(), words.size_bytes() - sizeof(std::uint32_t), table_id));
}

void write_checksums(const PosixFile& file, std::span<std::uint32_t> words, std::uint64_t table_id) {
  words.back() = hash_checksums(words, table_id);
  file.write_at(0, std::string_view{view_bytes(words)});
  file.sync_data();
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

std::vector<std::uint32_t> PageChecksumBuilder::list_words() const {
  std::vector<std::uint32_t> words = checksums_;
  if (!partial_page_.empty()) words.push_back(hash_bytes(partial_page_));
  words.emplace_back();
  return words;
}

void PageChecksumBuilder::store_checksums(const fs::path& table_path, std::uint64_t table_id,
                                          PosixFile::FullDiskPolicy policy) const {
  std::vector<std::uint32_t> words = list_words();
  // Without O_TRUNC, a crash leaves what had confirmed these checksums.
  write_checksums({make_checksum_path(table_path), O_WRONLY | O_CREAT, policy}, words, table_id);
}

bool PageChecksumBuilder::is_confirmed_by(const StoredPageChecksums& stored, std::uint64_t table_id) const {
  std::vector<std::uint32_t> words = list_words();
  words.back() = stored.words_.back();
  return words == stored.words_ || words.back() == hash_checksums(words, table_id);
}

std::optional<StoredPageChecksums> StoredPageChecksums::read_file(const fs::path& table_path,
                                                                  std::uint64_t table_size) try {
  StoredPageChecksums checksums;
  checksums.words_.resize(count_pages(table_size) + 1);
  const std::span<char> bytes = view_bytes(checksums.words_);
  if (PosixFile{make_checksum_path(table_path), O_RDONLY}.read_at(0, bytes) != bytes.size())
    return std::nullopt;
  return checksums;
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory && error.code() != std::errc::io_error) throw;
  return std::nullopt;
}

bool StoredPageChecksums::belongs_to_table(std::uint64_t table_id) const {
  return words_.back() == hash_checksums(words_, table_id);
}

bool StoredPageChecksums::matches_page(std::size_t index, std::string_view page) const {
  return words_[index] == hash_bytes(page);
}

void StoredPageChecksums::set_pages(std::size_t first_index, std::string_view pages) {
  for (std::size_t index = 0; index < count_pages(pages.size()); ++index)
    words_[first_index + index] = hash_bytes(pages.substr(index * checksum_page_size, checksum_page_size));
}

void StoredPageChecksums::overwrite_file(const fs::path& table_path, std::uint64_t table_id) {
  write_checksums(PosixFile{make_checksum_path(table_path), O_WRONLY}, words_, table_id);
}

std::optional<PageChecksums> PageChecksums::open(const fs::path& table_path, std::uint64_t table_size,
                                                 std::uint64_t table_id) {
  const auto stored = StoredPageChecksums::read_file(table_path, table_size);
  if (!stored || !stored->belongs_to_table(table_id)) return std::nullopt;
  return PageChecksums{{make_checksum_path(table_path), O_RDONLY}};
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
