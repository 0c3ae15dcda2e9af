#pragma once

#include <future>
#include <vector>

#include "mount/directory_path/directory_path.h"

namespace fieldlock::mount {

/// Raises the kernel's size without a wait for its page. The result's destructor waits for that page.
[[nodiscard]] std::future<void> start_store(FileSystem& file_system, InodeId inode, std::uint64_t size);

/// The last cached page may have zeros from this offset on, in place of another client's bytes.
[[nodiscard]] std::uint64_t get_unpadded_size(const Request& request, InodeId inode);

/// After a write or an allocation, the kernel raises its size of the file to `end_offset`.
void record_kernel_write(const Request& request, InodeId inode, std::uint64_t end_offset);

/// Makes the kernel's size of `inode` at least the size that `file` knows.
/// It waits for pages. So it must not run in a read, a write or a truncation before their reply.
void raise_kernel_size(const Request& request, OpenFile& file, InodeId inode);

/// Must precede each reply with `size` to a lookup or a getattr of an open file. The kernel may discard that
/// reply, or apply it in a way that shows zeros to a running read. So this sets the kernel's size beforehand.
void prepare_size_reply(const Request& request, OpenFile& file, InodeId inode, std::uint64_t size);

/// Returns the size for the reply to a lookup or a getattr of the InodeRefresher, for a file that has `size`.
[[nodiscard]] std::uint64_t select_refresher_size(const Request& request, InodeId inode, std::uint64_t size,
                                                  bool is_lookup);

/// Must precede the reply to a request for security.capability. See WriteGate.
void prepare_cached_write(const Request& request, OpenFile& file, InodeId inode);

/// Must precede the reply to a write after which the kernel's size, `end_offset`, may exceed the file's. The
/// kernel gets the true size after the call. It adds to `threads`, which are for finish_invalidation.
void prepare_excess_size(const Request& request, OpenFile& file, InodeId inode, const WriteRequest& write,
                         std::uint64_t end_offset, std::vector<std::future<void>>& threads);

/// Makes the kernel write back and drop its pages, between two write calls.
void drop_all_pages(const Request& request, OpenFile& file, InodeId inode);

/// Returns the result of `read_bytes`, which serves a read of `max_bytes` at `offset` into the page cache.
/// The kernel pads a short read with zeros, and keeps its size if another reply has overlapped the read. So
/// this lowers that size first, and repeats the call. Throws EIO if the kernel would show the zeros.
[[nodiscard]] std::size_t read_without_padding(const Request& request, OpenFile& file, InodeId inode,
                                               std::uint64_t offset, std::size_t max_bytes,
                                               absl::FunctionRef<std::size_t()> read_bytes);

/// Returns whether synchronize_kernel_size would do more than raise_kernel_size.
[[nodiscard]] bool needs_size_correction(const Request& request, OpenFile& file, InodeId inode);

/// The same as raise_kernel_size, and it also lowers the size after another client's truncation. Only for an
/// open, a file lock or a stat, because it waits for the kernel's lock of `inode`.
void synchronize_kernel_size(const Request& request, OpenFile& file, InodeId inode);

/// Must precede the reply to a setattr or a link of a regular file. The kernel never discards that reply, and
/// drops dirty pages beyond its size. So this raises the size in `attributes` to the latest known one.
/// The result must outlive the reply.
[[nodiscard]] std::future<void> report_forced_size(const Request& request, Attributes& attributes,
                                                   bool is_truncation = false);

/// Follows a cached read of that range. The kernel will zero the bytes beyond a pending lower size, and
/// those zeros are no stores.
void record_read_padding(const Request& request, OpenFile& file, InodeId inode, std::uint64_t offset,
                         std::uint64_t end_offset);

}  // namespace fieldlock::mount
