#include "server/storage/file_journal.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"
#include "server/storage/job_dispatcher.h"
#include "server/storage/journal_writer.h"
#include "server/storage/storage_exception.h"

namespace fieldlock {

struct FileJournal::State {
  CompletionPoster poster;
  JournalWriter writer;  ///< Used only by sync_thread.
  JournalSequence next_sequence = 1;
  JournalSequence trim_sequence = 1;
  std::vector<JournalRecord> buffered_records;
  bool is_syncing = false;
  bool is_sole_copy = false;
  JobDispatcher dispatcher{poster};
  WorkerPool sync_thread{"journal-sync", 1, ThreadRole::journal};
};

std::expected<FileJournal::Opened, OpenError> FileJournal::open(const std::filesystem::path& directory,
                                                                CompletionPoster poster,
                                                                const FileJournalOptions& options) {
  return catch_open_error([&] {
    SegmentDirectory segment_directory{directory, options};
    RecoveredSegments recovered = segment_directory.recover();
    std::unique_ptr<State> state{
        new State{.poster = std::move(poster),
                  .writer = {std::move(segment_directory), std::move(recovered.segments)},
                  .next_sequence = recovered.journal.first_sequence + recovered.journal.records.size(),
                  .trim_sequence = recovered.journal.first_sequence}};
    return Opened{.journal = std::unique_ptr<FileJournal>{new FileJournal{std::move(state)}},
                  .recovered = std::move(recovered.journal)};
  });
}

FileJournal::FileJournal(std::unique_ptr<State> state) : state_(std::move(state)) {}

FileJournal::~FileJournal() = default;

JournalSequence FileJournal::append(JournalRecord record) {
  state_->buffered_records.push_back(std::move(record));
  return state_->next_sequence++;
}

void FileJournal::sync(Action on_synced) {
  State& state = *state_;
  check(!std::exchange(state.is_syncing, true), "at most one journal sync is in flight");
  std::vector<JournalRecord> records = std::exchange(state.buffered_records, {});
  state.buffered_records.reserve(records.size());
  const JournalSequence first_sequence = state.next_sequence - records.size();
  state.dispatcher.dispatch(
      state.sync_thread,
      [&state, records = std::move(records), first_sequence, trim_sequence = state.trim_sequence,
       is_sole_copy = state.is_sole_copy] {
        if (records.empty()) return;
        state.writer.write_batch(records, first_sequence, trim_sequence);
        if (is_sole_copy) state.writer.sync_mark();
      },
      [&state, on_synced = std::move(on_synced)]() mutable {
        state.is_syncing = false;
        on_synced();
      });
}

void FileJournal::set_sole_copy(bool is_sole_copy) { state_->is_sole_copy = is_sole_copy; }

void FileJournal::trim(JournalSequence sequence) {
  state_->trim_sequence = std::clamp(sequence, state_->trim_sequence, state_->next_sequence);
}

}  // namespace fieldlock
