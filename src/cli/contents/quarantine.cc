#include "cli/contents/quarantine.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/chrono.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdio>
#include <tuple>

#include "common/config/files.h"
#include "mount/directory_path/sparse_copy.h"
#include "mount/fuse/errors.h"

namespace fieldlock::cli {

namespace fs = std::filesystem;
using mount::check_call;

namespace {

/// For the identity, the markers of the epochs and the token.
constexpr std::size_t bind_reserve_bytes = std::size_t{256} << 10U;
constexpr std::uint64_t min_bind_reserve_bytes = 32 << 10;
constexpr std::size_t bind_reserve_inode_count = 8;

std::uint64_t estimate_tail_bytes(const ExtendedFile& file) {
  constexpr std::uint64_t block_bytes = 4096;
  return std::min(file.allocated_bytes, file.length - file.tail_offset + (2 * block_bytes));
}

bool is_out_of_space(const std::system_error& error) {
  return error.code().value() == ENOSPC || error.code().value() == EDQUOT;
}

}  // namespace

Quarantine::Quarantine(const mount::ContentStore& store)
    : store_(store), name_(fmt::format("quarantine/{:%Y%m%dT%H%M%S}Z", std::chrono::system_clock::now())) {}

// `cp -a` gives the data directory and its buckets the owners and modes of their counterparts here.
fs::path Quarantine::prepare_destination(ContentId content) const {
  const mount::DataDirectory& directory = store_.get_directory();
  const fs::path root = directory.get_path();
  const fs::path content_path = mount::get_content_path(content);
  const fs::path bucket = content_path.parent_path();
  mount::copy_ownership(mount::get_identity_path(root),
                        directory.create_subdirectory(fs::path{name_}.parent_path()), false);
  mount::copy_ownership(root, directory.create_subdirectory(name_), true);
  mount::copy_ownership(root / bucket, directory.create_subdirectory(name_ / bucket), true);
  return root / name_ / content_path;
}

bool Quarantine::reserve_space(std::uint64_t byte_count) {
  for (std::uint64_t budget = whole_copy_budget_bytes_; budget >= byte_count;) {
    if (whole_copy_budget_bytes_.compare_exchange_weak(budget, budget - byte_count)) return true;
  }
  return false;
}

void Quarantine::move_file(ContentId content) {
  const fs::path source = store_.get_directory().get_path() / mount::get_content_path(content);
  if (std::rename(source.c_str(), prepare_destination(content).c_str()) == 0) {
    ++file_count_;
  } else if (errno != ENOENT) {
    mount::throw_errno(errno);
  }
}

std::uint64_t Quarantine::read_allocated_bytes(ContentId content) const {
  struct stat status{};
  check_call(
      ::lstat((store_.get_directory().get_path() / mount::get_content_path(content)).c_str(), &status));
  return status.st_blocks * S_BLKSIZE;
}

std::vector<mount::ContentFile> Quarantine::plan_copies(std::span<const ExtendedFile> files) {
  const struct statvfs usage = store_.get_usage();
  const std::uint64_t budget_bytes = usage.f_bavail / 8 * 7 * usage.f_frsize;
  std::uint64_t tail_bytes = 0;
  for (const ExtendedFile& file : files) tail_bytes += estimate_tail_bytes(file);
  whole_copy_budget_bytes_ = budget_bytes - std::min(budget_bytes, tail_bytes);
  // The estimate omits the buckets, so even tails within the budget can fill the file system.
  const std::uint64_t spare_bytes =
      std::max<std::uint64_t>(usage.f_bavail / 8 * usage.f_frsize, min_bind_reserve_bytes);
  std::vector<mount::ContentFile> reserve;
  while (reserve.size() < bind_reserve_inode_count)
    reserve.push_back(store_.create_anonymous_file(files.front().content.inode));
  std::ignore = reserve.front().write_bytes(std::string(std::min(spare_bytes, bind_reserve_bytes), '\0'), 0);
  reserve.front().sync_writes();
  return reserve;
}

CopyExtent Quarantine::copy_file(const ExtendedFile& file) {
  const auto try_copy = [&](bool is_whole) {
    try {
      write_copy(file, is_whole);
      return true;
    } catch (const std::system_error& error) {
      if (!is_out_of_space(error)) throw;
      return false;
    }
  };
  if (reserve_space(file.allocated_bytes - estimate_tail_bytes(file)) && try_copy(/*is_whole=*/true))
    return CopyExtent::whole;
  return try_copy(/*is_whole=*/false) ? CopyExtent::tail : CopyExtent::none;
}

void Quarantine::write_copy(const ExtendedFile& file, bool is_whole) {
  const fs::path source = store_.get_directory().get_path() / mount::get_content_path(file.content);
  const Descriptor input{check_call(::open(source.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC))};
  const fs::path destination = prepare_destination(file.content) += is_whole ? "" : ".tail";
  const Descriptor output{
      check_call(::open(destination.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, private_file_mode))};
  absl::Cleanup remove_partial_copy = [&] { ::unlink(destination.c_str()); };
  mount::copy_ownership(source, destination, false);
  mount::copy_sparse_file(input.get(), output.get(), file.length, is_whole ? 0 : file.tail_offset);
  check_call(::fsync(output.get()));
  std::move(remove_partial_copy).Cancel();
  ++file_count_;
}

}  // namespace fieldlock::cli
