#include "mount/directory_path/size_growth.h"

#include <absl/cleanup/cleanup.h>
#include <linux/fuse.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <memory>
#include <thread>
#include <tuple>

#include "mount/caller/caller_state.h"
#include "mount/directory_path/extension_guard.h"
#include "mount/directory_path/page_invalidation.h"

namespace fieldlock::mount {
namespace {

template <class Action>
auto access_size(const Request& request, InodeId inode, Action action) {
  return access_file_node(request.file_system, inode,
                          [&](FileNode& node) { return action(node.kernel_size); });
}

/// FUSE has no other notification that sets a size. fuse_notify_store raises it before it copies its payload.
/// This payload is unreadable, so the call then fails with EFAULT, and changes no byte of a cached page.
void store_size(FileSystem& file_system, InodeId inode, std::uint64_t size) {
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
  static void* const unreadable_page = ::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  fuse_notify_store_out store{.nodeid = std::to_underlying(inode), .offset = size - 1, .size = 1};
  fuse_out_header header{.len = sizeof(fuse_out_header) + sizeof store + 1, .error = FUSE_NOTIFY_STORE};
  const std::array parts{iovec{&header, sizeof header}, iovec{&store, sizeof store},
                         iovec{unreadable_page, store.size}};
  const RequestLoop::NestedWait wait;  // For the read of that page.
  // fuse_lowlevel_notify_store would print the error. The C library's function would be checked by
  // sanitizers.
  std::ignore =
      ::syscall(SYS_writev, fuse_session_fd(file_system.loop.get_session()), parts.data(), parts.size());
}

/// A lower size zeroes the rest of its page in place, which a running read may be about to copy. That read
/// keeps a page that was dropped before.
void drop_last_page(FileSystem& file_system, InodeId inode, std::uint64_t size) {
  if (size % ::getpagesize() != 0) file_system.invalidate_pages(inode, static_cast<off_t>(size), 1);
}

/// Makes the kernel discard the attributes in the replies to the lookups and getattrs that it has sent.
void discard_pending_replies(FileSystem& file_system, InodeId inode) {
  file_system.invalidate_pages(inode, /*offset=*/-1, 0);
}

/// Precedes a reply that lowers the kernel's size to `size`. A mapping can read that page again after
/// drop_last_page, and a writeback must not take the kernel's zeros in it for stores.
void record_lowering(const Request& request, OpenFile& file, std::uint64_t size) {
  if (size % ::getpagesize() == 0 || !file.may_have_dirty_pages()) return;
  request.file_system.refresher.record_lower_size(request.deadline.caller_thread_id, size);
  file.record_padding(size);
}

bool may_exceed(const Request& request, InodeId inode, std::uint64_t size) {
  return access_size(request, inode, [&](KernelSize& kernel_size) { return kernel_size.may_exceed(size); });
}

/// A writer on this mount can keep the kernel from applying any reply.
class AttemptLimit {
 public:
  [[nodiscard]] bool start_attempt() {
    return ++attempt_count_ <= min_attempt_count || BootClock::now() < end_time_;
  }
  /// Returns the largest size that the next reply may set. If the file has grown beyond `size`, another
  /// thread may have lowered the kernel's size meanwhile. But a file can grow during every attempt.
  [[nodiscard]] std::uint64_t select_max_size(std::uint64_t size, std::uint64_t kernel_size) const {
    return attempt_count_ <= min_attempt_count / 4 ? size : kernel_size;
  }

