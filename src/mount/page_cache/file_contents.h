#pragma once

#include <memory>

#include "contents/file/threaded_file.h"

namespace fieldlock::page_cache {

using contents::ByteSlices;
using contents::FileResult;
using contents::FileState;
using contents::HandleId;
using contents::LeaseMode;
using contents::WaitOptions;
using contents::WriteFences;

/// The methods of contents::ThreadedFile that a CachedFile uses, which unit tests replace.
class FileContents {
 public:
  virtual ~FileContents() = default;

  virtual void set_page_cache(std::weak_ptr<contents::PageCache> cache) = 0;
  [[nodiscard]] virtual HandleId open_handle(const Credentials& credentials, bool is_writable) = 0;
  virtual void close_handle(HandleId handle) = 0;
  [[nodiscard]] virtual FileResult<> check_handle(HandleId handle) const = 0;
  [[nodiscard]] virtual FileState get_state() const = 0;

  virtual void request_lease(LeaseMode mode) = 0;
  virtual void release_lease() = 0;
  [[nodiscard]] virtual FileResult<FileState> refresh(const std::optional<SizeGroup>& known,
                                                      const WaitOptions& wait) = 0;

  [[nodiscard]] virtual FileResult<ByteSlices> read(std::uint64_t offset, std::size_t length,
                                                    const WaitOptions& wait) = 0;
  [[nodiscard]] virtual FileResult<std::uint64_t> seek(std::uint64_t offset, contents::SeekTarget target,
                                                       const WaitOptions& wait) = 0;

  [[nodiscard]] virtual FileResult<> wait_for_buffer_space(const WaitOptions& wait) = 0;
  [[nodiscard]] virtual FileResult<> write(HandleId handle, std::uint64_t offset, std::span<const char> bytes,
                                           const WriteFences& fences) = 0;
  [[nodiscard]] virtual FileResult<> write_back(std::uint64_t offset, std::span<const char> bytes,
                                                const WriteFences& fences) = 0;
  [[nodiscard]] virtual FileResult<> start_truncation(HandleId handle, std::uint64_t size,
                                                      const WriteFences& fences) = 0;
  [[nodiscard]] virtual FileResult<> start_hole_punch(HandleId handle, std::uint64_t offset,
                                                      std::uint64_t length, const WriteFences& fences) = 0;
  [[nodiscard]] virtual FileResult<> flush(HandleId handle, const WaitOptions& wait) = 0;
};

[[nodiscard]] std::unique_ptr<FileContents> wrap_file(std::shared_ptr<contents::ThreadedFile> file);

}  // namespace fieldlock::page_cache
