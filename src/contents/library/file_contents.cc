#include "fieldlock/file_contents.h"

#include <sys/stat.h>

#include <mutex>

#include "client/errors.h"
#include "client/runtime/cluster_runtime.h"
#include "common/net/process_lifetime.h"
#include "contents/library/file_transfer.h"
#include "fieldlock/limits.h"

namespace fieldlock {

using contents::ByteSlices;
using contents::ContentService;
using contents::FileWriter;

namespace {

constexpr std::uint32_t read_mask = 4;

/// Until the file has its name, no step has a visible effect.
std::unexpected<Error> make_unpublished_error(Error error) {
  if (error.status == Status::unknown) error.status = Status::retry;
  error.pending.reset();
  return std::unexpected(std::move(error));
}

}  // namespace

class FileContents::Implementation {
 public:
  explicit Implementation(Client& client) : client_(client) {}

  [[nodiscard]] bool is_inherited() const { return fork_generation_ != get_fork_generation(); }

  Result<void> read(const Location& location, std::uint64_t offset, std::uint64_t length,
                    const CallOptions& options,
                    const std::function<Result<void>(const ByteSlices&)>& consume) {
    const Result<ContentService*> service = get_service(options);
    if (!service) return std::unexpected(service.error());
    for (InodeId previous_inode{};;) {
      const Result<StatReply> reply = client_.stat(location, Groups::size, options);
      if (!reply) return std::unexpected(reply.error());
      const Attributes& attributes = reply->attributes;
      if (attributes.type == FileType::directory) return client::make_error(Status::is_directory);
      if (attributes.type != FileType::file || !attributes.size)
        return client::make_error(Status::invalid_argument, "it is not a regular file");
      const Result<AccessReply> access = client_.call(Access{attributes.inode, read_mask}, options);
      if (access) {
        (*service)->record_read(attributes.inode, *attributes.size, options.credentials);
        return contents::read_contents(*(*service)->get_file(attributes.inode), *attributes.size, offset,
                                       length, options, consume);
      }
      // The path may name another file by now.
      const Status status = access.error().status;
      if ((status != Status::stale && status != Status::access_denied) ||
          std::exchange(previous_inode, attributes.inode) == attributes.inode)
        return std::unexpected(access.error());
    }
  }

  Result<InodeId> publish_small_file(const Location& location, std::string bytes,
                                     const PublishOptions& attributes, const CallOptions& options) {
    const Result<InodeReply> reply = client_.call(
        PublishFile{location, std::move(bytes), 0, attributes.mode, attributes.uid, attributes.gid,
                    attributes.mtime_ns, attributes.xattrs, attributes.no_replace, attributes.source_tag},
        options);
    if (!reply) return std::unexpected(reply.error());
    return reply->inode;
  }

  Result<InodeId> publish(const Location& location, const PublishOptions& attributes,
                          const CallOptions& options, const std::function<Result<void>(FileWriter&)>& write) {
    const Result<ContentService*> service = get_service(options);
    if (!service) return std::unexpected(service.error());
    // An xattr needs write permission, and a write or a chown clears setuid and setgid.
    const std::uint32_t initial_mode =
        (attributes.mode & ~(S_ISUID | S_ISGID)) | (attributes.xattrs.empty() ? 0 : S_IWUSR);
    contents::CreationScope creation = (*service)->begin_creation();
    const Result<InodeReply> created = client_.call(Create{.location = location,
                                                           .mode = initial_mode,
                                                           .file_creation = FileCreation::nameless,
                                                           .source_tag = attributes.source_tag},
                                                    options);
    if (!created) return make_unpublished_error(created.error());
    const InodeId inode = created->inode;
    FileWriter writer{(*service)->adopt_created_file(inode), options};
    creation.reset();

    Result<void> result = write(writer);
    if (result) result = writer.finish();
    const auto apply = [&](auto request) {
      if (!result) return;
      if (auto reply = client_.call(std::move(request), options); !reply)
        result = std::unexpected(reply.error());
    };
    for (const Xattr& xattr : attributes.xattrs) apply(SetXattr{inode, xattr.name, xattr.value});
    if (attributes.uid || attributes.gid) apply(Chown{inode, attributes.uid, attributes.gid});
    if (initial_mode != attributes.mode) apply(Chmod{inode, attributes.mode});
    if (attributes.mtime_ns) apply(SetTimes{inode, {}, {TimeUpdate::Kind::value, *attributes.mtime_ns}});
    if (!result) return make_unpublished_error(result.error());

    apply(Link{.location = inode, .new_location = location, .should_replace = !attributes.no_replace});
    if (!result) return std::unexpected(result.error());
    return inode;
  }

