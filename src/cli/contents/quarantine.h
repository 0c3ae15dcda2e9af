#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <string>

#include "mount/content_store.h"

namespace fieldlock::cli {

/// A new directory below quarantine/, with the layout of the data directory. Nothing deletes its files.
/// Methods are thread-safe and throw std::system_error.
class Quarantine {
 public:
  explicit Quarantine(const mount::ContentStore& store);

  /// Does nothing if the file is gone.
  void move_file(ContentId content);
  /// The copy is durable. If a whole one would nearly fill the file system, it copies only the bytes from
  /// `tail_offset` on, to the same offsets of a file with the suffix ".tail", and returns false.
  [[nodiscard]] bool copy_file(ContentId content, std::uint64_t byte_count, std::uint64_t tail_offset);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] std::uint64_t get_file_count() const { return file_count_; }

 private:
  /// Creates the ancestors of the path that it returns.
  [[nodiscard]] std::filesystem::path prepare_destination(ContentId content) const;

  [[nodiscard]] bool reserve_space(std::uint64_t byte_count);

  const mount::ContentStore& store_;
  std::atomic<std::uint64_t> whole_copy_budget_bytes_;
  std::string name_;
  std::atomic<std::uint64_t> file_count_ = 0;
};

}  // namespace fieldlock::cli
