#include "cli/contents/quarantine.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/chrono.h>
#include <sys/stat.h>

#include <cstdio>

#include "common/config/files.h"
#include "mount/errors.h"
#include "mount/sparse_copy.h"

namespace fieldlock::cli {

namespace fs = std::filesystem;
using mount::check_call;

namespace {

/// The rest is for the tails of the other files, and for the identity.
std::uint64_t get_whole_copy_budget(const struct statvfs& usage) {
  return usage.f_bavail / 8 * 7 * usage.f_frsize;
}

}  // namespace

Quarantine::Quarantine(const mount::ContentStore& store)
    : store_(store),
      whole_copy_budget_bytes_(get_whole_copy_budget(store.get_usage())),
      name_(fmt::format("quarantine/{:%Y%m%dT%H%M%S}Z", std::chrono::system_clock::now())) {}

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

bool Quarantine::copy_file(ContentId content, std::uint64_t byte_count, std::uint64_t tail_offset) {
  const fs::path source = store_.get_directory().get_path() / mount::get_content_path(content);
  const Descriptor input{check_call(::open(source.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC))};
  struct stat status{};
  check_call(::fstat(input.get(), &status));
  const bool is_whole = reserve_space(status.st_blocks * S_BLKSIZE);
  const fs::path destination = prepare_destination(content) += is_whole ? "" : ".tail";
  const Descriptor output{
      check_call(::open(destination.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, private_file_mode))};
  absl::Cleanup remove_partial_copy = [&] { ::unlink(destination.c_str()); };
  mount::copy_ownership(source, destination, false);
  mount::copy_sparse_file(input.get(), output.get(), byte_count, is_whole ? 0 : tail_offset);
  check_call(::fsync(output.get()));
  std::move(remove_partial_copy).Cancel();
  ++file_count_;
  return is_whole;
}

}  // namespace fieldlock::cli
