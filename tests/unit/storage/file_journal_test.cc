#include "server/storage/file_journal.h"

#include <gmock/gmock.h>

#include <string>

#include "common/base/codec.h"
#include "server/storage/segment_directory.h"
#include "server/storage/sequence_mark.h"
#include "unit/storage/storage_fixture.h"

namespace fieldlock {
namespace {

constexpr FileJournalOptions small_segments{.min_segment_byte_count = 4 * journal_block_size,
                                            .max_segment_byte_count = 8 * journal_block_size};

JournalRecord make_entry(LogIndex index, std::size_t payload_size = 100) {
  return EntryRecord{.shard = ShardId{3},
                     .index = index,
                     .term = Term{2},
                     .payload = share_bytes(std::string(payload_size, static_cast<char>(index)))};
}

class FileJournalTest : public StorageFixture {
 protected:
  void TearDown() override {
    close_journal();
    StorageFixture::TearDown();
  }

  void close_journal() { journal_.reset(); }
  FileJournal& get_journal() { return *journal_; }

  RecoveredJournal reopen_journal() {
    close_journal();
    FileJournal::Opened opened = FileJournal::open(get_directory(), make_poster(), small_segments).value();
    journal_ = std::move(opened.journal);
    return std::move(opened.recovered);
  }

  void expect_open_error(OpenError::Kind kind) {
    const auto opened = FileJournal::open(get_directory(), make_poster(), small_segments);
    ASSERT_FALSE(opened);
    EXPECT_EQ(opened.error().kind, kind) << opened.error().message;
    EXPECT_THAT(opened.error().message, testing::HasSubstr(get_directory()));
  }

  void sync_journal() {
    wait_for_completion([&](Action on_synced) { journal_->sync(std::move(on_synced)); });
  }

  /// Writes one batch for each sequence number from `first` to `last`.
  void write_batches(JournalSequence first, JournalSequence last) {
    for (JournalSequence sequence = first; sequence <= last; ++sequence) {
      ASSERT_EQ(journal_->append(make_entry(sequence)), sequence);
      sync_journal();
    }
  }

  /// Leaves a closed journal with records 1 to 6, two in each of three segments.
  void write_three_segments() {
    for (JournalSequence first = 1; first < 6; first += 2) {
      reopen_journal();
      write_batches(first, first + 1);
    }
    close_journal();
  }

  void corrupt_batch(std::size_t segment_index, std::size_t batch_index) {
    overwrite_file(list_files(".segment").at(segment_index), ((batch_index + 1) * journal_block_size) + 80,
                   "corrupt");
  }

