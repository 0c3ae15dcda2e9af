// Scenarios of the file logic that random runs reach rarely, and the costs that it promises.

#include <gmock/gmock.h>

#include "client/file_lock_client.h"
#include "simulation/contents/content_cluster.h"

namespace fieldlock::simulation {
namespace {

using contents::ContentFile;
using contents::FileResult;
using contents::HandleId;
using contents::LeaseMode;
using contents::SeekTarget;
using testing::HasSubstr;

constexpr std::uint64_t mib = 1U << 20U;

std::string make_bytes(std::size_t length, unsigned seed = 0) {
  std::string bytes(length, '\0');
  for (std::size_t index = 0; index < length; ++index)
    bytes[index] = static_cast<char>(1 + (((index * 7) + (index >> 12U) + seed) % 251));
  return bytes;
}

int get_error_number(const auto& result) { return result ? 0 : result.error().error_number; }

/// A descriptor of a program on a mount. Its methods run in that mount.
struct OpenFile {
  Task<FileResult<>> write(std::uint64_t offset, std::string bytes) const {
    if (FileResult<> lease = co_await file->acquire_lease(LeaseMode::exclusive); !lease) co_return lease;
    co_await mount->get_table().wait_for_buffer_space(*file);
    co_return file->write(handle, offset, bytes, {});
  }

  Task<FileResult<>> truncate(std::uint64_t size) const {
    FileResult<> result = co_await file->acquire_lease(LeaseMode::exclusive);
    if (result) result = file->start_truncation(handle, size, {});
    co_return result ? co_await flush() : result;
  }

  Task<FileResult<std::string>> read(std::uint64_t offset = 0, std::size_t length = SIZE_MAX) const {
    while (true) {
      std::ignore = co_await file->acquire_lease(LeaseMode::shared);
      const FileResult<contents::ByteSlices> slices = co_await file->read(offset, length);
      if (slices) co_return contents::join_slices(*slices);
      if (slices.error().error_number != contents::lease_needed_error)
        co_return std::unexpected(slices.error());
    }
  }

  Task<FileResult<>> flush() const { return file->flush(handle); }

  Task<FileResult<>> close() const {
    file->release_lease();
    return flush();
  }

  SimulatedMount* mount = nullptr;
  InodeId inode{};
  ContentFile* file = nullptr;
  HandleId handle{};
};

class FileScenario : public ContentCluster {
 public:
  explicit FileScenario(std::uint64_t seed = 1, const contents::FileOptions& options = {})
      : ContentCluster(seed), first(add_mount(options)), second(add_mount(options)) {}

  OpenFile create(const std::string& path = "/f") {
    return run_task(first, [&]() -> Task<OpenFile> {
      const InodeId inode = (co_await first.create_file(path)).value();
      ContentFile& file = first.get_table().add_user(inode);
      first.get_table().remove_user(inode);
      co_return OpenFile{&first, inode, &file, file.open_handle({}, true)};
    });
  }

  OpenFile open(SimulatedMount& mount, InodeId inode, bool is_writable = false) {
    return run_task(mount, [&]() -> Task<OpenFile> {
      ContentFile& file = mount.get_table().add_user(inode);
      const OpenFile opened{&mount, inode, &file, file.open_handle({}, is_writable)};
      EXPECT_TRUE(co_await mount.refresh_file(inode, file));
      co_return opened;
    });
  }

  /// Runs a method of `file` to its end.
  template <class Value, class... Parameters>
  Value call(const OpenFile& file, Task<Value> (OpenFile::*method)(Parameters...) const, auto... arguments) {
    return run_task(*file.mount, [&] { return (file.*method)(arguments...); });
  }

  OpenFile create_with(const std::string& bytes) {
    const OpenFile file = create();
    EXPECT_TRUE(call(file, &OpenFile::write, 0, bytes));
    EXPECT_TRUE(call(file, &OpenFile::close));
    return file;
  }

  FileResult<std::string> read_all(const OpenFile& file) { return call(file, &OpenFile::read, 0, SIZE_MAX); }
  /// Reads the file on a mount that has cached nothing.
  std::string read_published(InodeId inode) { return read_all(open(add_mount(), inode)).value(); }

