// The lease of a ContentFile. docs/design/client-files.md describes its states.

#include "contents/file/content_file.h"

namespace fieldlock::contents {
namespace {

/// The calls that waited for a lease get this long to use it.
constexpr Duration min_hold_duration = 1ms;
/// Beside a busy writer and frequent refreshes, no read would end within its version. So a recall of a shared
/// lease waits this long for the first read to end.
constexpr Duration max_first_read_wait = 500ms;
/// Of the map read that accompanies a grant.
constexpr FileRange first_page_range{0, 16 * chunk_bytes};

}  // namespace

void ContentFile::adopt_creation() {
  if (generation_ != 0 || mode_ != LeaseMode::none || !is_idle()) return;
  generation_ = 1;
  adopt_size_group({.mtime_ns = context_.scheduler.get_wall_time_ns(),
                    .summary = {.generation = generation_, .has_writer = true}});
  has_lock_ = is_awaiting_first_handle_ = true;
  publisher_.start_generation(generation_);
  mode_ = LeaseMode::exclusive;
  grant_time_ = context_.scheduler.get_time();
  update_use();
}

// --- Requests

void ContentFile::request_lease(LeaseMode mode) {
  if (mode == LeaseMode::none || (mode_ >= mode && !recall_cause_)) return;
  get_requests(mode).is_pending = true;
  schedule_transitions();
}

Task<FileResult<>> ContentFile::acquire_lease(LeaseMode mode) {
  if (mode == LeaseMode::none || (mode_ >= mode && !recall_cause_)) co_return {};
  const LeaseRequests& requests = get_requests(mode);
  const std::uint64_t result_count = requests.result_count;
  request_lease(mode);
  while (requests.result_count == result_count) co_await changed_.wait(context_.scheduler);
  co_return requests.last_result;
}

void ContentFile::finish_request(LeaseMode mode, FileResult<> result) {
  const auto finish = [&](LeaseRequests& requests) {
    requests = {.result_count = requests.result_count + 1, .last_result = result};
  };
  finish(get_requests(mode));
  changed_.notify_all();
  if (!result) {
    if (page_cache_ != nullptr) page_cache_->handle_refusal(result.error());
    return;
  }
  if (mode == LeaseMode::exclusive) finish(shared_requests_);
  mode_ = mode;
  grant_time_ = context_.scheduler.get_time();
  has_completed_read_ = false;
  if (page_cache_ != nullptr) page_cache_->handle_grant(mode);
}

void ContentFile::release_lease() {
  if (mode_ != LeaseMode::exclusive) return;
  mode_ = LeaseMode::shared;
  if (loss_) return;
  // The last attempt will probably fail too, which must not affect the handles that are opened meanwhile.
  if (const auto& error = publisher_.get_space_error()) fail_writable_handles(*error);
  is_loss_reported_ = lacks_space();
  publisher_.release();
}

Task<FileResult<FileState>> ContentFile::refresh(std::optional<SizeGroup> known) {
  if (!known || (known->summary.has_writer && known->summary.generation != generation_)) {
    Result<SizeGroup> size = co_await context_.call(FlushRequest{inode_}, read_credentials_);
    if (!size) co_return convert_error(size.error());
    known = *size;
  }
  while (true) {
    const Relation relation = observe_size_group(*known);
    if (relation == Relation::undecided) {
      co_await changed_.wait(context_.scheduler);
    } else if (mode_ != LeaseMode::none && relation != Relation::newer) {
      co_return get_state();
    } else if (FileResult<> granted = co_await acquire_lease(LeaseMode::shared); !granted) {
      co_return std::unexpected(std::move(granted.error()));
    }
  }
}

// --- What the servers report

ContentFile::Relation ContentFile::observe_size_group(const SizeGroup& size) {
  const ContentSummary& summary = size.summary;
  if (has_lock_ &&
      (summary.generation > generation_ || (summary.generation == generation_ && !summary.has_writer))) {
    if (!publisher_.is_committing()) {
      lose_lock(describe_lost_changes(inode_, {Status::lock_lost}));
    } else if (summary.version > summary_.version || publisher_.has_changes()) {
      return Relation::undecided;
    }
  }
  if (!has_lock_ && (!newest_size_group_ || summary.version >= newest_size_group_->summary.version))
    newest_size_group_ = size;
  if (loss_ || !has_view_) return Relation::newer;
  if (summary.version < summary_.version || (has_lock_ && summary.generation < generation_))
    return Relation::older;
  if (summary.version > summary_.version && !has_lock_) {
    if (mode_ != LeaseMode::none) request_recall(RecallCause::newer_version);
    return Relation::newer;
  }
  if (summary.version == summary_.version && !publisher_.has_changes()) {
    if (!has_lock_ && summary.generation >= summary_.generation) summary_ = summary;
    allocated_bytes_ = summary.allocated_bytes;
    mtime_ns_ = size.mtime_ns;
  }
  return Relation::current;
}

void ContentFile::adopt_size_group(const SizeGroup& size) {
  if (!has_view_ || size.summary.version != summary_.version) view_.reset(size.size);
  has_view_ = true;
  summary_ = size.summary;
  size_ = size.size;
  allocated_bytes_ = size.summary.allocated_bytes;
  mtime_ns_ = size.mtime_ns;
  newest_size_group_.reset();
  missed_range_.reset();
}

Task<FileResult<MapPage>> ContentFile::read_map(FileRange range, bool should_sign) {
  while (true) {
    Result<MapPage> page =
        co_await context_.call(MapRead{inode_, range, true, should_sign}, read_credentials_);
    if (!page) co_return convert_error(page.error());
    Relation relation = observe_size_group(page->size);
    for (; relation == Relation::undecided; relation = observe_size_group(page->size))
      co_await changed_.wait(context_.scheduler);
    if (relation == Relation::current) co_return std::move(*page);
    if (relation == Relation::newer) {
      context_.record("file.read_found_newer_version");
      if (should_sign) missed_range_ = range;
      co_return make_file_error(lease_needed_error, "the file has changed");
    }
  }
}

void ContentFile::handle_commit(std::uint64_t version, std::int64_t mtime_ns) {
  summary_.version = version;
  if (!publisher_.has_changes()) mtime_ns_ = mtime_ns;
  changed_.notify_all();
}

void ContentFile::handle_release() {
  has_lock_ = summary_.has_writer = is_loss_reported_ = false;
  changed_.notify_all();
  schedule_transitions();
}

void ContentFile::handle_publication_failure(const FileError& error) {
  tasks_.spawn(release_generation(generation_));
  lose_lock(error);
}

void ContentFile::lose_lock(const FileError& error) {
  context_.record("file.lock_lost");
  if (!std::exchange(is_loss_reported_, false) && publisher_.has_changes()) fail_writable_handles(error);
  publisher_.stop(error);
  has_lock_ = false;
  loss_ = error;
  request_recall(RecallCause::lease_lost);
}

// --- Recalls

void ContentFile::handle_recall(const LeaseRecall& recall) {
  if (has_lock_ && recall.generation == generation_ && !is_awaiting_first_handle_) {
    if (recall.kind == RecallKind::release) {
      if (mode_ == LeaseMode::exclusive) request_recall(RecallCause::remote_writer);
    } else if (flush_recall_ != recall || is_flush_recall_answered_) {
      tasks_.spawn(answer_flush_recall(recall));
    }
  } else if (is_acquiring_ || is_awaiting_first_handle_) {
    if (std::ranges::find(deferred_recalls_, recall) == deferred_recalls_.end())
      deferred_recalls_.push_back(recall);
  } else if (!has_lock_ && pending_release_count_ == 0) {
    context_.record("file.unknown_lock_released");
    tasks_.spawn(release_generation(recall.generation));
  }
}

void ContentFile::dispatch_deferred_recalls() {
  for (const LeaseRecall& recall : std::exchange(deferred_recalls_, {})) handle_recall(recall);
}

Task<> ContentFile::answer_flush_recall(LeaseRecall recall) {
  if (flush_recall_ != recall) {
    flush_recall_ = recall;
    is_flush_recall_answered_ = false;
    const Future<FileResult<>> commit = flush_changes();
    if (!co_await commit) co_return;
    if (flush_recall_ == recall) is_flush_recall_answered_ = true;
  }
  context_.record("file.flush_recall_answered");
  // If the answer is lost, the recall is repeated.
  context_.calls.call_async(RecallAnswer{recall, true}, {.credentials = write_credentials_, .timeout = 5s},
                            [](const Result<std::monostate>& /*result*/) {});
}

Task<> ContentFile::release_generation(std::uint64_t generation) {
  generation_ = std::max(generation_, generation);
  ++pending_release_count_;
  update_use();
  std::ignore = co_await context_.change_contents(inode_, ReleaseLease{generation}, {write_credentials_});
  --pending_release_count_;
  schedule_transitions();
}

void ContentFile::request_recall(RecallCause cause) {
  if (!recall_cause_ || cause == RecallCause::lease_lost) recall_cause_ = cause;
  changed_.notify_all();
  schedule_transitions();
}

// --- Transitions

void ContentFile::schedule_transitions() {
  if (std::exchange(is_in_transition_, true)) return;
  transition_timer_ = {context_.scheduler, 0s, [this] { tasks_.spawn(run_transitions()); }};
}

Task<> ContentFile::run_transitions() {
  while (true) {
    if (recall_cause_) {
      co_await end_lease();
    } else if (acquired_generation_) {
      co_await grant_exclusive_lease(*std::exchange(acquired_generation_, std::nullopt));
      is_acquiring_ = false;
      dispatch_deferred_recalls();
    } else if (exclusive_requests_.is_pending && !may_hold_lock()) {
      tasks_.spawn(acquire_lock());
    } else if (shared_requests_.is_pending) {
      co_await grant_shared_lease();
    } else {
      break;
    }
  }
  is_in_transition_ = false;
  changed_.notify_all();
  update_use();
}

Task<> ContentFile::end_lease() {
  if (mode_ != LeaseMode::none) {
    co_await sleep_until(context_.scheduler, grant_time_ + min_hold_duration);
    const TimePoint deadline = context_.scheduler.get_time() + max_first_read_wait;
    const Timer timeout{context_.scheduler, deadline, [this] { changed_.notify_all(); }};
    while (recall_cause_ == RecallCause::newer_version && active_read_count_ != 0 && !has_completed_read_ &&
           context_.scheduler.get_time() < deadline)
      co_await changed_.wait(context_.scheduler);
  }
  if (mode_ != LeaseMode::none) co_await revoke_pages();
  if (loss_) {
    publisher_.discard_layers();
    view_.reset(0);
    has_view_ = false;
    loss_.reset();
  }
  recall_cause_.reset();
  changed_.notify_all();
}

Task<> ContentFile::revoke_pages() {
  context_.record("file.lease_recalled");
  const Future<> revocation{context_.scheduler};
  revocation_ = std::make_shared<Future<>>(revocation);
  if (page_cache_ == nullptr) {
    drop_lease();
  } else {
    // The lease ends within the callback, because the cache relies on that.
    page_cache_->revoke_pages(recall_cause_.value_or(RecallCause::newer_version),
                              [this, current = std::weak_ptr{revocation_}] {
                                if (!current.expired()) drop_lease();
                              });
  }
  co_await revocation;
}

void ContentFile::drop_lease() {
  release_lease();
  mode_ = LeaseMode::none;
  if (revocation_) std::exchange(revocation_, nullptr)->set();
}

Task<> ContentFile::grant_shared_lease() {
  if (mode_ != LeaseMode::none) {
    shared_requests_ = {.result_count = shared_requests_.result_count + 1};
    co_return changed_.notify_all();
  }
  // Until this client's release has committed, its own view is the newest.
  if (has_lock_) co_return finish_request(LeaseMode::shared, {});
  if (newest_size_group_ && !missed_range_ && newest_size_group_->summary.version >= summary_.version) {
    adopt_size_group(auto(*newest_size_group_));
    co_return finish_request(LeaseMode::shared, {});
  }
  // The page comes with its version, so the read that needs it succeeds however busy the writer is.
  const bool should_sign = missed_range_.has_value();
  const Result<MapPage> page = co_await context_.call(
      MapRead{inode_, std::exchange(missed_range_, std::nullopt).value_or(first_page_range), true,
              should_sign},
      read_credentials_);
  if (!shared_requests_.is_pending) co_return;
  if (!page) co_return finish_request(LeaseMode::shared, convert_error(page.error()));
  adopt_size_group(page->size);
  view_.install_page(*page, should_sign);
  finish_request(LeaseMode::shared, {});
}

Task<> ContentFile::acquire_lock() {
  is_acquiring_ = true;
  update_use();
  const Result<std::uint64_t> generation =
      co_await context_.change_contents(inode_, AcquireLease{.is_open = true}, {write_credentials_});
  if (generation) {
    acquired_generation_ = *generation;
  } else {
    is_acquiring_ = false;
    finish_request(LeaseMode::exclusive, convert_error(generation.error()));
    dispatch_deferred_recalls();
  }
  schedule_transitions();
}

Task<> ContentFile::grant_exclusive_lease(std::uint64_t generation) {
  if (!has_view_ || summary_.has_writer || generation != summary_.generation + 1) {
    const Result<MapPage> page =
        co_await context_.call(MapRead{inode_, first_page_range, true, false}, write_credentials_);
    if (!page) {
      tasks_.spawn(release_generation(generation));
      co_return finish_request(LeaseMode::exclusive, convert_error(page.error()));
    }
    if (page->size.summary.generation != generation || !page->size.summary.has_writer) {
      context_.record("file.lock_lost_before_use");
      generation_ = generation;
      co_return;
    }
    if (mode_ != LeaseMode::none && page->size.summary.version != summary_.version) {
      recall_cause_ = RecallCause::newer_version;
      co_await revoke_pages();
    }
    adopt_size_group(page->size);
    view_.install_page(*page, false);
  }
  // The view is the newest, so a recall that an earlier reply has caused is void.
  recall_cause_.reset();
  newest_size_group_.reset();
  summary_.generation = generation_ = generation;
  has_lock_ = summary_.has_writer = true;
  publisher_.start_generation(generation);
  exclusive_requests_.is_pending ? finish_request(LeaseMode::exclusive, {}) : publisher_.release();
}

}  // namespace fieldlock::contents