 private:
  static constexpr int min_attempt_count = 16;
  int attempt_count_ = 0;
  TimePoint end_time_ = BootClock::now() + 200ms;
};

/// It takes no lock of `inode`. Returns false if the kernel's size may still be too large.
bool lower_kernel_size(const Request& request, OpenFile& file, InodeId inode) {
  InodeRefresher& refresher = request.file_system.refresher;
  for (AttemptLimit limit; limit.start_attempt();) {
    const std::optional<std::uint64_t> kernel_size =
        refresher.read_size(inode, request.deadline.caller_thread_id);
    const std::uint64_t size = file.get_known_size();
    if (!kernel_size || *kernel_size <= size) return kernel_size.has_value();
    file.get_write_gate().wait_for_calls();
    drop_last_page(request.file_system, inode, size);
    refresher.send_getattr(inode, request.deadline.caller_thread_id,
                           limit.select_max_size(size, *kernel_size), /*should_wait=*/true);
  }
  return false;
}

/// The reply to a setattr would undo a store of `size`, and zero the bytes beyond its own size.
void wait_for_forced_report(const Request& request, InodeId inode, std::uint64_t size) {
  constexpr Duration poll_interval = 100us;
  while (true) {
    const pid_t thread_id = access_size(request, inode, [&](KernelSize& kernel_size) {
      return kernel_size.find_lower_report(size, BootClock::now());
    });
    if (thread_id == 0 || thread_id == request.deadline.caller_thread_id || !is_in_setattr(thread_id)) return;
    if (is_request_ending()) throw_errno(EAGAIN);
    std::this_thread::sleep_for(poll_interval);
  }
}

}  // namespace

std::future<void> start_store(FileSystem& file_system, InodeId inode, std::uint64_t size) {
  const auto thread_id = std::make_shared<std::atomic<pid_t>>(0);
  std::future<void> store = std::async(std::launch::async, [&file_system, inode, size, thread_id] {
    *thread_id = ::gettid();
    store_size(file_system, inode, size);
  });
  while (store.wait_for(50us) == std::future_status::timeout) {
    if (*thread_id != 0 && !read_thread_state(*thread_id).value_or(ThreadState{}).is_runnable) break;
  }
  return store;
}

std::uint64_t get_unpadded_size(const Request& request, InodeId inode) {
  return access_size(request, inode, [](KernelSize& kernel_size) { return kernel_size.get_unpadded_size(); });
}

void record_kernel_write(const Request& request, InodeId inode, std::uint64_t end_offset) {
  access_size(request, inode,
              [&](KernelSize& kernel_size) { kernel_size.record_write(end_offset, BootClock::now()); });
}

// It holds no lock that a truncation needs: the store waits for a page, whose writeback may wait for that
// reply.
void raise_kernel_size(const Request& request, OpenFile& file, InodeId inode) {
  FileSystem& file_system = request.file_system;
  std::uint64_t size = 0;
  bool has_padding = false;
  std::optional<WriteGate::Change> change;
  std::optional<KernelSize::Store> started;
  while (!started) {
    size = file.get_known_size();
    const auto conflict_count = access_size(request, inode, [&](KernelSize& kernel_size) {
      has_padding = kernel_size.may_have_padding(size);
      return size > kernel_size.get_min_size() ? std::optional{kernel_size.prepare_store(size)}
                                               : std::nullopt;
    });
    if (!conflict_count) return;
    RequestLoop::prepare_to_block();
    if (has_padding && !change) {
      change.emplace(file.get_write_gate(), request.deadline.caller_thread_id);
      file.get_write_gate().wait_for_calls();
      continue;
    }
    wait_for_forced_report(request, inode, size);
    // The last cached page is padded with zeros, which a larger size would expose.
    if (has_padding) file_system.invalidate_pages(inode, 0, 0);
    file_system.refresher.wait_for_replies(inode);
    const bool is_truncated = file.get_known_size() < size;
    access_size(request, inode, [&](KernelSize& kernel_size) {
      if (is_truncated || kernel_size.get_conflict_count() != conflict_count) return;
      started = kernel_size.start_store(size);
      // A reply to the refresher is limited to the upper bound, and must not undo this store.
      kernel_size.record_store(*started);
    });
    if (!started && is_request_ending()) throw_errno(EAGAIN);
  }
  const KernelSize::Store store = *started;
  store_size(file_system, inode, size);
  access_size(request, inode, [&](KernelSize& kernel_size) { kernel_size.record_store(store); });
  // A writeback may have zeroed the end of a page that was read since the first invalidation.
  if (has_padding && file.may_have_dirty_pages()) file_system.invalidate_pages(inode, 0, 0);
  access_size(request, inode,
              [&](KernelSize& kernel_size) { kernel_size.finish_store(store, BootClock::now()); });
  // A truncation has overtaken the store. The caller may hold the inode's lock, so it cannot wait.
  if (file.get_known_size() < size)
    file_system.refresher.start_empty_setattr(inode, request.deadline.caller_thread_id);
}

void prepare_size_reply(const Request& request, OpenFile& file, InodeId inode, std::uint64_t size) {
  if (may_exceed(request, inode, file.get_known_size())) {
    WriteGate& gate = file.get_write_gate();
    const WriteGate::Change change{gate, request.deadline.caller_thread_id};
    if (!lower_kernel_size(request, file, inode)) {
      gate.wait_for_calls();
      gate.record_lower_size(size);
    }
  }
  raise_kernel_size(request, file, inode);
  if (size > file.get_known_size()) discard_pending_replies(request.file_system, inode);
}

void prepare_cached_write(const Request& request, OpenFile& file, InodeId inode) {
  // Its setattr holds the inode's lock, so all write calls have ended.
  if (request.is_from_refresher())
    return file.get_write_gate().end_request(request.deadline.caller_thread_id, /*may_continue=*/false);
  // During the call, a read beyond another mount's truncation could not lower the size, and would have to
  // fail.
  try {
    constexpr Duration max_wait = 1s;  // The write has its own timeout.
    const DeadlineScope scope{{BootClock::now() + max_wait, request.deadline.caller_thread_id}};
    if (file.refresh_unless_locked(request.get_unchecked_options()) &&
        may_exceed(request, inode, file.get_known_size())) {
      const WriteGate::Change change{file.get_write_gate(), request.deadline.caller_thread_id};
      lower_kernel_size(request, file, inode);
    }
    drop_partial_page(request, file, inode);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the write reports a lasting error.
  }
  if (const std::optional<std::uint64_t> lower_size =
          file.get_write_gate().start_call(request.deadline.caller_thread_id)) {
    RequestLoop::prepare_to_block();
    drop_last_page(request.file_system, inode, *lower_size);
  }
  request.file_system.refresher.wait_for_replies(inode);
}

// The write gate keeps the size from being lowered from now on. If it was lowered before, reads have padded
// pages.
void prepare_excess_size(const Request& request, OpenFile& file, InodeId inode, const WriteRequest& write,
                         std::uint64_t end_offset, std::vector<std::future<void>>& threads) {
  FileSystem& file_system = request.file_system;
  file.get_write_gate().end_request(write.caller_thread_id, /*may_continue=*/true);
  try {
    // A cached write has waited at its start, and such a reply could now wait for its page.
    if (!write.is_cached) file_system.refresher.wait_for_replies(inode);
    if (get_unpadded_size(request, inode) < write.offset &&
        file_system.refresher.read_size(inode, request.deadline.caller_thread_id) < write.offset) {
      std::optional<KernelSize::Store> store;
      // A cached write waits in each attempt, and a mapping can pad a page again meanwhile.
      constexpr int max_cached_attempt_count = 8;
      for (int attempt_count = 1; !store && !is_request_ending(); ++attempt_count) {
        const bool is_last_attempt = write.is_cached && attempt_count == max_cached_attempt_count;
        const std::uint64_t conflict_count = access_size(
            request, inode, [&](KernelSize& kernel_size) { return kernel_size.prepare_store(end_offset); });
        threads.push_back(start_invalidation(file_system, inode, file, {0, end_offset, write.is_cached},
                                             writeback_request_delay));
        access_size(request, inode, [&](KernelSize& kernel_size) {
          if (kernel_size.get_conflict_count() != conflict_count && !is_last_attempt) return;
          store = kernel_size.start_store(end_offset);
          kernel_size.record_store(*store);
        });
      }
      const absl::Cleanup cleanup{[&] {
        access_size(request, inode, [&](KernelSize& kernel_size) {
          if (store) kernel_size.finish_store(*store, BootClock::now());
        });
      }};
      threads.push_back(start_store(file_system, inode, end_offset));
    }
    file_system.refresher.start_empty_setattr(inode, request.deadline.caller_thread_id);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the write has applied.
  }
}

void drop_all_pages(const Request& request, OpenFile& file, InodeId inode) {
  std::optional<WriteGate::Change> change;
  if (file.may_have_dirty_pages()) {
    change.emplace(file.get_write_gate(), request.deadline.caller_thread_id);
    try {
      file.get_write_gate().wait_for_calls();
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): an unlock needs the writeback.
    }
  }
  request.file_system.invalidate_pages(inode, 0, 0);
}

