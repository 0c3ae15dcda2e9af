#include "mount/directory_path/removal_reader.h"

#include "mount/directory_path/content_caller.h"
#include "mount/fuse/errors.h"
#include "mount/fuse/request_loop.h"
#include "mount/fuse/request_wait.h"

namespace fieldlock::mount {
namespace {

/// Other files wait during an attempt.
constexpr Duration attempt_timeout = 2s;

}  // namespace

RemovalReader::RemovalReader(const Cluster& cluster)
    : caller_(std::make_unique<ContentCaller>(cluster, attempt_timeout)) {}

RemovalReader::~RemovalReader() = default;

template <class Request>
Request::Reply RemovalReader::call_until_deadline(const Request& request) {
  RequestLoop::prepare_to_block();
  while (true) {
    auto lock = lock_until_deadline(mutex_);
    const auto result = caller_->call(request);
    lock.unlock();
    if (result) return *result;
    if (!is_timeout(get_errno(result.error().status))) throw_errno(EIO);
    // A background thread repeats its whole step later.
    if (!has_request_deadline() || is_request_ending()) throw_errno(EAGAIN);
  }
}

std::optional<FinalSize> RemovalReader::read_final_size(ContentId content) {
  return call_until_deadline(RemovalRead{content.inode, content.generation});
}

std::optional<FinalXattrs> RemovalReader::read_final_xattrs(InodeId inode) {
  return call_until_deadline(FinalXattrsRead{inode});
}

}  // namespace fieldlock::mount