 private:
  std::unique_ptr<FileJournal> journal_;
};

void expect_entries_up_to(const RecoveredJournal& recovered, JournalSequence last) {
  std::vector<JournalRecord> expected;
  for (JournalSequence sequence = recovered.first_sequence; sequence <= last; ++sequence) {
    expected.push_back(make_entry(sequence));
  }
  EXPECT_EQ(recovered.first_sequence + recovered.records.size(), last + 1);
  EXPECT_EQ(encode(recovered.records), encode(expected));
}

TEST_F(FileJournalTest, RecoversSyncedRecordsOfEveryKind) {
  EXPECT_TRUE(reopen_journal().records.empty());
  const std::vector<JournalRecord> records{
      make_entry(1), VoteRecord{.shard = ShardId{4}, .term = Term{9}, .voted_for = ServerId{2}},
      ResetRecord{.shard = ShardId{5}}, make_entry(2, 0)};
  for (const JournalRecord& record : records) get_journal().append(record);
  sync_journal();
  sync_journal();
  get_journal().append(make_entry(3));
  const RecoveredJournal recovered = reopen_journal();
  EXPECT_EQ(recovered.first_sequence, 1);
  EXPECT_EQ(encode(recovered.records), encode(records));
}

TEST_F(FileJournalTest, StoresAnEntryLargerThanASegment) {
  reopen_journal();
  const std::vector records{make_entry(1), make_entry(2, std::size_t{32} << 20U), make_entry(3)};
  for (const JournalRecord& record : records) {
    get_journal().append(record);
    sync_journal();
  }
  EXPECT_TRUE(encode(reopen_journal().records) == encode(records));
}

TEST_F(FileJournalTest, KeepsUntrimmedRecordsAndSequenceNumbersAcrossRestarts) {
  reopen_journal();
  RecoveredJournal recovered;
  for (JournalSequence first = 1; first < 600; first += 150) {
    for (JournalSequence sequence = first; sequence < first + 150; sequence += 10) {
      get_journal().trim(sequence);
      write_batches(sequence, sequence + 9);
    }
    recovered = reopen_journal();
    EXPECT_LE(recovered.first_sequence, first + 140);
    expect_entries_up_to(recovered, first + 149);
  }
  EXPECT_GT(recovered.first_sequence, 1);
}

TEST_F(FileJournalTest, ContinuesSequenceNumbersAfterTrimmingEverything) {
  write_three_segments();
  reopen_journal();
  get_journal().append(make_entry(7));
  get_journal().trim(8);
  sync_journal();
  reopen_journal();
  reopen_journal();
  EXPECT_EQ(get_journal().append(make_entry(8)), 8);
}

TEST_F(FileJournalTest, RecycledSegmentHidesItsOldBatches) {
  constexpr std::size_t segment_size = 8 * journal_block_size;
  SegmentDirectory directory{get_directory(), {segment_size, segment_size}};
  EXPECT_TRUE(directory.recover().segments.empty());
  const PreparedSegment first = directory.prepare_segment(ReserveUse::running);
  BlockBuffer blocks;
  encode_batch(first.identity, {.offset = journal_block_size, .first_sequence = 1},
               encode(std::vector{make_entry(1)}), blocks);
  first.file.write_at(journal_block_size, blocks.get_bytes());
  directory.retire_segment(first.identity.generation);
  EXPECT_GT(directory.prepare_segment(ReserveUse::running).identity.generation, first.identity.generation);
  const std::string bytes = PosixFile{list_files(".segment").at(0), 0}.read_all();
  EXPECT_TRUE(bytes.contains(blocks.get_bytes())) << "the file was not recycled";
  EXPECT_TRUE(parse_segment(bytes).value().records.empty());
}

TEST_F(FileJournalTest, DropsATornFinalBatchAndContinues) {
  write_three_segments();
  corrupt_batch(2, 1);
  SequenceMark{get_directory()}.write_sequence(5);  // The sync of a torn batch never returned.
  expect_entries_up_to(reopen_journal(), 5);
  write_batches(6, 8);
  expect_entries_up_to(reopen_journal(), 8);
}

TEST_F(FileJournalTest, ReportsCorruptionOfASyncedFinalBatch) {
  write_three_segments();
  corrupt_batch(2, 1);
  expect_open_error(OpenError::Kind::damaged);
}

TEST_F(FileJournalTest, ReportsAMissingLastSegment) {
  write_three_segments();
  std::filesystem::remove(list_files(".segment").at(2));
  expect_open_error(OpenError::Kind::damaged);
}

TEST_F(FileJournalTest, ReportsCorruptionBeforeTheFinalBatch) {
  write_three_segments();
  corrupt_batch(2, 0);
  expect_open_error(OpenError::Kind::damaged);
}

TEST_F(FileJournalTest, ReportsCorruptionAtTheEndOfAnEarlierSegment) {
  write_three_segments();
  corrupt_batch(1, 1);
  expect_open_error(OpenError::Kind::damaged);
}

TEST_F(FileJournalTest, IgnoresCorruptionOfTrimmedRecords) {
  for (const JournalSequence trim_sequence : {3, 4}) {
    for (const bool is_trim_in_next_segment : {false, true}) {
      std::filesystem::remove_all(get_directory());
      reopen_journal();
      get_journal().append(make_entry(1));
      write_batches(2, 3);
      get_journal().append(make_entry(4));
      if (is_trim_in_next_segment) {
        sync_journal();
        reopen_journal();
      }
      get_journal().append(make_entry(5));
      get_journal().trim(trim_sequence);
      sync_journal();
      close_journal();
      // This batch holds record 3.
      corrupt_batch(0, 1);
      if (trim_sequence == 3) {
        expect_open_error(OpenError::Kind::damaged);
        continue;
      }
      for (int count = 0; count < 2; ++count) {
        const RecoveredJournal recovered = reopen_journal();
        EXPECT_EQ(recovered.first_sequence, 4);
        expect_entries_up_to(recovered, 5);
      }
      close_journal();
    }
  }
}

TEST_F(FileJournalTest, ReportsAMissingFirstSegment) {
  write_three_segments();
  std::filesystem::remove(list_files(".segment").at(0));
  expect_open_error(OpenError::Kind::damaged);
}

TEST_F(FileJournalTest, ReportsAMissingMiddleSegment) {
  write_three_segments();
  std::filesystem::remove(list_files(".segment").at(1));
  expect_open_error(OpenError::Kind::damaged);
}

TEST_F(FileJournalTest, IgnoresAPartlyPreparedSegment) {
  write_three_segments();
  std::ofstream{get_directory() / "0000000000000009.spare"} << "torn header";
  expect_entries_up_to(reopen_journal(), 6);
}

TEST_F(FileJournalTest, RefusesADirectoryInUse) {
  reopen_journal();
  expect_open_error(OpenError::Kind::io);
}

TEST_F(FileJournalTest, SkipsAPostedCallbackAfterDestruction) {
  reopen_journal();
  bool has_run = false;
  get_journal().append(make_entry(1));
  get_journal().sync([&] { has_run = true; });
  Action completion = wait_for_action();
  close_journal();
  completion();
  EXPECT_FALSE(has_run);
}

}  // namespace
}  // namespace fieldlock
