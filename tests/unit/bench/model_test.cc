#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bench/listing_check.h"
#include "bench/name_pool.h"
#include "bench/tracked_directory.h"

namespace fieldlock::bench {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

std::vector<std::uint64_t> list_accepted_versions(const InodeVersions& versions,
                                                  const VersionFloors& floors) {
  std::vector<std::uint64_t> accepted;
  for (std::uint64_t version = 0; version < 8; ++version) {
    if (!versions.check_read(Field::size, floors, version, no_version_modulus)) accepted.push_back(version);
  }
  return accepted;
}

TEST(InodeVersionsTest, AWriteSupersedesOnlyAfterItsAcknowledgement) {
  InodeVersions versions;
  const auto write = versions.begin_write(Field::size);
  const VersionFloors earlier_floors = versions.get_floors();
  versions.end_write(write, Outcome::applied);
  EXPECT_THAT(list_accepted_versions(versions, earlier_floors), ElementsAre(0, 1));
  EXPECT_THAT(list_accepted_versions(versions, versions.get_floors()), ElementsAre(1));
}

TEST(InodeVersionsTest, ConcurrentWritesApplyInAnyOrder) {
  InodeVersions versions;
  const auto first = versions.begin_write(Field::size);
  versions.end_write(versions.begin_write(Field::size), Outcome::applied);
  versions.end_write(first, Outcome::applied);
  EXPECT_THAT(list_accepted_versions(versions, versions.get_floors()), ElementsAre(1, 2));
}

TEST(InodeVersionsTest, AnUnknownWriteMayApplyLateAndARejectedOneNever) {
  InodeVersions versions;
  for (const Outcome outcome : {Outcome::unknown, Outcome::applied, Outcome::applied, Outcome::rejected}) {
    versions.end_write(versions.begin_write(Field::size), outcome);
  }
  EXPECT_THAT(list_accepted_versions(versions, versions.get_floors()), ElementsAre(1, 3));
}

TEST(FieldValuesTest, ChecksModesAfterTheEncodingWraps) {
  InodeVersions versions;
  for (int count = 0; count < 70; ++count)
    versions.end_write(versions.begin_write(Field::mode), Outcome::applied);
  const auto check_mode = [&](std::uint32_t mode) {
    return check_ownership(versions, versions.get_floors(), FileType::directory, {},
                           {.mode = static_cast<std::uint16_t>(mode)});
  };
  EXPECT_FALSE(check_mode(encode_mode(FileType::directory, 70)));
  EXPECT_TRUE(check_mode(encode_mode(FileType::directory, 69)));
  EXPECT_TRUE(check_mode(encode_mode(FileType::directory, 70) | 01000U));
}

TEST(FieldValuesTest, RejectsForeignOwnersAndStaleXattrs) {
  InodeVersions versions;
  EXPECT_TRUE(check_ownership(versions, {}, FileType::file, {1, 2}, {3, 2, 0644}));
  EXPECT_TRUE(check_ownership(versions, {}, FileType::file, {1, 2}, {1, 3, 0644}));
  EXPECT_FALSE(check_xattr(versions, {}, std::nullopt));
  versions.end_write(versions.begin_write(Field::xattr), Outcome::applied);
  EXPECT_FALSE(check_xattr(versions, versions.get_floors(), "1"));
  EXPECT_TRUE(check_xattr(versions, versions.get_floors(), std::nullopt));
  EXPECT_TRUE(check_xattr(versions, versions.get_floors(), "1x"));
}

class TrackedDirectoryTest : public ::testing::Test {
 protected:
  void change_file(std::uint64_t index, Change change, Outcome outcome = Outcome::applied,
                   Duration time = 1s) {
    if (index == directory.get_index_limit()) std::ignore = directory.allocate_file(0, false);
    directory.begin_change(index, change);
    directory.end_change(index, change, outcome, TimePoint{time});
  }

  bool accepts_file_count(const DirectorySnapshot& before, std::uint64_t count) const {
    return !directory.check_directory(before, {.type = FileType::directory, .dirstat = DirstatGroup{count}});
  }

  bool accepts_size(std::uint64_t size) const {
    return !directory.check_file(0, directory.get_file_snapshot(0), {.size = SizeGroup{size}});
  }

  std::vector<std::string> check_quiet_listing(const std::vector<std::string>& names) const {
    Verifier verifier;
    ListingCheck listing{directory, verifier, true};
    for (const std::string& name : names) listing.check_entry({name}, Groups::none);
    listing.check_omissions();
    return verifier.get_messages();
  }

