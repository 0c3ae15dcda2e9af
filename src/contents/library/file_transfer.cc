#include "contents/library/file_transfer.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <span>
#include <system_error>

#include "client/errors.h"
#include "fieldlock/limits.h"

namespace fieldlock::contents {
namespace {

constexpr std::size_t step_bytes = std::size_t{1} << 20U;

WaitOptions make_wait(std::chrono::milliseconds timeout) {
  return {.deadline = BootClock::now() + std::min<std::chrono::milliseconds>(timeout, std::chrono::days{30})};
}

Status find_status(int error_number, Status default_status) {
  for (auto status = Status::not_found; status <= Status::last;
       status = Status(std::to_underlying(status) + 1)) {
    const bool is_outcome = status == Status::retry || status == Status::unknown;
    if (get_errno(status) == error_number && !is_outcome) return status;
  }
  return default_status;
}

std::unexpected<Error> convert_file_error(const FileError& error) {
  if (error.error_number == ETIMEDOUT) {
    return client::make_error(Status::retry, "no progress within the timeout" +
                                                 (error.message.empty() ? "" : "; " + error.message));
  }
  if (error.error_number == lease_needed_error)
    return client::make_error(Status::busy, "another client has begun to write the file");
  return client::make_error(find_status(error.error_number, Status::no_data), error.message);
}

Result<void> convert_result(const FileResult<>& result) {
  return result ? Result<void>{} : convert_file_error(result.error());
}

std::unexpected<Error> make_local_io_error(std::string_view action) {
  const int error_number = errno;
  return client::make_local_error(
      find_status(error_number, Status::invalid_argument),
      fmt::format("cannot {}: {}", action, std::generic_category().message(error_number)));
}

/// Returns whether a call that has failed should be repeated. A non-blocking descriptor is awaited first.
bool prepare_repetition(int descriptor, std::int16_t events) {
  if (errno != EAGAIN) return errno == EINTR;
  pollfd request{.fd = descriptor, .events = events};
  return ::poll(&request, 1, -1) >= 0 || errno == EINTR;
}

/// Returns zero at the end of the source.
Result<std::size_t> read_source(int descriptor, std::span<char> buffer) {
  while (true) {
    const ssize_t count = ::read(descriptor, buffer.data(), buffer.size());
    if (count >= 0) return static_cast<std::size_t>(count);
    if (!prepare_repetition(descriptor, POLLIN)) return make_local_io_error("read the source");
  }
}

bool may_have_holes(const struct stat& status) {
  return S_ISREG(status.st_mode) && status.st_blocks * 512 < status.st_size;
}

}  // namespace

Result<SourceHead> read_source_head(int descriptor) {
  struct stat status{};
  if (::fstat(descriptor, &status) != 0) return make_local_io_error("read the source");
  if (may_have_holes(status)) return {};
  SourceHead head{std::string(max_published_bytes + 1, '\0')};
  std::size_t length = 0;
  while (length < head.bytes.size() && !head.is_whole) {
    const Result<std::size_t> count = read_source(descriptor, std::span{head.bytes}.subspan(length));
    if (!count) return std::unexpected(count.error());
    length += *count;
    head.is_whole = *count == 0;
  }
  head.bytes.resize(length);
  return head;
}

FileWriter::FileWriter(std::shared_ptr<ThreadedFile> file, const CallOptions& options)
    : file_(std::move(file)),
      timeout_(options.timeout),
      handle_(file_->open_handle(options.credentials, true)) {}

Result<void> FileWriter::start_replacement() {
  FileResult<> result = file_->acquire_lease(LeaseMode::exclusive, make_wait(timeout_));
  if (result && file_->get_state().size != 0) result = file_->start_truncation(handle_, 0);
  return convert_result(result);
}

Result<void> FileWriter::write_bytes(std::uint64_t offset, std::string_view bytes) {
  for (std::size_t position = 0; position < bytes.size(); position += step_bytes) {
    FileResult<> result = file_->wait_for_buffer_space(make_wait(timeout_));
    if (result) result = file_->write(handle_, offset + position, bytes.substr(position, step_bytes));
    if (!result) return convert_file_error(result.error());
  }
  return {};
}

Result<void> FileWriter::set_size(std::uint64_t size) {
  return convert_result(file_->start_truncation(handle_, size));
}

Result<std::uint64_t> FileWriter::copy_bytes(int descriptor, std::uint64_t offset, std::uint64_t length) {
  std::uint64_t copied_bytes = 0;
  while (copied_bytes < length) {
    // The buffer grows with the file, so that a small one costs no MiB of zeroing.
    buffer_.resize(
        std::clamp<std::uint64_t>(copied_bytes, std::max(buffer_.size(), step_bytes / 16), step_bytes));
    const Result<std::size_t> count = read_source(
        descriptor, {buffer_.data(), std::min<std::uint64_t>(buffer_.size(), length - copied_bytes)});
    if (!count) return std::unexpected(count.error());
    if (*count == 0) break;
    const Result<void> result = write_bytes(offset + copied_bytes, {buffer_.data(), *count});
    if (!result) return std::unexpected(result.error());
    copied_bytes += *count;
  }
  return copied_bytes;
}

Result<void> FileWriter::write_descriptor(int descriptor, std::string_view head) {
  if (Result<void> result = write_bytes(0, head); !result) return result;
  struct stat status{};
  if (::fstat(descriptor, &status) != 0) return make_local_io_error("read the source");
  off_t position = ::lseek(descriptor, 0, SEEK_CUR);
  const off_t start = position - std::ssize(head);
  const bool seeks_holes = position >= 0 && may_have_holes(status);
  while (seeks_holes && position < status.st_size) {
    const off_t data = ::lseek(descriptor, position, SEEK_DATA);
    if (data < 0 && errno == ENXIO) {
      position = ::lseek(descriptor, 0, SEEK_END);
      if (position < 0) return make_local_io_error("seek in the source");
      return set_size(std::max(position, start) - start);
    }
    // A file system that cannot report holes is read whole.
    if (data < 0) break;
    const off_t hole = ::lseek(descriptor, data, SEEK_HOLE);
    if (hole < 0 || ::lseek(descriptor, data, SEEK_SET) < 0) return make_local_io_error("seek in the source");
    const Result<std::uint64_t> count = copy_bytes(descriptor, data - start, hole - data);
    if (!count) return std::unexpected(count.error());
    position = data + static_cast<off_t>(*count);
    if (*count == 0) break;
  }
  const Result<std::uint64_t> count = copy_bytes(descriptor, position - start, UINT64_MAX);
  return count ? Result<void>{} : std::unexpected(count.error());
}

Result<void> FileWriter::finish() {
  file_->release_lease();
  // The buffer may hold more than a timeout's worth of uploads, so each commit restarts the timeout.
  while (true) {
    const std::uint64_t version = file_->get_state().published_version;
    const FileResult<> result = file_->flush(handle_, make_wait(timeout_));
    if (result || result.error().error_number != ETIMEDOUT || file_->get_state().published_version == version)
      return convert_result(result);
  }
}

Result<void> replace_contents(ContentService& service, InodeId inode, int descriptor,
                              const CallOptions& options) {
  FileWriter writer{service.get_file(inode), options};
  Result<void> result = writer.start_replacement();
  if (result) result = writer.write_descriptor(descriptor);
  return result ? writer.finish() : result;
}

Result<void> read_contents(ThreadedFile& file, const SizeGroup& size, std::uint64_t offset,
                           std::uint64_t length, const CallOptions& options,
                           const std::function<Result<void>(const ByteSlices&)>& consume) {
  const HandleId handle = file.open_handle(options.credentials, false);
  const absl::Cleanup close_handle = [&] { file.close_handle(handle); };
  WaitOptions wait = make_wait(options.timeout);
  if (const FileResult<FileState> state = file.refresh(size, wait); !state)
    return convert_file_error(state.error());
  while (length != 0) {
    const FileResult<ByteSlices> slices =
        file.read(offset, std::min<std::uint64_t>(length, step_bytes), wait);
    if (!slices && slices.error().error_number == lease_needed_error) {
      if (const FileResult<> lease = file.acquire_lease(LeaseMode::shared, wait); !lease)
        return convert_file_error(lease.error());
      continue;
    }
    if (!slices) return convert_file_error(slices.error());
    if (slices->empty()) break;
    if (Result<void> result = consume(*slices); !result) return result;
    for (const ByteSlice& slice : *slices) {
      offset += slice.bytes.size();
      length -= slice.bytes.size();
    }
    wait = make_wait(options.timeout);
  }
  return {};
}

Result<void> write_slices(int descriptor, const ByteSlices& slices) {
  for (const ByteSlice& slice : slices) {
    for (std::string_view bytes = slice.bytes; !bytes.empty();) {
      const ssize_t count = ::write(descriptor, bytes.data(), bytes.size());
      if (count < 0 && !prepare_repetition(descriptor, POLLOUT))
        return make_local_io_error("write the output");
      bytes.remove_prefix(std::max<ssize_t>(count, 0));
    }
  }
  return {};
}

}  // namespace fieldlock::contents
