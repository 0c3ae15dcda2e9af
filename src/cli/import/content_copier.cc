#include "cli/import/content_copier.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <ranges>

#include "cli/import/source_tree.h"
#include "common/config/files.h"
#include "common/net/random_seed.h"
#include "mount/directory_path/sparse_copy.h"
#include "mount/fuse/errors.h"

namespace fieldlock::cli {
namespace {

namespace fs = std::filesystem;
using mount::check_call;

}  // namespace

ContentCopier::ContentCopier(TreeWalker& walker, mount::DataDirectory directory)
    : walker_(walker),
      store_(std::move(directory)),
      staging_directory_(store_.get_directory().create_subdirectory("import")),
      workers_("import", copy_thread_count, ThreadRole::background) {
  for (const fs::path& path : fs::directory_iterator{staging_directory_})
    partial_copies_.emplace(path.stem(), path);
}

Task<Result<void>> ContentCopier::copy_contents(fs::path source, struct stat status, InodeId inode) {
  co_return co_await walker_.wait_for_callback<void>([&](Callback<void> callback) {
    workers_.submit([&, callback = std::move(callback)]() mutable {
      try {
        callback(copy_file(source, status, inode));
      } catch (const std::system_error& error) {
        callback(make_system_error("copy the contents", error.code().value()));
      }
    });
  });
}

Result<bool> ContentCopier::has_contents(InodeId inode) const {
  try {
    return store_.find_length({inode}).has_value();
  } catch (const std::system_error& error) {
    return make_system_error("find the contents", error.code().value());
  }
}

Result<void> ContentCopier::copy_file(const fs::path& source, const struct stat& status,
                                      InodeId inode) const {
  const std::string stem = std::to_string(std::to_underlying(inode));
  for (auto [copy, end] = partial_copies_.equal_range(stem); copy != end; ++copy) fs::remove(copy->second);
  if (store_.find_length({inode})) return {};

  const Descriptor input{check_call(::open(source.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC))};
  if (!is_unchanged(input, status)) return make_changed_source_error();
  const fs::path copy_path = staging_directory_ / fmt::format("{}.{:016x}", stem, read_random_seed());
  const Descriptor output{
      check_call(::open(copy_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, private_file_mode))};
  const absl::Cleanup remove_copy = [&] { ::unlink(copy_path.c_str()); };
  mount::copy_sparse_file(input.get(), output.get(), status.st_size);
  if (!is_unchanged(input, status)) return make_changed_source_error();
  check_call(::fdatasync(output.get()));
  store_.link_file(copy_path, {inode});
  return {};
}

}  // namespace fieldlock::cli