  TrackedDirectory directory{
      {.path = "/d", .names = {"f{index}", ""}, .creators = {{}}, .has_lag_tracking = true}};
};

TEST_F(TrackedDirectoryTest, BoundsTheFileCount) {
  for (const std::uint64_t index : {0, 1, 2}) change_file(index, Change::create);
  const DirectorySnapshot before = directory.get_snapshot(Groups::all);
  change_file(3, Change::create, Outcome::unknown);
  change_file(4, Change::create, Outcome::rejected);
  change_file(0, Change::remove);
  EXPECT_FALSE(accepts_file_count(before, 1));
  EXPECT_TRUE(accepts_file_count(before, 2));
  EXPECT_TRUE(accepts_file_count(before, 4));
  EXPECT_FALSE(accepts_file_count(before, 5));
  EXPECT_FALSE(accepts_file_count(directory.get_snapshot(Groups::all), 4));
}

TEST_F(TrackedDirectoryTest, ChecksSizesAndTypes) {
  change_file(0, Change::create);
  EXPECT_TRUE(accepts_size(0));
  EXPECT_FALSE(accepts_size(1));
  change_file(0, Change::set_first_size);
  const std::uint64_t size = directory.reserve_size(0, 0);
  EXPECT_TRUE(accepts_size(size));
  for (const std::uint64_t wrong_size : {std::uint64_t{0}, size - 1, size + 1})
    EXPECT_FALSE(accepts_size(wrong_size));
  EXPECT_TRUE(directory.check_file(0, {}, {.type = FileType::directory}));
  EXPECT_TRUE(directory.check_directory({}, {.type = FileType::file}));
}

TEST_F(TrackedDirectoryTest, AnAbsentNameNeverExists) {
  change_file(0, Change::create);
  const FileState state = directory.get_file_state(0);
  EXPECT_TRUE(check_presence(NameForm::absent, state, state, true));
  EXPECT_FALSE(check_presence(NameForm::absent, state, state, false));
  EXPECT_THAT(check_quiet_listing({"f0000000000", "f0000000000.idx"}),
              ElementsAre(HasSubstr("never created")));
  EXPECT_THAT(check_quiet_listing({}), ElementsAre(HasSubstr("absent after its creation")));
}

TEST_F(TrackedDirectoryTest, AnUnknownRenameLeavesExactlyOneName) {
  change_file(0, Change::create_temporary);
  change_file(0, Change::publish, Outcome::unknown);
  EXPECT_THAT(check_quiet_listing({"f0000000000"}), IsEmpty());
  EXPECT_THAT(check_quiet_listing({"f0000000000.tmp"}), IsEmpty());
  EXPECT_THAT(check_quiet_listing({}), ElementsAre(HasSubstr("neither name")));
  EXPECT_THAT(check_quiet_listing({"f0000000000", "f0000000000.tmp"}), ElementsAre(HasSubstr("both names")));
}

TEST_F(TrackedDirectoryTest, MeasuresTheLagFromTheOldestOmittedFile) {
  for (const int index : {0, 1, 2}) change_file(index, Change::create, Outcome::applied, (index + 1) * 1s);
  EXPECT_EQ(directory.get_totals_lag({1}, TimePoint{10s}), 8s);
  EXPECT_EQ(directory.get_totals_lag({3}, TimePoint{10s}), 0s);
}

TEST(SizeRangesTest, SizesAreLogUniformInEachRange) {
  const TrackedDirectory directory{{.names = {"f{index}", ""}, .size_ranges = {{99, 1}, {9999, 3}}}};
  std::array<int, 4> counts{};  // By the count of decimal digits.
  for (std::uint64_t index = 0; index < 8000; ++index) {
    ASSERT_GT(directory.get_first_size(index), 0);
    ++counts.at(std::to_string(directory.get_first_size(index)).size() - 1);
  }
  for (std::size_t index = 0; index < counts.size(); ++index)
    EXPECT_NEAR(counts.at(index), index < 2 ? 1000 : 3000, 10);
}

TEST(NamePoolTest, DetectsALostAndAResurrectedName) {
  NamePool pool{{"/a/0", "/b/1"}, 2, FileType::file};
  pool.record_initial_inode(0, InodeId{7});
  EXPECT_FALSE(pool.end_move(pool.begin_private_move(0), Status::ok));
  Verifier verifier;
  pool.check_contents({{"/b/1", InodeId{7}}}, verifier);
  EXPECT_THAT(verifier.get_messages(), IsEmpty());
  pool.check_contents({{"/a/0", InodeId{8}}}, verifier);
  for (const char* message :
       {"renamed away", "the name is lost", "never in the pool", "no path reaches it"}) {
    EXPECT_THAT(verifier.get_messages(), Contains(HasSubstr(message)));
  }
  pool.check_contents({{"/a/0", InodeId{7}}, {"/b/1", InodeId{7}}}, verifier);
  EXPECT_THAT(verifier.get_messages(), Contains(HasSubstr("second name in the pool")));
}

TEST(NamePoolTest, ASourceMayBeAbsentOnlyAfterAnUnknownOutcome) {
  NamePool pool{{"/a/0", "/b/1"}, 2, FileType::file};
  pool.record_initial_inode(0, InodeId{7});
  EXPECT_TRUE(pool.end_move(pool.begin_private_move(0), Status::not_empty));
  EXPECT_TRUE(pool.end_move(pool.begin_private_move(0), Status::not_found));
  EXPECT_FALSE(pool.end_move(pool.begin_private_move(0), Status::not_found));
  EXPECT_FALSE(pool.end_move(pool.begin_private_move(0), Status::unknown));
  EXPECT_FALSE(pool.end_move(pool.begin_private_move(0), Status::not_found));
  const NamePool::Move move = pool.begin_private_move(0);
  EXPECT_EQ(move.source->slot, 0);
  EXPECT_FALSE(pool.end_move(move, Status::not_found));
}

}  // namespace
}  // namespace fieldlock::bench