 private:
  Result<ContentService*> get_service(const CallOptions& options) {
    if (is_inherited()) return Cluster::Runtime::make_inherited_error();
    const std::unique_lock lock{mutex_,
                                std::min<std::chrono::milliseconds>(options.timeout, std::chrono::days{30})};
    if (!lock) return client::make_error(Status::retry, "no result within the timeout");
    if (service_) return service_.get();
    Result<std::unique_ptr<ContentService>> opened = ContentService::open(client_, {}, options);
    if (!opened) return std::unexpected(opened.error());
    if (!*opened) {
      return client::make_error(Status::not_supported,
                                "the cluster has no content store, so only mounts can access contents");
    }
    service_ = std::move(*opened);
    return service_.get();
  }

  Client& client_;
  std::uint32_t fork_generation_ = get_fork_generation();
  std::timed_mutex mutex_;
  std::unique_ptr<ContentService> service_;
};

FileContents::FileContents(Client& client) : implementation_(std::make_unique<Implementation>(client)) {}

FileContents::~FileContents() {
  // The child of a fork has none of the threads.
  if (implementation_->is_inherited()) std::ignore = implementation_.release();
}

Result<std::string> FileContents::read(const Location& location, std::uint64_t offset, std::uint64_t length,
                                       const CallOptions& options) {
  std::string bytes;
  const Result<void> result =
      implementation_->read(location, offset, length, options, [&](const ByteSlices& slices) -> Result<void> {
        for (const contents::ByteSlice& slice : slices) bytes += slice.bytes;
        return {};
      });
  if (!result) return std::unexpected(result.error());
  return bytes;
}

Result<std::uint64_t> FileContents::read_to(int descriptor, const Location& location, std::uint64_t offset,
                                            std::uint64_t length, const CallOptions& options) {
  std::uint64_t byte_count = 0;
  const Result<void> result =
      implementation_->read(location, offset, length, options, [&](const ByteSlices& slices) {
        for (const contents::ByteSlice& slice : slices) byte_count += slice.bytes.size();
        return contents::write_slices(descriptor, slices);
      });
  if (!result) return std::unexpected(result.error());
  return byte_count;
}

Result<InodeId> FileContents::publish(const Location& location, std::string_view bytes,
                                      const PublishOptions& attributes, const CallOptions& options) {
  if (bytes.size() <= max_published_bytes)
    return implementation_->publish_small_file(location, std::string{bytes}, attributes, options);
  return implementation_->publish(location, attributes, options,
                                  [&](FileWriter& writer) { return writer.write_bytes(0, bytes); });
}

Result<InodeId> FileContents::publish_from(int descriptor, const Location& location,
                                           const PublishOptions& attributes, const CallOptions& options) {
  Result<contents::SourceHead> head = contents::read_source_head(descriptor);
  if (!head) return std::unexpected(head.error());
  if (head->is_whole)
    return implementation_->publish_small_file(location, std::move(head->bytes), attributes, options);
  return implementation_->publish(location, attributes, options, [&](FileWriter& writer) {
    return writer.write_descriptor(descriptor, head->bytes);
  });
}

}  // namespace fieldlock
