#pragma once

#include <cstddef>
#include <expected>
#include <filesystem>
#include <memory>

#include "server/storage/completion_poster.h"
#include "server/storage/journal.h"
#include "server/storage/open_error.h"

namespace fieldlock {

struct FileJournalOptions {
  /// Segments double in size from the minimum to the maximum, so that an idle server uses little space.
  std::size_t min_segment_byte_count = std::size_t{1} << 20U;
  std::size_t max_segment_byte_count = std::size_t{32} << 20U;
};

/// A Journal in a directory of recycled segment files. Destroy it on the event loop's thread: the destructor
/// waits for a write in progress, and no callback runs afterwards, even one that is already posted.
class FileJournal final : public Journal {
 public:
  struct Opened {
    std::unique_ptr<FileJournal> journal;
    RecoveredJournal recovered;
  };

  /// Creates `directory` if it is absent, and reads its records. Blocks.
  [[nodiscard]] static std::expected<Opened, OpenError> open(const std::filesystem::path& directory,
                                                             CompletionPoster poster,
                                                             const FileJournalOptions& options = {});

  FileJournal(const FileJournal&) = delete;
  FileJournal& operator=(const FileJournal&) = delete;
  FileJournal(FileJournal&&) = delete;
  FileJournal& operator=(FileJournal&&) = delete;
  ~FileJournal() override;

  JournalSequence append(JournalRecord record) override;
  void sync(Action on_synced) override;
  void trim(JournalSequence sequence) override;

  /// While `is_sole_copy`, each sync takes a second one, after which recovery can tell damage to the last
  /// batch from a torn write.
  void set_sole_copy(bool is_sole_copy);

 private:
  struct State;
  explicit FileJournal(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace fieldlock