  SizeGroup get_size_group(InodeId inode) {
    return std::get<StatReply>(execute(second, Stat{inode, Groups::size}).value()).attributes.size.value();
  }

  SimulatedMount& first;
  SimulatedMount& second;
};

TEST(FileScenarioTest, ANewFileTakesTwoMutationsAndItsReadTakesOneMapReadAndOneGet) {
  FileScenario scenario;
  scenario.create("/warm");
  std::size_t mutation_count = 0;
  std::size_t map_read_count = 0;
  const auto count_call = [&](const Call& call) {
    const auto* read = std::get_if<ReadCall>(&call.body);
    mutation_count += std::holds_alternative<Mutation>(call.body) ? 1 : 0;
    mutation_count += read != nullptr ? read->chained_mutations.size() : 0;
    const auto* file_call = std::get_if<FileCall>(&call.body);
    map_read_count += file_call != nullptr && std::holds_alternative<MapRead>(file_call->request) ? 1 : 0;
  };
  scenario.first.get_process().set_call_observer(count_call);
  scenario.second.get_process().set_call_observer(count_call);
  const std::string bytes = make_bytes(4096);
  const InodeId inode = scenario.create_with(bytes).inode;
  EXPECT_FALSE(scenario.get_size_group(inode).summary.has_writer);
  std::size_t get_count = 0;
  scenario.bucket.on_request = [&](const StoreRequest& request) {
    const auto* get = std::get_if<GetRequest>(&request);
    get_count += get != nullptr && !get->signature.empty() ? 1 : 0;
  };
  EXPECT_EQ(scenario.read_all(scenario.open(scenario.second, inode)).value(), bytes);
  EXPECT_EQ(std::tuple(mutation_count, map_read_count, get_count), std::tuple(2, 1, 1));
}

TEST(FileScenarioTest, AStreamUploadsAndFetchesInParallelWithinItsBuffers) {
  constexpr std::uint64_t size = 160 * mib;
  constexpr std::size_t max_buffered_bytes = 64 * mib;
  constexpr Duration round_trip = 200ms;
  FileScenario scenario{1, {.max_file_buffered_bytes = max_buffered_bytes}};
  const OpenFile writer = scenario.create();
  scenario.bucket.faults.min_latency = scenario.bucket.faults.max_latency = round_trip / 2;
  std::string bytes = make_bytes(mib);
  Duration start_time = scenario.world.get_time();
  scenario.run_task(scenario.first, [&]() -> Task<> {
    for (std::uint64_t offset = 0; offset < size; offset += mib) {
      bytes[0] = static_cast<char>(offset / mib);
      EXPECT_TRUE(co_await writer.write(offset, bytes));
      EXPECT_LT(scenario.first.get_table().get_context().buffered_bytes, max_buffered_bytes + (2 * mib));
    }
    EXPECT_TRUE(co_await writer.close());
  });
  // One block at a time would take 20 round trips.
  EXPECT_LT(scenario.world.get_time() - start_time, 6 * round_trip);
  EXPECT_EQ(std::ranges::count_if(scenario.bucket.objects,
                                  [](const auto& object) { return object.second.size() > mib; }),
            size / max_block_bytes);
  EXPECT_GT(scenario.get_count("file.writer_waited"), 0U);

  const OpenFile reader = scenario.open(scenario.second, writer.inode);
  start_time = scenario.world.get_time();
  const std::uint64_t get_count = scenario.bucket.get_count;
  scenario.run_task(scenario.second, [&]() -> Task<> {
    for (std::uint64_t offset = 0; offset < size; offset += mib) {
      bytes[0] = static_cast<char>(offset / mib);
      EXPECT_TRUE((co_await reader.read(offset, mib)).value() == bytes) << offset;
    }
  });
  EXPECT_LT(scenario.world.get_time() - start_time, 10 * round_trip);
  EXPECT_LT(scenario.bucket.get_count - get_count, 50U);
}

TEST(FileScenarioTest, RandomReadsFetchOnlyTheirUnits) {
  FileScenario scenario;
  const OpenFile reader = scenario.open(scenario.second, scenario.create_with(make_bytes(4 * mib)).inode);
  std::uint64_t fetched_bytes = 0;
  scenario.bucket.on_request = [&](const StoreRequest& request) {
    if (const auto* get = std::get_if<GetRequest>(&request)) fetched_bytes += get->length;
  };
  for (const std::uint64_t offset : {3 * mib, mib, 2 * mib + 4096})
    EXPECT_EQ(scenario.call(reader, &OpenFile::read, offset, 4096).value(),
              make_bytes(4 * mib).substr(offset, 4096));
  EXPECT_EQ(fetched_bytes, 3 * (unit_bytes + checksum_bytes));
}

TEST(FileScenarioTest, AWriteIsPublishedWithinOneSecondOrThreeIfItIsLarge) {
  FileScenario scenario;
  const OpenFile writer = scenario.create();
  EXPECT_TRUE(scenario.call(writer, &OpenFile::write, 0, make_bytes(max_payload_bytes)));
  scenario.world.run_for(900ms);
  EXPECT_EQ(scenario.get_size_group(writer.inode).size, max_payload_bytes);
  EXPECT_TRUE(scenario.call(writer, &OpenFile::write, 0, make_bytes(mib)));
  scenario.world.run_for(2s);
  EXPECT_EQ(scenario.get_size_group(writer.inode).size, max_payload_bytes);
  scenario.world.run_for(900ms);
  EXPECT_EQ(scenario.get_size_group(writer.inode).size, mib);
}

TEST(FileScenarioTest, ASyncedLogKeepsFewExtents) {
  FileScenario scenario;
  const OpenFile writer = scenario.create();
  const std::string bytes = make_bytes(500 * 300);
  scenario.run_task(scenario.first, [&]() -> Task<> {
    for (std::size_t offset = 0; offset < bytes.size(); offset += 300) {
      EXPECT_TRUE(co_await writer.write(offset, bytes.substr(offset, 300)));
      EXPECT_TRUE(co_await writer.flush());
    }
  });
  const OpenFile reader = scenario.open(scenario.second, writer.inode);
  const std::uint64_t get_count = scenario.bucket.get_count;
  EXPECT_EQ(scenario.read_all(reader).value(), bytes);
  EXPECT_LE(scenario.bucket.get_count - get_count, 10U);
}

TEST(FileScenarioTest, ScatteredWritesNeverExceedTheExtentLimitOfAChunk) {
  FileScenario scenario;
  std::string expected = make_bytes(mib);
  const OpenFile writer = scenario.create_with(expected);
  scenario.run_task(scenario.first, [&]() -> Task<> {
    for (unsigned count = 1; count <= 6000; ++count) {
      const std::uint64_t offset = scenario.random.draw_below(mib - 3);
      expected.replace(offset, 3, make_bytes(3, count));
      EXPECT_TRUE(co_await writer.write(offset, make_bytes(3, count)));
      // Publications of many and of few ranges follow each other without a wait.
      if (count % 2000 > 1500 && count % 100 == 0) writer.file->request_publication();
    }
    EXPECT_TRUE(co_await writer.close());
  });
  EXPECT_TRUE(scenario.read_published(writer.inode) == expected);
  EXPECT_GT(scenario.get_count("file.chunk_compacted"), 0U);
}

TEST(FileScenarioTest, HolesAreRealAndMayBeLargerThanOnePublication) {
  constexpr std::uint64_t stride = 300 * mib;
  FileScenario scenario;
  const OpenFile writer = scenario.create();
  for (std::uint64_t index = 0; index < 100; ++index)
    EXPECT_TRUE(scenario.call(writer, &OpenFile::write, index * stride, make_bytes(1000)));
  const auto seek = [&](const OpenFile& file, std::uint64_t offset, SeekTarget target) {
    return scenario.run_task(*file.mount, [&] { return file.file->seek(offset, target); });
  };
  EXPECT_EQ(seek(writer, 1000, SeekTarget::data).value(), stride);
  EXPECT_TRUE(scenario.run_task(scenario.first, [&]() -> Task<FileResult<>> {
    EXPECT_TRUE(writer.file->start_hole_punch(writer.handle, {500, 99 * stride}, {}));
    return writer.close();
  }));
  EXPECT_GT(scenario.get_count("file.hole_split"), 1U);

  const OpenFile reader = scenario.open(scenario.second, writer.inode);
  EXPECT_EQ(reader.file->get_state().allocated_bytes, 1000U);
  EXPECT_EQ(seek(reader, 0, SeekTarget::hole).value(), 500U);
  EXPECT_EQ(seek(reader, 500, SeekTarget::data).value(), (99 * stride) + 500);
  EXPECT_EQ(seek(reader, (99 * stride) + 500, SeekTarget::hole).value(), (99 * stride) + 1000);
  EXPECT_EQ(get_error_number(seek(reader, (99 * stride) + 1000, SeekTarget::hole)), ENXIO);
  EXPECT_EQ(scenario.call(reader, &OpenFile::read, 50 * stride, 1000).value(), std::string(1000, '\0'));
}

TEST(FileScenarioTest, AWriterPausedAtAnyStepLosesNothingThatItAcknowledged) {
  const std::string old_bytes = make_bytes(100'000, 1);
  const std::vector<std::string> states{old_bytes, old_bytes.substr(0, 10),
                                        old_bytes.substr(0, 10) + make_bytes(50'000, 2),
                                        old_bytes.substr(0, 10) + make_bytes(50'000, 2) + "tail"};
  std::size_t failure_count = 0;
  for (std::uint64_t pause_step = 1;; ++pause_step) {
    SCOPED_TRACE(fmt::format("paused after step {}", pause_step));
    FileScenario scenario;
    const OpenFile writer = scenario.create_with(old_bytes);
    const OpenFile rival = scenario.open(scenario.second, writer.inode, true);
    std::uint64_t step = 0;
    scenario.first.get_process().set_step_observer([&] {
      if (++step == pause_step) scenario.first.get_process().pause(10s);
    });
    std::size_t acknowledged_state = 0;
    std::optional<FileResult<>> result;
    scenario.first.spawn([&]() -> Task<> {
      FileResult<> status = co_await writer.truncate(10);
      if (status) acknowledged_state = 1;
      if (status) status = co_await writer.write(10, make_bytes(50'000, 2));
      if (status) status = co_await writer.flush();
      if (status) acknowledged_state = 2;
      if (status) status = co_await writer.write(50'010, "tail");
      if (status) status = co_await writer.close();
      if (status) acknowledged_state = 3;
      result = status;
    });
    scenario.world.run_until([&] { return result || step >= pause_step; }, 5s);
    if (result) break;

    // The rival writes beyond all other bytes, which reveals the state that it has found.
    const std::size_t state_before_rival = acknowledged_state;
    EXPECT_TRUE(scenario.call(rival, &OpenFile::write, 200'000, std::string{"rival"}));
    EXPECT_TRUE(scenario.call(rival, &OpenFile::close));
    const std::string found = scenario.read_all(rival).value();
    const auto is_found = [&](std::string state) {
      state.resize(200'000);
      return state + "rival" == found;
    };
    EXPECT_TRUE(std::any_of(states.begin() + static_cast<int>(state_before_rival), states.end(), is_found));

    ASSERT_TRUE(scenario.world.run_until([&] { return result.has_value(); }, 60s));
    const std::string final_bytes = scenario.read_published(writer.inode);
    if (*result) {
      EXPECT_TRUE(final_bytes.starts_with(states.back()));
      continue;
    }
    ++failure_count;
    EXPECT_EQ(get_error_number(*result), EIO);
    EXPECT_TRUE(final_bytes == found);
    EXPECT_TRUE(std::any_of(states.begin() + static_cast<int>(acknowledged_state), states.end(), is_found));
  }
  EXPECT_GT(failure_count, 3U);
}

TEST(FileScenarioTest, ARefreshDuringADoomedCommitDoesNotShowItsSize) {
  FileScenario scenario;
  const OpenFile writer = scenario.create();
  const OpenFile rival = scenario.open(scenario.second, writer.inode, true);
  EXPECT_TRUE(scenario.call(writer, &OpenFile::write, 0, make_bytes(1000)));
  scenario.bucket.faults.is_paused = true;
  scenario.first.spawn([&]() -> Task<> { EXPECT_FALSE(co_await writer.flush()); });
  scenario.world.run_for(100ms);
  scenario.first.get_process().pause(10s);
  EXPECT_TRUE(
      scenario.run_task(scenario.second, [&] { return rival.file->acquire_lease(LeaseMode::exclusive); }));
  const SizeGroup published = scenario.get_size_group(writer.inode);
  scenario.world.schedule(12s, [&] { scenario.bucket.faults.is_paused = false; });
  EXPECT_EQ(scenario.run_task(scenario.first, [&] { return writer.file->refresh(published); }).value().size,
            0U);
}

TEST(FileScenarioTest, OnlyTheHandlesThatWereOpenAtALossFail) {
  FileScenario scenario;
  const OpenFile writer = scenario.create();
  const OpenFile reader = scenario.open(scenario.first, writer.inode);
  const OpenFile rival = scenario.open(scenario.second, writer.inode, true);
  EXPECT_TRUE(scenario.call(writer, &OpenFile::write, 0, std::string{"lost bytes"}));
  scenario.first.get_process().pause(10s);
  EXPECT_TRUE(scenario.call(rival, &OpenFile::write, 0, std::string{"kept"}));
  EXPECT_TRUE(scenario.call(rival, &OpenFile::close));
  EXPECT_EQ(get_error_number(scenario.call(writer, &OpenFile::flush)), EIO);

  const OpenFile successor = scenario.open(scenario.first, writer.inode, true);
  EXPECT_EQ(scenario.read_all(reader).value(), "kept");
  EXPECT_TRUE(scenario.call(reader, &OpenFile::flush));
  EXPECT_TRUE(scenario.call(successor, &OpenFile::write, 4, std::string{"!"}));
  EXPECT_EQ(get_error_number(scenario.call(writer, &OpenFile::write, 0, std::string{"x"})), EIO);
  EXPECT_TRUE(scenario.call(successor, &OpenFile::close));
  EXPECT_EQ(get_error_number(scenario.call(writer, &OpenFile::flush)), EIO);
  EXPECT_EQ(scenario.read_published(writer.inode), "kept!");
}

TEST(FileScenarioTest, AWriteThatWasBufferedUnderALostFileLockIsRefused) {
  FileScenario scenario;
  const OpenFile writer = scenario.create_with("old");
  const FileLock lock{.inode = scenario.create("/lock").inode, .is_open = true};
  const auto take_lock = [&](SimulatedMount& mount) {
    return scenario.run_task(mount, [&]() -> Task<LockFence> {
      client::FileLockClient& locks = mount.get_process().get_file_locks();
      const Future<bool> is_locked{mount.get_scheduler()};
      locks.set_lock(1, lock, true, {},
                     [is_locked](const Result<void>& result) { is_locked.set(result.has_value()); });
      EXPECT_TRUE(co_await is_locked);
      co_return locks.get_lock_fence(lock).value();
    });
  };
  const contents::WriteFences fences{take_lock(scenario.first)};
  const auto write_under_lock = [&](const char* bytes) {
    scenario.run_task(scenario.first, [&]() -> Task<> {
      EXPECT_TRUE(co_await writer.file->acquire_lease(LeaseMode::exclusive));
      EXPECT_TRUE(writer.file->write(writer.handle, 0, bytes, fences));
    });
  };
  write_under_lock("new");
  EXPECT_TRUE(scenario.call(writer, &OpenFile::flush));

  write_under_lock("bad");
  scenario.first.get_process().pause(60s);
  take_lock(scenario.second);
  EXPECT_EQ(get_error_number(scenario.call(writer, &OpenFile::flush)), EIO);
  EXPECT_EQ(scenario.read_published(writer.inode), "new");
}

TEST(FileScenarioTest, ARecallDuringALongOutageOfTheStoreLosesNothing) {
  for (const std::size_t size : {1000, 100'000}) {
    FileScenario scenario;
    const OpenFile writer = scenario.create();
    const OpenFile rival = scenario.open(scenario.second, writer.inode, true);
    scenario.bucket.faults.is_down = true;
    EXPECT_TRUE(scenario.call(writer, &OpenFile::write, 0, make_bytes(size)));
    scenario.world.schedule(100s, [&] { scenario.bucket.faults.is_down = false; });
    // A stat on either mount does not wait for the store.
    const Duration start_time = scenario.world.get_time();
    std::optional<FileResult<>> rival_result;
    scenario.second.spawn([&]() -> Task<> { rival_result = co_await rival.write(size, "x"); });
    scenario.world.run_for(1s);
    scenario.open(scenario.first, writer.inode);
    scenario.open(scenario.second, writer.inode);
    EXPECT_LT(scenario.world.get_time() - start_time, 5s);

    EXPECT_TRUE(scenario.call(writer, &OpenFile::flush));
    ASSERT_TRUE(scenario.world.run_until([&] { return rival_result.has_value(); }, 10s));
    EXPECT_TRUE(scenario.call(rival, &OpenFile::close));
    EXPECT_EQ(scenario.read_published(writer.inode), make_bytes(size) + "x");
  }
}

TEST(FileScenarioTest, ADeniedUploadWaitsUntilTheStoreAcceptsIt) {
  std::string warning;
  FileScenario scenario{1, {.on_warning = [&](const std::string& message) { warning = message; }}};
  const OpenFile writer = scenario.create();
  // Each signature has expired by the time of its check.
  Duration store_time{};
  scenario.bucket.get_time_ns = [&] { return (store_time += 1h).count(); };
  scenario.world.schedule(200s, [&] { scenario.bucket.get_time_ns = [&] { return store_time.count(); }; });
  const Duration start_time = scenario.world.get_time();
  EXPECT_TRUE(scenario.call(writer, &OpenFile::write, 0, make_bytes(100'000)));
  EXPECT_TRUE(scenario.call(writer, &OpenFile::close));
  EXPECT_GE(scenario.world.get_time() - start_time, 200s);
  EXPECT_THAT(warning, HasSubstr("refused the signature"));
  EXPECT_EQ(scenario.read_published(writer.inode), make_bytes(100'000));
}

// See the script disk_error_keeps_sqlite_rollback_applied. The smaller write needs a pack, and the larger a
// block.
TEST(FileScenarioTest, AFullStoreFailsFlushesAndWritesButKeepsTheBufferUntilItHasSpace) {
  for (const std::size_t size : {10'000, 100'000}) {
    FileScenario scenario;
    const OpenFile writer = scenario.create_with("old");
    scenario.bucket.faults.is_full = true;
    EXPECT_TRUE(scenario.call(writer, &OpenFile::write, 0, make_bytes(size)));
    scenario.world.run_for(10s);
    EXPECT_EQ(get_error_number(scenario.call(writer, &OpenFile::flush)), ENOSPC);
    EXPECT_EQ(get_error_number(scenario.call(writer, &OpenFile::write, 0, std::string{"refused"})), ENOSPC);
    EXPECT_TRUE(scenario.read_all(writer).value() == make_bytes(size));
    EXPECT_EQ(scenario.read_published(writer.inode), "old");
    scenario.bucket.faults.is_full = false;
    EXPECT_TRUE(scenario.call(writer, &OpenFile::write, size, std::string{"end"}));
    EXPECT_TRUE(scenario.call(writer, &OpenFile::flush));
    EXPECT_TRUE(scenario.read_published(writer.inode) == make_bytes(size) + "end");
  }
}

TEST(FileScenarioTest, ATruncationOnAFullStoreDropsOnlyTheWritesThatItCutsOff) {
  for (const bool is_flushed : {false, true}) {
    for (const std::size_t size : {10'000, 100'000}) {
      FileScenario scenario;
      const OpenFile writer = scenario.create_with("old");
      scenario.bucket.faults.is_full = true;
      EXPECT_TRUE(scenario.call(writer, &OpenFile::write, 3, make_bytes(size)));
      if (is_flushed) {
        EXPECT_EQ(get_error_number(scenario.call(writer, &OpenFile::flush)), ENOSPC);
        EXPECT_EQ(get_error_number(scenario.call(writer, &OpenFile::truncate, mib)), ENOSPC);
        EXPECT_EQ(scenario.read_all(writer).value().size(), size + 3);
      }
      EXPECT_TRUE(scenario.call(writer, &OpenFile::truncate, 3));
      EXPECT_EQ(scenario.read_published(writer.inode), "old");

      EXPECT_TRUE(scenario.call(writer, &OpenFile::write, 3, make_bytes(size)));
      EXPECT_EQ(get_error_number(scenario.call(writer, &OpenFile::truncate, 4)), ENOSPC);
      scenario.bucket.faults.is_full = false;
      EXPECT_TRUE(scenario.call(writer, &OpenFile::flush));
      EXPECT_EQ(scenario.read_published(writer.inode), "old" + make_bytes(size).substr(0, 1));
    }
  }
}

TEST(FileScenarioTest, TheLastCloseOnAFullStoreFailsAndKeepsThePublishedBytes) {
  for (const std::size_t size : {10'000, 100'000}) {
    FileScenario scenario;
    const OpenFile writer = scenario.create_with("old");
    scenario.bucket.faults.is_full = true;
    EXPECT_TRUE(scenario.call(writer, &OpenFile::write, 0, make_bytes(size)));
    EXPECT_EQ(get_error_number(scenario.call(writer, &OpenFile::close)), ENOSPC);
    scenario.world.run_for(10s);
    EXPECT_FALSE(scenario.get_size_group(writer.inode).summary.has_writer);
    scenario.bucket.faults.is_full = false;
    scenario.world.run_for(10s);
    EXPECT_EQ(scenario.read_published(writer.inode), "old");
  }
}

TEST(FileScenarioTest, AReaderSignsAgainAfterItsSignaturesExpire) {
  FileScenario scenario;
  const std::string bytes = make_bytes(mib);
  const OpenFile reader = scenario.open(scenario.second, scenario.create_with(bytes).inode);
  EXPECT_EQ(scenario.call(reader, &OpenFile::read, 500'000, 10).value(), bytes.substr(500'000, 10));
  scenario.bucket.get_time_ns = [&] { return (scenario.world.get_time() + 1h).count(); };
  EXPECT_TRUE(scenario.read_all(reader).value() == bytes);
  EXPECT_GT(scenario.get_count("file.read_denied"), 0U);
}

TEST(FileScenarioTest, ADamagedOrMissingObjectFailsOnlyTheReadsOfItsBytes) {
  FileScenario scenario;
  const std::string bytes = make_bytes(mib);
  const OpenFile reader = scenario.open(scenario.second, scenario.create_with(bytes).inode);
  const auto block = std::ranges::find_if(scenario.bucket.objects,
                                          [](const auto& object) { return object.second.size() > mib; });
  ++block->second[600'000];
  const FileResult<std::string> damaged = scenario.call(reader, &OpenFile::read, 599'000, 2000);
  ASSERT_EQ(get_error_number(damaged), EIO);
  EXPECT_THAT(damaged.error().message, HasSubstr(block->first));
  // The readahead of these includes the damaged unit.
  for (std::uint64_t offset = 0; offset < 500'000; offset += 100'000)
    EXPECT_EQ(scenario.call(reader, &OpenFile::read, offset, 100'000).value_or(""),
              bytes.substr(offset, 100'000));
  scenario.bucket.objects.erase(block);
  EXPECT_EQ(get_error_number(scenario.call(reader, &OpenFile::read, 900'000, 10)), EIO);
}

TEST(FileScenarioTest, AWriterSeesATruncationByAClientWithoutALease) {
  FileScenario scenario;
  const OpenFile writer = scenario.create_with(make_bytes(1000));
  EXPECT_TRUE(scenario.execute(scenario.second, SetSize{writer.inode, 10}));
  EXPECT_TRUE(scenario.call(writer, &OpenFile::write, 20, std::string{"x"}));
  EXPECT_EQ(scenario.read_all(writer).value(), make_bytes(10) + std::string(10, '\0') + "x");
  // Now it holds the lease, so its write comes first.
  EXPECT_TRUE(scenario.execute(scenario.second, SetSize{writer.inode, 22}));
  EXPECT_TRUE(scenario.call(writer, &OpenFile::close));
  EXPECT_EQ(scenario.read_published(writer.inode), make_bytes(10) + std::string(10, '\0') + "x" + '\0');
}

TEST(FileScenarioTest, ARecallThatOvertakesTheReplyToACreateWaitsForIt) {
  FileScenario scenario;
  std::uint64_t creation_id = 0;
  const InodeId inode = scenario.run_task(scenario.first, [&]() -> Task<InodeId> {
    creation_id = scenario.first.get_table().begin_creation();
    const auto reply =
        co_await scenario.first.execute(Create{.location = "/f", .file_creation = FileCreation::leased});
    co_return std::get<InodeReply>(reply.value()).inode;
  });
  std::optional<Result<AnyReply>> truncation;
  scenario.second.spawn(
      [&]() -> Task<> { truncation = co_await scenario.second.execute(SetSize{inode, 2}); });
  scenario.world.run_for(500ms);
  EXPECT_GT(scenario.get_count("file.recall_awaited_creation"), 0U);
  EXPECT_TRUE(scenario.run_task(scenario.first, [&] {
    ContentFile& file = scenario.first.get_table().add_user(inode);
    file.adopt_creation();
    scenario.first.get_table().end_creation(creation_id);
    const HandleId handle = file.open_handle({}, true);
    EXPECT_TRUE(file.write(handle, 0, "abc", {}));
    return file.flush(handle);
  }));
  ASSERT_TRUE(scenario.world.run_until([&] { return truncation.has_value(); }, 1s));
  EXPECT_EQ(scenario.read_published(inode), "ab");
}

TEST(FileScenarioTest, ALockOfWhichTheClientDoesNotKnowIsReleasedAtItsRecall) {
  FileScenario scenario;
  const auto reply =
      scenario.execute(scenario.first, Create{.location = "/f", .file_creation = FileCreation::leased});
  const Duration start_time = scenario.world.get_time();
  EXPECT_TRUE(scenario.execute(scenario.second, SetSize{std::get<InodeReply>(reply.value()).inode, 2}));
  EXPECT_LT(scenario.world.get_time() - start_time, 500ms);
  EXPECT_EQ(scenario.first.get_table().get_file_count(), 0U);
}

TEST(FileScenarioTest, AFileWithoutAUserStillPublishesAndIsThenForgotten) {
  FileScenario scenario;
  const OpenFile writer = scenario.create();
  EXPECT_TRUE(scenario.run_task(scenario.first, [&] {
    EXPECT_TRUE(writer.file->write(writer.handle, 0, make_bytes(100'000), {}));
    scenario.first.get_table().remove_user(writer.inode);
    return scenario.first.get_table().flush_all();
  }));
  EXPECT_EQ(scenario.first.get_table().get_file_count(), 0U);
  EXPECT_EQ(scenario.first.get_table().get_context().buffered_bytes, 0U);
  EXPECT_FALSE(scenario.get_size_group(writer.inode).summary.has_writer);
  EXPECT_EQ(scenario.read_published(writer.inode), make_bytes(100'000));
}

TEST(FileScenarioTest, AnOpenFileOutlivesItsNameAndItsRetention) {
  FileScenario scenario;
  const std::string bytes = make_bytes(100'000);
  const OpenFile reader = scenario.open(scenario.second, scenario.create_with(bytes).inode);
  scenario.first.crash();
  EXPECT_TRUE(scenario.execute(scenario.second, Unlink{"/f"}));
  scenario.world.run_for(2 * AuthorityOptions{}.content_retention);
  EXPECT_TRUE(scenario.read_all(reader).value_or("") == bytes);
}

}  // namespace
}  // namespace fieldlock::simulation
