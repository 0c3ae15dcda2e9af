#pragma once

#include <cstdint>
#include <string>

namespace fieldlock::fill {

/// A tree of projects, directories and files whose names and modes are functions of their indexes, so that
/// no process stores anything for a file.
struct FileSet {
  static constexpr std::uint64_t directories_per_project = 1000;

  std::string root = "/fill";
  std::uint64_t directory_count = 0;
  std::uint64_t files_per_directory = 1000;

  [[nodiscard]] std::uint64_t get_project_count() const;
  /// Returns the path of the project that holds the directory.
  [[nodiscard]] std::string make_project_path(std::uint64_t directory_index) const;
  [[nodiscard]] std::string make_directory_path(std::uint64_t directory_index) const;
};

/// Returns 40 to 70 bytes: a prefix that the directory's files share, a counter and 32 random bits.
[[nodiscard]] std::string make_file_name(std::uint64_t directory_index, std::uint64_t file_index);
[[nodiscard]] std::uint32_t make_file_mode(std::uint64_t directory_index, std::uint64_t file_index);

}  // namespace fieldlock::fill
