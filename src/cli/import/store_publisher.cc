#include "cli/import/store_publisher.h"

#include <fcntl.h>

#include "contents/file/threaded_file.h"

namespace fieldlock::cli {

StorePublisher::StorePublisher(TreeWalker& walker, const Invocation& invocation)
    : walker_(walker),
      options_(invocation.get_call_options()),
      client_(invocation.open_session()),
      workers_("import", copy_thread_count, ThreadRole::background) {}

bool StorePublisher::has_store(const Invocation& invocation) {
  Client client = invocation.open_session();
  return get_value_or_throw(contents::ContentService::open(client, {}, invocation.get_call_options())) !=
         nullptr;
}

Task<Result<InodeReply>> StorePublisher::publish_file(const SourceInode& source,
                                                      const Location& destination) {
  co_return co_await walker_.wait_for_callback<InodeReply>([&](Callback<InodeReply> callback) {
    workers_.submit(
        [&, callback = std::move(callback)]() mutable { callback(copy_file(source, destination)); });
  });
}

Result<InodeReply> StorePublisher::copy_file(const SourceInode& source, const Location& destination) {
  const Descriptor input{::open(source.get_descriptor_path().c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  if (!input.is_open()) return make_source_error(errno);
  const Result<InodeId> inode = contents_.publish_from(
      input.get(), destination, {.mode = 0600, .no_replace = true, .source_tag = source.get_tag()}, options_);
  if (!inode) return std::unexpected(inode.error());
  if (is_unchanged(input, source.get_status())) return InodeReply{*inode};
  // If the name stays, its tag is that of an earlier version, which no resume accepts.
  std::ignore = client_.call(Unlink{destination}, options_);
  return make_changed_source_error();
}

}  // namespace fieldlock::cli
