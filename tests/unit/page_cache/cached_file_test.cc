#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "mount/page_cache/sentinel.h"
#include "unit/page_cache/fake_host.h"

namespace fieldlock::page_cache {
namespace {

using contents::RecallCause;
using testing::ElementsAre;

class CachedFileTest : public testing::Test {
 protected:
  ~CachedFileTest() override { host_.stop_tasks(); }

  HandleId open_file(const std::string& bytes, int flags) {
    host_.access_state([&](HostState& state) {
      state.bytes = bytes;
      state.inode_size = bytes.size();
    });
    file_ = CachedFile::create(mount_, test_inode, bytes.size());
    host_.set_file(file_);
    const HandleId handle = file_->open_handle(make_caller(), {}, flags, std::nullopt).value();
    clear_events();
    return handle;
  }

  /// The event "wait" reports the request's first wait.
  Caller make_caller(pid_t thread_id = 100) {
    return {
        .thread_id = thread_id,
        .start_time = TimePoint::max(),
        .wait = {.before_wait = [this] { host_.add_event("wait"); }, .is_cancelled = [] { return false; }}};
  }

  template <class Value>
  void set_state(Value HostState::* member, std::type_identity_t<Value> value) {
    host_.access_state([&](HostState& state) { state.*member = value; });
  }
  void clear_events() { set_state(&HostState::events, {}); }
  /// Returns the events that start with one of `prefixes`.
  std::vector<std::string> list_events(std::initializer_list<std::string_view> prefixes) {
    std::vector<std::string> events = host_.get_state().events;
    std::erase_if(events, [&](const std::string& event) {
      return std::ranges::none_of(prefixes,
                                  [&](std::string_view prefix) { return event.starts_with(prefix); });
    });
    return events;
  }
  std::uint64_t get_inode_size() { return host_.get_state().inode_size; }
  std::string get_bytes() { return host_.get_state().bytes; }

  /// Another mount takes the lease, and leaves the file with `bytes`.
  void change_elsewhere(const std::string& bytes, RecallCause cause = RecallCause::remote_writer) {
    clear_events();
    host_.start_recall(cause);
    host_.wait_for_event("revoked");
    set_state(&HostState::bytes, bytes);
  }

  /// Does what the kernel does for one write call whose position it has already taken.
  FileResult<> run_write_call(HandleId handle, std::uint64_t offset, const std::string& bytes,
                              bool has_append_flag = false) {
    host_.lock_inode();
    return finish_write_call(handle, offset, bytes, has_append_flag);
  }
  /// The same for a call that holds the inode lock.
  FileResult<> finish_write_call(HandleId handle, std::uint64_t offset, const std::string& bytes,
                                 bool has_append_flag = false) {
    file_->prepare_write_call(make_caller());
    const FileResult<> result = file_->write_bytes(make_caller(), {handle, offset, bytes, has_append_flag});
    host_.access_state([&](HostState& state) {
      if (result) state.inode_size = std::max(state.inode_size, offset + bytes.size());
      state.is_inode_locked = false;
    });
    return result;
  }

  std::string fill_page(HandleId handle, std::uint64_t page) {
    std::string bytes;
    const auto slices =
        file_->read_bytes(make_caller(200), handle, page * page_size, page_size, false).value();
    for (const contents::ByteSlice& slice : slices) bytes += slice.bytes;
    return bytes;
  }

  static std::string pad_page(std::string bytes) {
    bytes.resize(page_size);
    return bytes;
  }