std::uint64_t select_refresher_size(const Request& request, InodeId inode, std::uint64_t size,
                                    bool is_lookup) {
  FileSystem& file_system = request.file_system;
  const auto max_reply_size =
      is_lookup ? std::nullopt : file_system.refresher.start_reply(request.deadline.caller_thread_id);
  const auto file = get_directory_path(file_system).open_files.find_file(inode);
  // A lookup must not wait for the page of a read that waits for the refresher. Or the file has grown since
  // the request to lower the kernel's size, or a write has started.
  if ((is_lookup && file && file->has_handles()) || (max_reply_size && size > *max_reply_size) ||
      (file && may_exceed(request, inode, size) && file->get_write_gate().has_calls_beyond(size))) {
    discard_pending_replies(file_system, inode);
  } else if (file && may_exceed(request, inode, size)) {
    record_lowering(request, *file, size);
  }
  // A store would make the kernel discard this reply, so it shows no growth.
  return std::min(
      size, access_size(request, inode, [](KernelSize& kernel_size) { return kernel_size.get_max_size(); }));
}

std::size_t read_without_padding(const Request& request, OpenFile& file, InodeId inode, std::uint64_t offset,
                                 std::size_t max_bytes, absl::FunctionRef<std::size_t()> read_bytes) {
  InodeRefresher& refresher = request.file_system.refresher;
  std::uint64_t max_seen_size = 0;
  bool has_sent_setattr = false;
  std::optional<WriteGate::Change> change;
  for (AttemptLimit limit;; std::this_thread::sleep_for(1ms)) {
    const std::size_t byte_count = read_bytes();
    if (byte_count == max_bytes) return byte_count;
    const std::uint64_t end_offset = offset + byte_count;
    const std::uint64_t stored_size = access_size(
        request, inode, [&](KernelSize& kernel_size) { return kernel_size.record_short_read(end_offset); });
    const auto kernel_size = may_exceed(request, inode, end_offset)
                                 ? refresher.read_size(inode, request.deadline.caller_thread_id)
                                 : std::nullopt;
    if (!kernel_size) return byte_count;
    max_seen_size = std::max(max_seen_size, *kernel_size);
    const bool is_last_attempt = !limit.start_attempt();
    if (*kernel_size <= end_offset) {
      // A running store may have yet to raise the size, or may wait for these pages.
      if (stored_size <= std::max(end_offset, max_seen_size) || is_last_attempt) return byte_count;
      continue;
    }
    // That unlocks the pages. After a failed readahead, the kernel asks again.
    if (is_last_attempt) throw_errno(EIO);
    if (!change) change.emplace(file.get_write_gate(), request.deadline.caller_thread_id);
    // A started call may wait for one of these pages, and so cannot end before this read.
    file.get_write_gate().read_end_offsets(inode);
    const std::uint64_t size = file.get_known_size();
    if (file.get_write_gate().has_calls_beyond(size)) {
      // A call can end without a request. This one follows it.
      if (!std::exchange(has_sent_setattr, true))
        refresher.start_empty_setattr(inode, request.deadline.caller_thread_id);
      continue;
    }
    if (size < offset) drop_last_page(request.file_system, inode, size);
    if (size <= end_offset)
      refresher.send_getattr(inode, request.deadline.caller_thread_id,
                             limit.select_max_size(size, *kernel_size), /*should_wait=*/false);
  }
}

