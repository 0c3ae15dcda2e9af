#pragma once

#include <deque>
#include <optional>
#include <string>

#include "fieldlock/client.h"
#include "mount/operations/scan_predictor.h"

namespace fieldlock::mount {

struct SavedDirectoryStream;

/// One open directory. It keeps the entries that it has listed, so that an offset names the same entry until
/// the stream is rewound. The kernel serializes the reads of one stream.
class DirectoryStream {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  struct Entry {
    std::string name;
    InodeId inode{};
    FileType type = FileType::directory;
  };

  DirectoryStream(Client& client, ScanPredictor& scans, InodeId directory, CallOptions options)
      : client_(client), scans_(scans), directory_(directory), options_(std::move(options)) {}
  ~DirectoryStream();

  void rewind_stream();
  /// Returns null at the end. "." and ".." come first. Throws std::system_error.
  [[nodiscard]] const Entry* find_entry(std::size_t offset);

  [[nodiscard]] SavedDirectoryStream save_state() const;
  /// Needs a new stream with the saved directory and credentials.
  void restore_state(SavedDirectoryStream saved);

 private:
  void read_dot_entries();
  void read_page();

  Client& client_;
  ScanPredictor& scans_;
  InodeId directory_;
  CallOptions options_;
  std::deque<Entry> entries_;
  std::optional<std::string> cursor_ = "";  ///< Absent at the end.
};

}  // namespace fieldlock::mount
