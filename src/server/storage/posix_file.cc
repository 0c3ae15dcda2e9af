#include "server/storage/posix_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <limits>
#include <system_error>

#include "server/storage/failure_handler.h"

namespace fieldlock {

PosixFile::PosixFile(std::filesystem::path path, int flags, FullDiskPolicy policy)
    : path_(std::move(path)), policy_(policy) {
  run_with_policy([&] {
    descriptor_ = ::open(path_.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
    throw_if_failed(descriptor_, "open");
  });
}

PosixFile& PosixFile::operator=(PosixFile&& other) noexcept {
  std::swap(path_, other.path_);
  std::swap(policy_, other.policy_);
  std::swap(descriptor_, other.descriptor_);
  return *this;
}

PosixFile::~PosixFile() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

std::uint64_t PosixFile::get_size() const {
  struct stat status{};
  throw_if_failed(::fstat(descriptor_, &status), "stat");
  return static_cast<std::uint64_t>(status.st_size);
}

std::size_t PosixFile::read_at(std::uint64_t offset, std::span<char> buffer) const {
  std::size_t read_count = 0;
  while (read_count < buffer.size()) {
    const std::span<char> remainder = buffer.subspan(read_count);
    const ssize_t result =
        ::pread(descriptor_, remainder.data(), remainder.size(), static_cast<off_t>(offset + read_count));
    if (result < 0 && errno == EINTR) continue;
    throw_if_failed(result, "read");
    if (result == 0) break;
    read_count += static_cast<std::size_t>(result);
  }
  return read_count;
}

std::string PosixFile::read_all() const {
  std::string bytes(get_size(), '\0');
  bytes.resize(read_at(0, bytes));
  return bytes;
}

void PosixFile::write_at(std::uint64_t offset, std::string_view bytes) const {
  run_with_policy([&] {
    while (!bytes.empty()) {
      const ssize_t result = ::pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
      if (result < 0 && errno == EINTR) continue;
      throw_if_failed(result, "write");
      bytes.remove_prefix(static_cast<std::size_t>(result));
      offset += static_cast<std::uint64_t>(result);
    }
  });
}

bool PosixFile::try_allocate(std::uint64_t offset, std::uint64_t byte_count) const {
  // After any other failure, a write allocates the blocks or reports the error.
  return ::fallocate(descriptor_, FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                     static_cast<off_t>(byte_count)) == 0 ||
         (errno != ENOSPC && errno != EDQUOT);
}

void PosixFile::run_with_policy(absl::FunctionRef<void()> operation) const {
  if (policy_ == FullDiskPolicy::retry) {
    retry_while_disk_is_full(operation);
  } else {
    operation();
  }
}

void PosixFile::sync_data() const { throw_if_failed(::fdatasync(descriptor_), "sync"); }

void PosixFile::sync_all() const { throw_if_failed(::fsync(descriptor_), "sync"); }

void PosixFile::lock() const { throw_if_failed(::flock(descriptor_, LOCK_EX | LOCK_NB), "lock"); }

void PosixFile::request_direct_io() const {
  // After a failure, the same writes and syncs are as durable through the page cache.
  ::fcntl(descriptor_, F_SETFL, O_DIRECT);
}

void PosixFile::throw_if_failed(std::int64_t result, std::string_view operation) const {
  if (result >= 0) return;
  const int error_number = errno;
  throw std::system_error{error_number, std::generic_category(),
                          fmt::format("cannot {} {}", operation, path_.string())};
}

std::filesystem::space_info read_disk_space(const std::filesystem::path& path) {
  constexpr std::uint64_t unlimited_bytes = std::uint64_t{1} << 60U;
  const std::filesystem::space_info space = std::filesystem::space(path);
  return space.capacity > 0 ? space
                            : std::filesystem::space_info{unlimited_bytes, unlimited_bytes, unlimited_bytes};
}

std::uint64_t read_available_inode_count(const std::filesystem::path& path) {
  struct statvfs status{};
  if (::statvfs(path.c_str(), &status) != 0) throw std::system_error{errno, std::generic_category(), path};
  return status.f_files > 0 ? status.f_favail : std::numeric_limits<std::uint64_t>::max();
}

void rename_file(const std::filesystem::path& source, const std::filesystem::path& destination) {
  retry_while_disk_is_full([&] { std::filesystem::rename(source, destination); });
}

void create_durable_directory(const std::filesystem::path& directory) {
  std::filesystem::path ancestor;
  for (const std::filesystem::path& component : std::filesystem::absolute(directory)) {
    const std::filesystem::path parent = ancestor;
    ancestor /= component;
    if (std::filesystem::create_directory(ancestor)) PosixFile{parent, O_RDONLY | O_DIRECTORY}.sync_all();
  }
}

}  // namespace fieldlock
