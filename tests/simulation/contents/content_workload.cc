#include "simulation/contents/content_workload.h"

#include <absl/cleanup/cleanup.h>

#include <cstring>
#include <span>

#include "contents/format/extent_arithmetic.h"

namespace fieldlock::simulation {

using contents::FileResult;
using contents::LeaseMode;

namespace {

/// Most changes lie within this many bytes from CheckedFile::base.
constexpr std::uint64_t window_bytes = std::uint64_t{256} << 10U;

}  // namespace

FileUser::FileUser(World& world, SimulatedMount& mount, CheckedFile& file, const Expectations& expectations,
                   std::uint64_t seed)
    : world_(world),
      mount_(mount),
      checked_(file),
      checker_(file.checker),
      expectations_(expectations),
      random_(seed),
      file_(mount.get_table().add_user(file.inode)) {
  file_.set_page_cache(this);
}

FileUser::~FileUser() {
  tasks_.cancel_all();
  mount_.get_table().remove_user(checked_.inode);
}

// --- The page cache

void FileUser::handle_grant(LeaseMode mode) {
  const contents::FileState view = file_.get_state();
  const StateId state = checker_.find_state(view.mtime_ns);
  world_.trace("{} host {}: lease {} in state {}", checked_.path, mount_.get_process().get_host(),
               std::to_underlying(mode), state);
  if (has_lease_ && state != state_)
    checker_.report_violation(fmt::format("state {} became {} without a recall", state_, state));
  if (!view.has_unpublished_changes) checker_.confirm_publication(state, "a grant");
  if (mode == LeaseMode::exclusive) checker_.expect_inclusion(state, published_at_request_, "an acquisition");
  has_lease_ = true;
  state_ = state;
  image_ = checker_.make_image(state);
  if (view.size != image_.size)
    checker_.report_violation(fmt::format("state {} has size {}, not {}", state, image_.size, view.size));
}

void FileUser::handle_refusal(const contents::FileError& error) {
  checker_.report_violation(
      fmt::format("a lease was refused with errno {}: {}", error.error_number, error.message));
}

void FileUser::revoke_pages(contents::RecallCause cause, Action on_revoked) {
  world_.trace("{} host {}: recall {}", checked_.path, mount_.get_process().get_host(),
               std::to_underlying(cause));
  if (cause == contents::RecallCause::lease_lost &&
      (checked_.only_writer || !expectations_.may_lose_shared_files))
    checker_.report_violation("the lease was lost without a silent writer and a conflict");
  tasks_.spawn(finish_revocation(std::move(on_revoked)));
}

Task<> FileUser::finish_revocation(Action on_revoked) {
  co_await pause(random_.pick<Duration>({10us, 20ms}));
  // A mapping has a dirty page.
  const FileRange page =
      intersect_ranges({checked_.base + (4096 * random_.draw_below(64)), 4096}, {0, image_.size});
  if (file_.get_state().lease_mode == LeaseMode::exclusive && page.length != 0 && random_.draw_percent(30) &&
      last_change_time_ns_ != mount_.get_scheduler().get_wall_time_ns()) {
    const std::string bytes = draw_bytes(4096);
    if (file_.write_back(page.offset, bytes, {}))
      record_change({FileChange::Kind::write, page, bytes.substr(0, page.length)});
  }
  has_lease_ = false;
  on_revoked();
}

// --- The processes

Task<> FileUser::pause(Duration max_duration) {
  return sleep_for(mount_.get_scheduler(), random_.draw_duration(1us, max_duration));
}

FileRange FileUser::draw_range() {
  const std::uint64_t offset =
      random_.draw_below(random_.pick<std::uint64_t>({200, window_bytes, window_bytes}));
  return {checked_.base + (random_.draw_percent(20) ? offset / unit_bytes * unit_bytes : offset),
          random_.draw_between(1, random_.pick<std::uint64_t>({100, 5000, 5000, 40'000, 120'000}))};
}

std::string FileUser::draw_bytes(std::size_t length) {
  std::string bytes(length + sizeof(std::uint64_t), '\0');
  std::uint64_t word = random_.draw_seed();
  for (std::size_t index = 0; index < length; index += sizeof(word)) {
    word = (word * 6364136223846793005U) + 1;
    std::memcpy(&bytes[index], &word, sizeof(word));
  }
  bytes.resize(length);
  return bytes;
}

Task<> FileUser::run_session(bool is_writer) {
  OpenHandle handle{file_.open_handle({}, is_writer)};
  writer_count_ += is_writer ? 1 : 0;
  co_await refresh();
  for (std::uint64_t count = random_.draw_between(1, 12); count != 0 && !handle.has_failed; --count) {
    co_await pause(random_.pick<Duration>({10us, 10us, 5ms, 5ms, 100ms, 100ms, 100ms, 1s}));
    const std::uint64_t choice = random_.draw_below(is_writer ? 30 : 10);
    if (choice < 7) {
      co_await read_range(draw_range());
    } else if (choice < 8) {
      co_await seek_data(draw_range().offset);
    } else if (choice < 10) {
      co_await refresh();
    } else if (choice < 14) {
      co_await flush(handle);
    } else if (choice < 15) {
      co_await write_fragments(handle);
    } else {
      co_await change_file(handle);
    }
  }
  if (is_writer) {
    const bool is_released_first = random_.draw_percent(50);
    if (!is_released_first) co_await flush(handle);
    if (--writer_count_ == 0) file_.release_lease();
    if (is_released_first) co_await flush(handle);
  }
  file_.close_handle(handle.id);
}

Task<> FileUser::read_whole_file() {
  const contents::HandleId handle = file_.open_handle({}, false);
  co_await refresh();
  for (std::uint64_t offset = checked_.base; offset < image_.size; offset += 50'000)
    co_await read_range({offset, 50'000});
  file_.close_handle(handle);
}

Task<> FileUser::refresh() {
  const StateId earlier =
      expectations_.sees_buffered_writes ? checker_.get_latest_state() : checker_.get_published_state();
  const FileResult<contents::FileState> view = co_await (
      random_.draw_percent(80) ? mount_.refresh_file(checked_.inode, file_) : file_.refresh(std::nullopt));
  if (!view) co_return handle_refusal(view.error());
  checker_.expect_inclusion(state_, earlier, "a refresh");
  if (view->size != image_.size) checker_.report_violation("a refresh has another size than its state");
}

Task<> FileUser::read_range(FileRange range) {
  while (true) {
    if (!co_await file_.acquire_lease(LeaseMode::shared)) co_return;
    const StateId state = state_;
    std::string expected = image_.read(range);
    const auto changes = concurrent_changes_.emplace(concurrent_changes_.end());
    const absl::Cleanup forget_changes = [&] { concurrent_changes_.erase(changes); };
    std::optional<contents::ByteSlices> cached =
        random_.draw_percent(50) ? file_.try_read(range.offset, range.length) : std::nullopt;
    FileResult<contents::ByteSlices> slices;
    if (cached) {
      slices = std::move(*cached);
    } else {
      slices = co_await file_.read(range.offset, range.length);
    }
    if (!slices && slices.error().error_number == contents::lease_needed_error) {
      co_await pause(100us);
      continue;
    }
    if (!slices) {
      if (!expectations_.may_fail_reads)
        checker_.report_violation("a read failed: " + slices.error().message);
      co_return;
    }
    std::string actual = contents::join_slices(*slices);
    for (const FileRange change : *changes) {
      const FileRange overlap = intersect_ranges(change, range);
      for (std::string* bytes : {&actual, &expected}) {
        if (change.get_end() == contents::whole_file_range.get_end()) {
          bytes->resize(std::min(bytes->size(), overlap.offset - range.offset));
        } else if (overlap.length != 0 && overlap.offset - range.offset < bytes->size()) {
          const std::size_t position = overlap.offset - range.offset;
          std::ranges::fill(
              std::span{*bytes}.subspan(position, std::min(overlap.length, bytes->size() - position)), 0);
        }
      }
    }
    world_.get_counters().get("workload.read_bytes") += actual.size();
    if (actual != expected) {
      checker_.report_violation(fmt::format(
          "a read of {} bytes at {} in state {} returned {}, expected {}, and differs from byte {} on",
          range.length, range.offset, state, actual.size(), expected.size(),
          std::ranges::mismatch(actual, expected).in1 - actual.begin()));
    }
    co_return;
  }
}

// Data may be reported where zeros are, but no byte may be skipped.
Task<> FileUser::seek_data(std::uint64_t offset) {
  if (!co_await file_.acquire_lease(LeaseMode::shared)) co_return;
  const StateId state = state_;
  const FileResult<std::uint64_t> data = co_await file_.seek(offset, contents::SeekTarget::data);
  if (state != state_ || (!data && data.error().error_number != ENXIO)) co_return;
  if (image_.read(contents::make_range(offset, data.value_or(image_.size))).find_first_not_of('\0') !=
      std::string::npos)
    checker_.report_violation(fmt::format("a seek from {} in state {} skipped data", offset, state));
}

Task<> FileUser::prepare_change() {
  do {
    co_await pause(5us);
    co_await mount_.get_table().wait_for_buffer_space(file_);
    if (file_.get_state().lease_mode != LeaseMode::exclusive && !is_acquiring_) {
      published_at_request_ = checker_.get_published_state();
      is_acquiring_ = true;
      std::ignore = co_await file_.acquire_lease(LeaseMode::exclusive);
      is_acquiring_ = false;
    } else {
      std::ignore = co_await file_.acquire_lease(LeaseMode::exclusive);
    }
  } while (file_.get_state().lease_mode != LeaseMode::exclusive ||
           last_change_time_ns_ == mount_.get_scheduler().get_wall_time_ns());
}

Task<> FileUser::change_file(OpenHandle& handle) {
  co_await prepare_change();
  const std::uint64_t choice = random_.draw_below(10);
  const FileRange range = draw_range();
  const bool can_append = image_.size >= checked_.base && image_.size < checked_.base + (2 * window_bytes);
  if (choice < 4 && can_append) co_return write_range(handle, {image_.size, range.length}, true);
  if (choice < 8) co_return write_range(handle, range);

  const bool is_truncation = choice == 8 || range.offset >= image_.size;
  const std::uint64_t size = random_.draw_percent(20) ? 0 : range.offset;
  const FileResult<> result = is_truncation ? file_.start_truncation(handle.id, size, {})
                                            : file_.start_hole_punch(handle.id, range, {});
  if (!result) co_return record_failure(handle, result.error());
  handle.last_change = record_change(is_truncation ? FileChange{FileChange::Kind::truncation, {size, 0}}
                                                   : FileChange{FileChange::Kind::hole, range});
  co_await flush(handle);
}

Task<> FileUser::write_fragments(OpenHandle& handle) {
  for (std::uint64_t count = random_.draw_between(50, 400); count != 0 && !handle.has_failed; --count) {
    co_await prepare_change();
    write_range(handle, {checked_.base + random_.draw_below(window_bytes), random_.draw_between(1, 40)});
  }
}

void FileUser::write_range(OpenHandle& handle, FileRange range, bool is_append) {
  std::string bytes = draw_bytes(range.length);
  if (is_append) {
    const FileResult<std::uint64_t> offset = file_.append(handle.id, bytes, {});
    if (!offset) return record_failure(handle, offset.error());
    if (*offset != range.offset) checker_.report_violation("an append is not at the end of its state");
  } else if (const FileResult<> result = file_.write(handle.id, range.offset, bytes, {}); !result) {
    return record_failure(handle, result.error());
  }
  handle.last_change = record_change({FileChange::Kind::write, range, std::move(bytes)});
}

FileUser::StateId FileUser::record_change(FileChange change) {
  const FileRange changed_range =
      change.kind == FileChange::Kind::truncation || change.range.get_end() > image_.size
          ? contents::make_range(std::min(change.range.offset, image_.size),
                                 contents::whole_file_range.get_end())
          : change.range;
  for (std::vector<FileRange>& changes : concurrent_changes_) changes.push_back(changed_range);
  change.apply_to(image_);
  last_change_time_ns_ = mount_.get_scheduler().get_wall_time_ns();
  world_.trace("{} host {}: change {} of {}+{} follows state {}", checked_.path,
               mount_.get_process().get_host(), std::to_underlying(change.kind), change.range.offset,
               change.range.length, state_);
  world_.get_counters().get("workload.changes") += 1;
  return state_ = checker_.add_change(state_, std::move(change), *last_change_time_ns_);
}

Task<> FileUser::flush(OpenHandle& handle) {
  const FileResult<> result = co_await file_.flush(handle.id);
  if (!result) co_return record_failure(handle, result.error());
  if (handle.last_change) checker_.confirm_publication(*handle.last_change, "a flush");
}

void FileUser::record_failure(OpenHandle& handle, const contents::FileError& error) {
  // Even the first change of a handle may fail, while a lost lease is being recalled.
  handle.has_failed = true;
  if (error.error_number != EIO || checked_.only_writer || !expectations_.may_lose_shared_files)
    checker_.report_violation(
        fmt::format("a change failed with errno {}: {}", error.error_number, error.message));
}

}  // namespace fieldlock::simulation