void record_read_padding(const Request& request, OpenFile& file, InodeId inode, std::uint64_t offset,
                         std::uint64_t end_offset) {
  if (!file.may_have_dirty_pages()) return;
  for (const std::uint64_t size : request.file_system.refresher.list_lower_sizes(inode)) {
    if (offset <= size && size < end_offset) file.record_padding(size);
  }
}

bool needs_size_correction(const Request& request, OpenFile& file, InodeId inode) {
  const std::uint64_t size = file.get_known_size();
  return access_file_node(request.file_system, inode,
                          [&](FileNode& node) { return node.kernel_size.needs_forced_report(size); });
}

void synchronize_kernel_size(const Request& request, OpenFile& file, InodeId inode) {
  if (needs_size_correction(request, file, inode)) {
    if (const std::optional<pid_t> thread_id =
            request.file_system.refresher.send_empty_setattr(inode, request.deadline.caller_thread_id))
      access_size(request, inode,
                  [&](KernelSize& kernel_size) { kernel_size.confirm_forced_report(thread_id); });
  }
  request.file_system.refresher.wait_for_replies(inode);
  raise_kernel_size(request, file, inode);
}

// A request that learns of a larger size after this one has read it sees the unapplied report.
std::future<void> report_forced_size(const Request& request, Attributes& attributes, bool is_truncation) {
  FileSystem& file_system = request.file_system;
  const InodeId inode = attributes.inode;
  const pid_t thread_id = request.deadline.caller_thread_id;
  // This request holds the inode's lock.
  access_size(request, inode,
              [](KernelSize& kernel_size) { kernel_size.confirm_forced_report(std::nullopt); });
  const auto file = get_directory_path(file_system).open_files.find_file(inode);
  const bool should_prepare = !is_truncation && file && file->has_handles();
  std::uint64_t& size = attributes.size->size;
  std::uint64_t unpadded_size = 0;
  for (AttemptLimit limit;;) {
    std::uint64_t raised_size = should_prepare ? file->get_known_size() : 0;
    if (should_prepare) {
      // If the reply raised the size, it would expose padding, and could zero bytes of a dirty page.
      raise_kernel_size(request, *file, inode);
      if (may_exceed(request, inode, raised_size)) drop_last_page(file_system, inode, raised_size);
    }
    unpadded_size = access_size(request, inode, [&](KernelSize& kernel_size) {
      // A read may have lowered the size again while the raise waited for its page.
      raised_size = std::min(raised_size, kernel_size.get_min_size());
      kernel_size.start_forced_report(thread_id);
      return kernel_size.get_unpadded_size();
    });
    // The refresher's `attributes` are from `file`, which may have learned of a truncation since. Their size
    // would then raise the kernel's.
    if (should_prepare && request.is_from_refresher()) size = 0;
    if (const auto latest_file = get_directory_path(file_system).open_files.find_file(inode))
      size = std::max(size, latest_file->get_known_size());
    if (!should_prepare || file->get_known_size() <= raised_size || !limit.start_attempt()) break;
    access_size(request, inode,
                [&](KernelSize& kernel_size) { kernel_size.confirm_forced_report(thread_id); });
  }
  file_system.refresher.start_reply(thread_id);
  if (should_prepare && may_exceed(request, inode, size)) record_lowering(request, *file, size);
  access_size(request, inode,
              [&](KernelSize& kernel_size) { kernel_size.record_forced_report(size, BootClock::now()); });
  // A truncation that raises the kernel's size zeroes other mounts' bytes in between. One that lowers it does
  // not, and drops the padded pages too.
  if (is_truncation && file && file->may_have_dirty_pages() &&
      unpadded_size < std::min(size, attributes.size->written_size))
    return start_store(file_system, inode, size + 1);
  return {};
}

}  // namespace fieldlock::mount