  FakeHost host_;
  const MountContext mount_{host_, [this](InodeId /*inode*/) { return host_.make_contents(); }};
  std::shared_ptr<CachedFile> file_;
  WriteOrder order_;
};

template <class Function>
auto start_request(Function function) {
  return std::async(std::launch::async, function);
}

// --- One mount

TEST_F(CachedFileTest, FileOfOneMountNeedsNoSpecialMechanism) {
  const HandleId handle = open_file("abc", O_RDWR);
  ASSERT_TRUE(run_write_call(handle, 3, "de"));
  EXPECT_EQ(fill_page(handle, 0), pad_page("abcde"));
  EXPECT_EQ(file_->get_attributes(make_caller(), std::nullopt, {}).value()->size, 5);
  file_->close_handle(handle);
  EXPECT_EQ(host_.get_state().lease_mode, LeaseMode::shared);
  ASSERT_TRUE(file_->open_handle(make_caller(), {}, O_RDONLY, std::nullopt));
  EXPECT_THAT(list_events({"own open", "sentinel", "invalidate", "discard", "restore"}), ElementsAre());
}

// --- The order of writes and writebacks

TEST_F(CachedFileTest, WritebackFollowsAnEarlierWriteThatWaits) {
  const HandleId handle = open_file(std::string(page_size, '-'), O_RDWR);
  const std::string written(page_size, 'w');
  const std::string stored = "s" + written.substr(1);
  WriteRequest write{.handle = handle, .bytes = written};
  WriteRequest writeback{.handle = handle, .bytes = stored};
  write.ticket = WriteOrder::Reception{order_}.add_request(test_inode, 10, /*is_writeback=*/false);
  writeback.ticket = WriteOrder::Reception{order_}.add_request(test_inode, 12, /*is_writeback=*/true);
  set_state(&HostState::has_buffer_space, false);
  auto write_result = start_request([&] { return file_->write_bytes(make_caller(), std::move(write)); });
  auto writeback_result = start_request([&] { return file_->write_back_pages({}, std::move(writeback)); });

  // A shorter time could only hide a defect.
  EXPECT_EQ(writeback_result.wait_for(100ms), std::future_status::timeout);
  set_state(&HostState::has_buffer_space, true);
  ASSERT_TRUE(write_result.get() && writeback_result.get());
  EXPECT_EQ(get_bytes(), stored);
}

TEST_F(CachedFileTest, WritebackFollowsAnEarlierWriteThatIsStillBeingRead) {
  const HandleId handle = open_file("-", O_RDWR);
  std::optional<WriteOrder::Reception> slow_reception{std::in_place, order_};
  WriteRequest writeback{.handle = handle, .bytes = std::string_view{"s"}};
  writeback.ticket = WriteOrder::Reception{order_}.add_request(test_inode, 12, /*is_writeback=*/true);
  auto writeback_result = start_request([&] { return file_->write_back_pages({}, std::move(writeback)); });
  EXPECT_EQ(writeback_result.wait_for(100ms), std::future_status::timeout);

  WriteRequest write{.handle = handle, .bytes = std::string_view{"w"}};
  write.ticket = slow_reception->add_request(test_inode, 10, /*is_writeback=*/false);
  slow_reception.reset();
  ASSERT_TRUE(file_->write_bytes(make_caller(), std::move(write)) && writeback_result.get());
  EXPECT_EQ(get_bytes(), "s");
}

TEST_F(CachedFileTest, WritebackWaitsForNoLaterWriteAndNoOtherFile) {
  const HandleId handle = open_file("-", O_RDWR);
  const auto other_file = WriteOrder::Reception{order_}.add_request(InodeId{8}, 8, /*is_writeback=*/false);
  const auto later_write = WriteOrder::Reception{order_}.add_request(test_inode, 14, /*is_writeback=*/false);
  WriteRequest writeback{.handle = handle, .bytes = std::string_view{"s"}};
  writeback.ticket = WriteOrder::Reception{order_}.add_request(test_inode, 12, /*is_writeback=*/true);
  ASSERT_TRUE(file_->write_back_pages({}, std::move(writeback)));
  EXPECT_EQ(get_bytes(), "s");
}

TEST(WriteOrderTest, BarrierWaitsForAWritebackThatIsStillBeingRead) {
  WriteOrder order;
  std::optional<WriteOrder::Reception> reception{std::in_place, order};
  auto barrier = start_request([&] { order.wait_for_writebacks(test_inode); });
  WriteOrder::Ticket ticket = reception->add_request(test_inode, 2, /*is_writeback=*/true);
  reception.reset();
  EXPECT_EQ(barrier.wait_for(100ms), std::future_status::timeout);
  ticket.release();
  barrier.get();
}

// --- Recalls

TEST_F(CachedFileTest, RecallWaitsForTheRunningWriteCall) {
  const HandleId handle = open_file(std::string(page_size, '-'), O_RDWR);
  std::ignore = fill_page(handle, 0);
  host_.lock_inode();
  file_->prepare_write_call(make_caller());
  host_.start_recall(RecallCause::remote_writer);
  host_.wait_for_event("probe");
  ASSERT_TRUE(file_->write_bytes(make_caller(), {handle, 0, std::string_view{"w"}}));
  host_.unlock_inode();
  host_.wait_for_event("revoked");
  EXPECT_THAT(list_events({"change", "writeback", "invalidate 0", "barrier", "sentinel", "revoked"}),
              ElementsAre("change", "writeback", "invalidate 0", "barrier", "sentinel", "revoked"));
}

TEST_F(CachedFileTest, FirstRecallWaitsForTheReplyToCreate) {
  file_ = CachedFile::create(mount_, test_inode, 0);
  host_.set_file(file_);
  set_state(&HostState::lease_mode, LeaseMode::exclusive);
  std::ignore = file_->open_created_file(make_caller(), {}, O_RDWR, host_.make_contents(), InodeId{1});
  change_elsewhere("b");
  EXPECT_THAT(list_events({"directory lock", "own open", "sentinel"}),
              ElementsAre("directory lock", "own open", "sentinel"));
}

TEST_F(CachedFileTest, FillAbandonsTheInvalidationThatItBlocks) {
  const HandleId handle = open_file(std::string(2 * page_size, 'o'), O_RDONLY);
  std::ignore = fill_page(handle, 0);
  std::ignore = fill_page(handle, 1);
  set_state(&HostState::grants_leases, false);
  host_.access_state([](HostState& state) { state.locked_pages.insert_range({0, 1}); });
  host_.start_recall(RecallCause::newer_version);
  host_.wait_for_event("invalidate 0");
  auto page = start_request([&] { return fill_page(handle, 0); });
  host_.wait_for_event("revoked");
  EXPECT_THAT(list_events({"invalidate"}), ElementsAre("invalidate 0", "invalidate 1", "invalidate 2"));

  set_state(&HostState::bytes, std::string(2 * page_size, 'n'));
  host_.grant_lease(LeaseMode::shared);
  EXPECT_EQ(page.get(), std::string(page_size, 'n'));
}

TEST_F(CachedFileTest, PaddedPageIsEvictedOnlyOnceNoReaderHasIt) {
  const HandleId handle = open_file("abc", O_RDONLY);
  std::ignore = fill_page(handle, 0);
  set_state(&HostState::last_page_reference_count, 2);
  change_elsewhere("abcdef", RecallCause::newer_version);
  EXPECT_THAT(list_events({"evict", "invalidate 0", "revoked"}),
              ElementsAre("evict", "evict", "evict", "revoked"));
}

TEST_F(CachedFileTest, SlowFillDoesNotReturnTheBytesOfAnEndedLease) {
  const HandleId handle = open_file("old", O_RDONLY);
  set_state(&HostState::is_read_delayed, true);
  auto page = start_request([&] { return fill_page(handle, 0); });
  host_.wait_for_event("read");
  change_elsewhere("new", RecallCause::lease_lost);
  set_state(&HostState::is_read_delayed, false);
  EXPECT_EQ(page.get(), pad_page("new"));
}

// Once that writer has closed the file, the reader would otherwise use an older version.
TEST_F(CachedFileTest, ReaderRefreshesBesideAWriterWithoutTheLease) {
  std::ignore = open_file("aa", O_RDWR);
  change_elsewhere("aabb");
  const HandleId reader = file_->open_handle(make_caller(), {}, O_RDONLY, std::nullopt).value();
  EXPECT_THAT(list_events({"refresh"}), ElementsAre("refresh"));
  change_elsewhere("aabbcc");
  ASSERT_TRUE(file_->refresh_contents(make_caller(), reader));
  EXPECT_THAT(list_events({"refresh"}), ElementsAre("refresh"));
}

TEST_F(CachedFileTest, RefusedLeaseFailsTheOpen) {
  std::ignore = open_file("abc", O_RDONLY);
  set_state(&HostState::grants_leases, false);
  auto result = start_request([&] { return file_->open_handle(make_caller(), {}, O_RDWR, std::nullopt); });
  host_.wait_for_event("request");
  host_.refuse_lease(EACCES);
  EXPECT_EQ(result.get().error().error_number, EACCES);
}

TEST_F(CachedFileTest, AnAppendThatOutlastsARecallFailsInsteadOfBeingTorn) {
  const HandleId handle = open_file("aa", O_WRONLY | O_APPEND);
  host_.lock_inode();
  file_->prepare_write_call(make_caller());
  ASSERT_TRUE(file_->write_bytes(make_caller(), {handle, 2, std::string{"bb"}, true}));
  set_state(&HostState::inode_size, 4);
  host_.start_recall(RecallCause::remote_writer);
  while (list_events({"revoked"}).empty()) {
    host_.access_state([](HostState& state) { state.time += 1s; });
    std::this_thread::sleep_for(1ms);
  }
  set_state(&HostState::bytes, "aabbXX");
  EXPECT_FALSE(file_->write_bytes(make_caller(), {handle, 4, std::string{"cc"}, true}));
  host_.unlock_inode();
  EXPECT_EQ(get_bytes(), "aabbXX");
}

TEST_F(CachedFileTest, RecallOfALostLeaseEndsBesideASeek) {
  const HandleId handle = open_file("abc", O_WRONLY);
  set_state(&HostState::are_objects_deleted, true);
  host_.lock_inode();
  auto offset =
      start_request([&] { return file_->seek_offset(make_caller(), handle, 1, contents::SeekTarget::data); });
  host_.wait_for_event("wait");
  host_.start_recall(RecallCause::lease_lost);
  host_.wait_for_event("probe");
  set_state(&HostState::time, TimePoint{} + 1min);
  host_.wait_for_event("revoked");
  set_state(&HostState::are_objects_deleted, false);
  EXPECT_EQ(offset.get().value(), 1);
  host_.unlock_inode();
}

TEST_F(CachedFileTest, ChangeUnderALostLeaseFailsWithEio) {
  const HandleId handle = open_file("abc", O_RDWR);
  set_state(&HostState::lease_mode, LeaseMode::none);
  EXPECT_EQ(run_write_call(handle, 0, "x").error().error_number, EIO);
  EXPECT_EQ(file_->write_back_pages({}, {handle, 0, std::string_view{"x"}}).error().error_number, EIO);
  EXPECT_EQ(file_->truncate_file(make_caller(), {}, handle, 1, {}).error().error_number, EIO);
}

// --- The sentinel

class WritableHandleTest : public CachedFileTest, public testing::WithParamInterface<int> {};

TEST_P(WritableHandleTest, WriteAtTheSentinelIsAnAppend) {
  const HandleId handle = open_file("aa", GetParam());
  // The other mount's bytes end below, or beyond, a near sentinel.
  for (const std::size_t length : {2, 100'000}) {
    const std::string previous_bytes = get_bytes() + std::string(length, 'b');
    change_elsewhere(previous_bytes);
    const std::uint64_t sentinel = get_inode_size();
    host_.lock_inode();
    file_->prepare_write_call(make_caller());
    ASSERT_TRUE(file_->write_bytes(make_caller(), {handle, sentinel, std::string_view{"cc"}}));
    ASSERT_TRUE(file_->write_bytes(make_caller(), {handle, sentinel + 2, std::string_view{"dd"}}));
    host_.access_state([&](HostState& state) {
      state.inode_size = std::max(state.inode_size, sentinel + 4);
      state.is_inode_locked = false;
    });
    EXPECT_TRUE(get_bytes() == previous_bytes + "ccdd");
    host_.wait_until([](const HostState& state) { return state.inode_size == state.bytes.size(); });
  }
}

TEST_P(WritableHandleTest, WriteAtTheOutdatedSizeIsNoAppend) {
  const HandleId handle = open_file("aa", GetParam());
  change_elsewhere("aaxxcc");
  ASSERT_TRUE(run_write_call(handle, 2, "bb", /*has_append_flag=*/(GetParam() & O_APPEND) != 0));
  EXPECT_EQ(get_bytes(), "aabbcc");
}

TEST_P(WritableHandleTest, SentinelStaysBelowTheWritersSizeLimit) {
  constexpr std::uint64_t limit = 100'000;
  set_state(&HostState::size_limit, limit);
  const HandleId handle = open_file("aa", GetParam());
  change_elsewhere("aabb");
  EXPECT_LT(get_inode_size(), limit * 4 / 5);
  ASSERT_TRUE(run_write_call(handle, get_inode_size(), "cc"));
  EXPECT_EQ(get_bytes(), "aabbcc");
}

INSTANTIATE_TEST_SUITE_P(Flags, WritableHandleTest,
                         testing::Values(O_RDWR, O_WRONLY, O_RDWR | O_APPEND, O_WRONLY | O_APPEND));

TEST_F(CachedFileTest, WriteCallCopiesNothingBeforeTheLeaseAndTheSize) {
  std::ignore = open_file("aa", O_RDWR);
  change_elsewhere("aabb");
  set_state(&HostState::grants_leases, false);
  set_state(&HostState::discarded_restoration_count, 1);
  auto inode_size = start_request([&] {
    file_->prepare_write_call(make_caller());
    return get_inode_size();
  });
  host_.wait_for_event("request");
  host_.grant_lease(LeaseMode::exclusive);
  EXPECT_EQ(inode_size.get(), 4);
  EXPECT_THAT(list_events({"restore"}), ElementsAre("restore", "restore"));
}

TEST_F(CachedFileTest, AppendKeepsItsPositionIfAProbeEndsDuringTheRestoration) {
  const HandleId handle = open_file("aa", O_WRONLY | O_APPEND);
  change_elsewhere("aabb");
  const std::uint64_t sentinel = get_inode_size();
  // A chmod starts a probe, which gets the inode lock only during the restoration of a getxattr.
  host_.lock_inode();
  std::ignore = file_->get_forced_size(make_caller());
  set_state(&HostState::is_restoration_delayed, true);
  auto getxattr = start_request([&] { file_->prepare_write_call(make_caller()); });
  host_.wait_for_event("restore");
  const std::ptrdiff_t probe_count = host_.get_state().count_events("unlock");
  host_.unlock_inode();
  // The recall's probe may still have been running, and then the chmod has started none.
  host_.wait_until([&](const HostState& state) {
    return state.count_events("unlock") > probe_count ||
           state.count_events("unlock") == state.count_events("probe");
  });
  host_.lock_inode();
  set_state(&HostState::is_restoration_delayed, false);
  getxattr.get();
  ASSERT_TRUE(finish_write_call(handle, sentinel, "cc"));
  EXPECT_TRUE(get_bytes() == "aabbcc");
}

TEST_F(CachedFileTest, WriteFailsWithTheErrorOfItsPreparation) {
  const HandleId handle = open_file("aa", O_RDWR);
  change_elsewhere("aabb");
  Caller late_caller = make_caller();
  late_caller.wait.deadline = TimePoint{};
  file_->prepare_write_call(late_caller);
  EXPECT_EQ(file_->write_bytes(make_caller(), {handle, 0, std::string_view{"w"}}).error().error_number,
            ETIMEDOUT);
  ASSERT_TRUE(run_write_call(handle, 1, "x"));
  EXPECT_EQ(get_bytes(), "axbb");
}

TEST_F(CachedFileTest, WriteThatOutlastsTheRecallFailsIfItMayBeAnAppend) {
  const HandleId handle = open_file("aa", O_RDWR);
  host_.lock_inode();
  host_.start_recall(RecallCause::remote_writer);
  host_.wait_for_event("probe");
  set_state(&HostState::time, TimePoint{} + 1min);
  host_.wait_for_event("revoked");
  set_state(&HostState::bytes, "aabb");
  EXPECT_EQ(finish_write_call(handle, 2, "cc").error().error_number, EIO);
  EXPECT_EQ(get_bytes(), "aabb");
}

TEST_F(CachedFileTest, RollbackOfADirectWriteDoesNotTruncateToTheSentinel) {
  const HandleId handle = open_file("aa", O_WRONLY | O_APPEND);
  change_elsewhere("aabb");
  EXPECT_FALSE(file_->truncate_file(make_caller(), {}, handle, get_inode_size(), {}));
  EXPECT_EQ(get_bytes(), "aabb");
}

// --- The size

TEST_F(CachedFileTest, StatReturnsTheTrueSizeAndLeavesTheSentinel) {
  std::ignore = open_file("aa", O_RDWR);
  change_elsewhere("aabb");
  EXPECT_EQ(file_->get_attributes(make_caller(), std::nullopt, {}).value()->size, 4);
  EXPECT_THAT(list_events({"discard", "request", "restore"}), ElementsAre("discard"));
  EXPECT_EQ(file_->get_entry_size(make_caller()), distant_sentinel);
}

TEST_F(CachedFileTest, StatOfAClosedFileDoesNotShowTheSizeOfDiscardedWrites) {
  const HandleId handle = open_file("aa", O_WRONLY);
  file_->close_handle(handle);
  set_state(&HostState::discarded_size, 100);
  EXPECT_EQ(file_->get_attributes(make_caller(), std::nullopt, {.size = 2}).value()->size, 2);
}

TEST_F(CachedFileTest, SeekEndRestoresTheSize) {
  const HandleId handle = open_file("aa", O_WRONLY);
  change_elsewhere("aabb");
  host_.lock_inode();
  ASSERT_TRUE(file_->get_attributes(make_caller(), handle, {}));
  EXPECT_EQ(get_inode_size(), 4);
}

TEST_F(CachedFileTest, FillOfTheLastPageWaitsForTheExactSize) {
  const HandleId handle = open_file("aa", O_RDWR);
  const std::string whole_page(page_size, 'b');
  change_elsewhere(whole_page + "cc");
  set_state(&HostState::is_restoration_delayed, true);
  EXPECT_EQ(fill_page(handle, 0), whole_page);
  auto last_page = start_request([&] { return fill_page(handle, 1); });
  EXPECT_EQ(last_page.wait_for(100ms), std::future_status::timeout);
  set_state(&HostState::is_restoration_delayed, false);
  EXPECT_EQ(last_page.get(), pad_page("cc"));
}

TEST_F(CachedFileTest, FillWaitsForADecreaseByTruncationButNotForAGrowth) {
  const HandleId handle = open_file("aabb", O_RDWR);
  ASSERT_TRUE(file_->truncate_file(make_caller(), {}, handle, 2, {}));
  auto page = start_request([&] { return fill_page(handle, 0); });
  EXPECT_EQ(page.wait_for(100ms), std::future_status::timeout);
  set_state(&HostState::inode_size, 2);
  EXPECT_EQ(page.get(), pad_page("aa"));
  // The kernel locks the last page before it raises `i_size`.
  ASSERT_TRUE(file_->truncate_file(make_caller(), {}, handle, 10, {}));
  EXPECT_EQ(fill_page(handle, 0), pad_page("aa"));
}

// The recall that follows the deletion waits for the restoration, which waits for the fill.
TEST_F(CachedFileTest, RestorationEndsIfTheObjectsOfTheLastPageAreDeleted) {
  const HandleId handle = open_file("aabb", O_RDONLY);
  change_elsewhere("cc", RecallCause::newer_version);
  host_.access_state([](HostState& state) { state.locked_pages.insert_range({0, 1}); });
  auto result = start_request([&] { return file_->refresh_contents(make_caller(), handle); });
  host_.wait_for_event("truncate");
  set_state(&HostState::are_objects_deleted, true);
  EXPECT_EQ(fill_page(handle, 0), pad_page("cc"));
  set_state(&HostState::locked_pages, {});
  EXPECT_TRUE(result.get());
}

TEST_F(CachedFileTest, InterruptedTruncationStillReachesTheKernel) {
  const HandleId handle = open_file("aabb", O_RDWR);
  set_state(&HostState::flush_error_number, EINTR);
  EXPECT_EQ(file_->truncate_file(make_caller(), {}, handle, 2, {}).error().error_number, EINTR);
  host_.wait_until([](const HostState& state) { return state.inode_size == 2; });
}

TEST_F(CachedFileTest, RestorationWaitsUntilAForcedReplyIsApplied) {
  const HandleId handle = open_file("aa", O_RDONLY);
  host_.lock_inode();
  EXPECT_EQ(file_->get_forced_size(make_caller(300)), 2);
  EXPECT_EQ(file_->get_entry_size(make_caller(300)), 2);  // The reply to LINK takes both.
  change_elsewhere("aabb", RecallCause::newer_version);
  auto result = start_request([&] { return file_->refresh_contents(make_caller(), handle); });
  host_.wait_for_event("probe");
  EXPECT_THAT(list_events({"restore"}), ElementsAre());
  host_.unlock_inode();
  ASSERT_TRUE(result.get());
  EXPECT_EQ(get_inode_size(), 4);
}

// --- ExtensionGuard

class ExtensionGuardTest : public CachedFileTest {
 protected:
  /// A writeback zeroes the call's bytes before its request is read.
  FileResult<> run_zeroed_write_call() {
    const HandleId handle = open_file("aa", O_RDWR);
    std::ignore = fill_page(handle, 0);
    file_->prepare_write_call(make_caller());
    EXPECT_TRUE(file_->write_back_pages({}, {handle, 0, std::string_view{"sa"}}));
    return file_->write_bytes(make_caller(), {handle, 1, std::string_view{"w\0\0", 3}});
  }
};

TEST_F(ExtensionGuardTest, RestoresZeroedBytesAndRemovesThePage) {
  set_state(&HostState::has_zeroing_writeback, true);
  set_state(&HostState::write_buffer, "wxy");
  ASSERT_TRUE(run_zeroed_write_call());
  EXPECT_EQ(get_bytes(), "swxy");
  EXPECT_THAT(list_events({"invalidate"}), ElementsAre("invalidate 0"));
}

TEST_F(ExtensionGuardTest, FailsIfTheBufferIsUnreadable) {
  set_state(&HostState::has_zeroing_writeback, true);
  EXPECT_EQ(run_zeroed_write_call().error().error_number, EIO);
  EXPECT_EQ(get_bytes().size(), 2);
}

TEST_F(ExtensionGuardTest, IsOffOnOtherKernels) {
  set_state(&HostState::write_buffer, "wxy");
  ASSERT_TRUE(run_zeroed_write_call());
  EXPECT_EQ(get_bytes(), std::string("sw\0\0", 4));
  EXPECT_THAT(list_events({"own open", "invalidate"}), ElementsAre());
}

}  // namespace
}  // namespace fieldlock::page_cache
