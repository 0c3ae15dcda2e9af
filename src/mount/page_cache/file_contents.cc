#include "mount/page_cache/file_contents.h"

#include <utility>

namespace fieldlock::page_cache {
namespace {

class WrappedFile final : public FileContents {
 public:
  explicit WrappedFile(std::shared_ptr<contents::ThreadedFile> file) : file_(std::move(file)) {}

  void set_page_cache(std::weak_ptr<contents::PageCache> cache) override {
    file_->set_page_cache(std::move(cache));
  }
  HandleId open_handle(const Credentials& credentials, bool is_writable) override {
    return file_->open_handle(credentials, is_writable);
  }
  void close_handle(HandleId handle) override { file_->close_handle(handle); }
  [[nodiscard]] FileResult<> check_handle(HandleId handle) const override {
    return file_->check_handle(handle);
  }
  [[nodiscard]] FileState get_state() const override { return file_->get_state(); }

  void request_lease(LeaseMode mode) override { file_->request_lease(mode); }
  void release_lease() override { file_->release_lease(); }
  FileResult<FileState> refresh(const std::optional<SizeGroup>& known, const WaitOptions& wait) override {
    return file_->refresh(known, wait);
  }

  FileResult<ByteSlices> read(std::uint64_t offset, std::size_t length, const WaitOptions& wait) override {
    return file_->read(offset, length, wait);
  }
  FileResult<std::uint64_t> seek(std::uint64_t offset, contents::SeekTarget target,
                                 const WaitOptions& wait) override {
    return file_->seek(offset, target, wait);
  }

  FileResult<> wait_for_buffer_space(const WaitOptions& wait) override {
    return file_->wait_for_buffer_space(wait);
  }
  FileResult<> write(HandleId handle, std::uint64_t offset, std::span<const char> bytes,
                     const WriteFences& fences) override {
    return file_->write(handle, offset, bytes, fences);
  }
  FileResult<> write_back(std::uint64_t offset, std::span<const char> bytes,
                          const WriteFences& fences) override {
    return file_->write_back(offset, bytes, fences);
  }
  FileResult<> start_truncation(HandleId handle, std::uint64_t size, const WriteFences& fences) override {
    return file_->start_truncation(handle, size, fences);
  }
  FileResult<> start_hole_punch(HandleId handle, std::uint64_t offset, std::uint64_t length,
                                const WriteFences& fences) override {
    return file_->start_hole_punch(handle, offset, length, fences);
  }
  FileResult<> flush(HandleId handle, const WaitOptions& wait) override { return file_->flush(handle, wait); }

 private:
  const std::shared_ptr<contents::ThreadedFile> file_;
};

}  // namespace

std::unique_ptr<FileContents> wrap_file(std::shared_ptr<contents::ThreadedFile> file) {
  return std::make_unique<WrappedFile>(std::move(file));
}

}  // namespace fieldlock::page_cache
