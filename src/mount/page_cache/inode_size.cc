// The kernel's `i_size`. If the kernel applies a reply that changes it, the caller truncates the pages at an
// unknown later time. So only the mount's own statx changes it, whose return shows the end of that.

#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <tuple>

#include "mount/page_cache/leased_file.h"

namespace fieldlock::page_cache {
namespace {

/// A request that may hold the inode lock cannot wait for a probe. So after this time, a forced reply counts
/// as applied. If it is not, observe_inode_size corrects that later.
constexpr Duration forced_reply_timeout = 1s;

}  // namespace

// --- Replies

std::uint64_t LeasedFile::get_entry_size(const Caller& caller) {
  Call call{*this, caller};
  if (restoring_thread_id_ == caller.thread_id) return restoration_size_.value_or(kernel_size_);
  try {
    call.wait_until([&] { return !restoring_thread_id_; });
  } catch (const FileError&) {
    kernel_.discard_pending_attributes(inode_);
  }
  // It may follow get_forced_size within one request, so it does not show the end of the thread's call.
  if (running_call_ && descriptor_) observe_inode_size(*descriptor_);
  if (running_call_ && running_call_->kind == RunningCall::Kind::direct_extension)
    kernel_.discard_pending_attributes(inode_);
  return kernel_size_;
}

std::uint64_t LeasedFile::get_forced_size(const Caller& caller) {
  // The reply must not overtake a restoration, whatever happens to its caller.
  const Caller waiter{.thread_id = caller.thread_id, .wait = {.before_wait = caller.wait.before_wait}};
  Call call{*this, waiter};
  try {
    call.wait_until([&] { return !restoring_thread_id_; });
  } catch (const FileError&) {  // NOLINT(bugprone-empty-catch): the mount is stopping.
  }
  record_kernel_size(call, kernel_size_, RunningCall::Kind::forced_reply);
  if (has_sentinel_ && has_writer()) start_lock_probe();
  return kernel_size_;
}

FileResult<std::optional<FileState>> LeasedFile::get_attributes(const Caller& caller,
                                                                std::optional<HandleId> handle,
                                                                const SizeGroup& published) {
  return serve_request(caller, [&](Call& call) {
    record_new_call(call);
    std::optional<FileState> state;
    if (!handles_.empty()) {
      // It keeps the contents open if the last handle is closed meanwhile.
      const PendingHandle reader{*this, Credentials{last_credentials_}, /*is_writable=*/false};
      // With a handle, this is a read at the end, or SEEK_END. Both use `i_size`, and not the reply.
      state = refresh_inode(call, published, /*needs_exact_size=*/handle.has_value());
      // A mapping or a splice that follows would end at `i_size`, which a running write has yet to raise.
      if (!handle && running_call_ && running_call_->kind != RunningCall::Kind::forced_reply)
        state->size = std::min(state->size, observe_inode_size(*get_descriptor(call)));
    } else if (contents_) {
      // `published` may precede a commit of this mount.
      const FileState local_state = contents_->get_state();
      if (local_state.has_unpublished_changes || local_state.lease_mode == LeaseMode::exclusive ||
          release_time_ >= caller.start_time) {
        // It may also show that the lease is lost, and with it the changes.
        const PendingHandle reader{*this, Credentials{last_credentials_}, /*is_writable=*/false};
        state = check_result(
            call.run_unlocked([&] { return contents_->refresh(published, call.get_options()); }));
      }
    }
    // A discard would also hit the reply to the restoration.
    call.wait_until([&] { return !restoring_thread_id_; });
    if ((state ? state->size : published.size) != kernel_size_ ||
        (running_call_ && running_call_->kind == RunningCall::Kind::direct_extension))
      kernel_.discard_pending_attributes(inode_);
    return state;
  });
}

FileResult<> LeasedFile::refresh_contents(const Caller& caller, HandleId handle) {
  return serve_request(caller, [&](Call& call) {
    record_new_call(call);
    // While the handle is open, the next access takes the exclusive lease.
    if (get_handle(handle).is_writable && lease_mode_ != LeaseMode::exclusive &&
        kernel_size_ >= distant_sentinel)
      return;
    std::ignore = refresh_inode(call, std::nullopt, /*needs_exact_size=*/false);
  });
}

FileState LeasedFile::refresh_inode(Call& call, const std::optional<SizeGroup>& published,
                                    bool needs_exact_size) {
  if (!needs_exact_size || !has_writer()) {
    const FileState state =
        check_result(call.run_unlocked([&] { return contents_->refresh(published, call.get_options()); }));
    // Beside a writer, the pages are current. A sentinel above the file limits no access to them.
    if (!needs_exact_size && has_writer() && (!has_reader() || (has_sentinel_ && kernel_size_ >= state.size)))
      return state;
  }
  const LeaseUse use{*this, get_page_mode()};
  restore_size(call);
  return contents_->get_state();
}

// --- Changes by the kernel

void LeasedFile::record_new_call(const Call& call) {
  if (running_call_ && running_call_->thread_id == call.get_thread_id()) running_call_.reset();
}

void LeasedFile::record_kernel_size(const Call& call, std::uint64_t size, RunningCall::Kind kind) {
  if (size == kernel_size_) kind = RunningCall::Kind::forced_reply;
  kernel_size_ = size;
  restoration_size_.reset();
  running_call_ = {.kind = kind, .thread_id = call.get_thread_id(), .time = kernel_.get_time()};
}

std::uint64_t LeasedFile::observe_inode_size(OwnDescriptor& descriptor) {
  using enum RunningCall::Kind;
  const std::uint64_t size = descriptor.get_inode_size();
  if (!running_call_) {
    if (size != kernel_size_ && !restoring_thread_id_) {
      kernel_size_ = size;
      has_sentinel_ = size > max_file_size;
    }
  } else if (running_call_->kind == forced_reply) {
    if (locked_request_count_ == 0 && kernel_.get_time() >= running_call_->time + forced_reply_timeout)
      running_call_.reset();
  } else if (size == kernel_size_) {
    // A truncation removes its pages afterwards.
    if (running_call_->kind == truncation || running_call_->kind == growth) {
      running_call_->kind = forced_reply;
    } else {
      running_call_.reset();
    }
  }
  return size;
}

// --- The sentinel

void LeasedFile::set_sentinel(bool ignores_limit) {
  thread_local std::mt19937_64 random{std::random_device{}()};
  SentinelInputs inputs{
      .size = std::max(kernel_size_, get_size()),
      .page_size = kernel_.get_page_size(),
      .has_only_appenders =
          has_writer() && !has_reader() &&
          std::ranges::all_of(handles_, [](const auto& entry) { return entry.second.is_appending; }),
      .random_number = random()};
  const auto add_limit = [&](std::optional<std::uint64_t> limit) {
    if (limit > inputs.size && !ignores_limit)
      inputs.size_limit = std::min(*limit, inputs.size_limit.value_or(*limit));
  };
  for (const auto& [id, handle] : handles_) add_limit(handle.size_limit);
  add_limit(kernel_.read_file_size_limit(last_writer_thread_id_));
  const std::optional<std::uint64_t> sentinel = choose_sentinel(inputs);
  has_sentinel_ = sentinel.has_value();
  if (!sentinel) return;
  kernel_.raise_size(inode_, *sentinel);
  kernel_size_ = *sentinel;
  if (*sentinel >= distant_sentinel) max_distant_position_ = std::max(max_distant_position_, *sentinel);
  restoration_size_.reset();
}

// --- Restorations

void LeasedFile::restore_size(Call& call, LeaseMode mode) {
  do {
    wait_for_lease(call, mode);
  } while (!advance_restoration(call));
}

bool LeasedFile::advance_restoration(Call& call) {
  if (restoring_thread_id_) {
    call.wait_for_change();
    return false;
  }
  if (descriptor_) observe_inode_size(*descriptor_);
  if (is_size_exact()) return true;
  if (is_version_gone_) {
    call.wait_for_change();
    return false;
  }
  if (lease_mode_ == LeaseMode::shared && has_reader() && !last_page_bytes_) {
    read_last_page(call);
    return false;
  }
  const std::uint64_t grant_number = grant_count_;
  const auto descriptor = get_descriptor(call);
  if (grant_count_ != grant_number || !has_lease(get_page_mode()) || restoring_thread_id_ || is_version_gone_)
    return false;
  observe_inode_size(*descriptor);
  if (running_call_ && running_call_->kind == RunningCall::Kind::forced_reply) start_lock_probe();
  if (running_call_ || revocation_count_ != 0) {
    call.wait_for_next_poll();
  } else if (!is_size_exact()) {
    send_restoration(call, *descriptor);
    // The kernel discards the reply during a truncation or an append, and if it overlaps another reply.
    if (!is_size_exact()) call.wait_for_next_poll();
  }
  return false;
}

void LeasedFile::send_restoration(Call& call, OwnDescriptor& descriptor) {
  const std::uint64_t size = get_size();
  restoring_thread_id_ = ::gettid();
  restoration_size_ = size;
  const absl::Cleanup end_restoration{[&] {
    restoring_thread_id_.reset();
    condition_.notify_all();
  }};
  const std::uint64_t first_exposed_page = get_pages(0, kernel_size_).end;
  const FileResult<> result = call.run_blocking([&] {
    // The kernel may have filled those pages with zeros, without a request.
    if (first_exposed_page < get_pages(0, size).end) descriptor.evict_pages(first_exposed_page);
    return descriptor.request_attributes();
  });
  if (restoration_size_ && descriptor.get_inode_size() == size) {
    // A write call takes its position before it reaches prepare_write_call.
    if (has_writer() && !is_inode_locked_) {
      if (!has_sentinel_) {
        ambiguous_position_ = kernel_size_;
      } else if (!absl::c_linear_search(append_positions_, kernel_size_)) {
        append_positions_.push_back(kernel_size_);
      }
    }
    kernel_size_ = size;
    has_sentinel_ = false;
  } else if (!result) {
    throw_error(EIO, result.error().message);
  }
}

void LeasedFile::start_restoration(bool takes_inode_lock) {
  int& task_count = takes_inode_lock ? locked_restoration_task_count_ : restoration_task_count_;
  if (task_count != 0) return;
  ++task_count;
  start_task([this, takes_inode_lock, &task_count](Call& call) {
    const absl::Cleanup end_task{[&] {
      --task_count;
      condition_.notify_all();
    }};
    std::optional<CountScope> user;
    if (takes_inode_lock) {
      user.emplace(*this, inode_lock_user_count_);
      if (!wait_for_inode_lock(call, std::nullopt)) return;
    }
    try {
      while (has_lease(get_page_mode()) && !advance_restoration(call)) {
      }
    } catch (const FileError&) {
      ++restoration_failure_count_;
    }
  });
}

}  // namespace fieldlock::page_cache
