#include "cli/contents/quarantine.h"

#include <fcntl.h>
#include <fmt/chrono.h>

#include <cstdio>

#include "common/config/files.h"
#include "mount/errors.h"
#include "mount/sparse_copy.h"

namespace fieldlock::cli {

namespace fs = std::filesystem;
using mount::check_call;

Quarantine::Quarantine(const mount::ContentStore& store)
    : store_(store), name_(fmt::format("quarantine/{:%Y%m%dT%H%M%S}Z", std::chrono::system_clock::now())) {}

fs::path Quarantine::prepare_destination(ContentId content) const {
  const fs::path destination = fs::path{name_} / mount::get_content_path(content);
  fs::path ancestor;
  for (const fs::path& component : destination.parent_path())
    store_.get_directory().create_subdirectory(ancestor /= component);
  return store_.get_directory().get_path() / destination;
}

void Quarantine::move_file(ContentId content) {
  const fs::path source = store_.get_directory().get_path() / mount::get_content_path(content);
  if (std::rename(source.c_str(), prepare_destination(content).c_str()) == 0) {
    ++file_count_;
  } else if (errno != ENOENT) {
    mount::throw_errno(errno);
  }
}

void Quarantine::copy_file(ContentId content, std::uint64_t byte_count) {
  const fs::path source = store_.get_directory().get_path() / mount::get_content_path(content);
  const Descriptor input{check_call(::open(source.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC))};
  const Descriptor output{check_call(::open(prepare_destination(content).c_str(),
                                            O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, private_file_mode))};
  mount::copy_sparse_file(input.get(), output.get(), byte_count);
  check_call(::fsync(output.get()));
  ++file_count_;
}

}  // namespace fieldlock::cli
