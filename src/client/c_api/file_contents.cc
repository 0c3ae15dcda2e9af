// The C functions for the contents of files.

#include <algorithm>
#include <span>

#include "client/c_api/calls.h"

using namespace fieldlock;
using namespace fieldlock::c_api;

namespace {

/// Checks the arguments, and returns `call(FileContents, CallOptions)`.
template <class Call>
fieldlock_status run_content_call(fieldlock_client* client, const fieldlock_options* options, Call call) {
  if (client == nullptr) return reject_argument("client is NULL");
  const Result<CallOptions> call_options = convert_options(options);
  return call_options ? call(client->contents, *call_options) : record_error(call_options.error());
}

/// `publish(FileContents, PublishOptions, CallOptions)` returns the inode.
template <class Publish>
fieldlock_status run_publication(fieldlock_client* client, const fieldlock_new_attributes* attributes,
                                 uint32_t flags, uint64_t* inode, const fieldlock_options* options,
                                 Publish publish) {
  if ((flags & ~FIELDLOCK_NO_REPLACE) != 0) return reject_argument("flags must be 0 or FIELDLOCK_NO_REPLACE");
  PublishOptions converted{.no_replace = flags != 0};
  if (attributes != nullptr) {
    converted.mode = attributes->mode;
    if (attributes->uid != FIELDLOCK_KEEP_ID) converted.uid = attributes->uid;
    if (attributes->gid != FIELDLOCK_KEEP_ID) converted.gid = attributes->gid;
    if (attributes->mtime_ns != FIELDLOCK_KEEP_TIME && attributes->mtime_ns != FIELDLOCK_CURRENT_TIME)
      converted.mtime_ns = attributes->mtime_ns;
    if (attributes->xattrs == nullptr && attributes->xattr_count != 0)
      return reject_argument("xattrs is NULL");
    for (const fieldlock_xattr& xattr : std::span{attributes->xattrs, attributes->xattr_count}) {
      if (xattr.name == nullptr || (xattr.value == nullptr && xattr.value_size != 0))
        return reject_argument("the name or value of an xattr is NULL");
      converted.xattrs.push_back({xattr.name, std::string{std::string_view{xattr.value, xattr.value_size}}});
    }
  }
  return run_content_call(client, options, [&](FileContents& contents, const CallOptions& call_options) {
    const Result<InodeId> published = publish(contents, converted, call_options);
    return published ? write_output(inode, std::to_underlying(*published)) : record_error(published.error());
  });
}

}  // namespace

fieldlock_status fieldlock_read(fieldlock_client* client, fieldlock_location location, uint64_t offset,
                                fieldlock_buffer* bytes, const fieldlock_options* options) {
  if (bytes == nullptr || (bytes->data == nullptr && bytes->capacity != 0))
    return reject_argument("bytes or its data is NULL");
  return run_content_call(client, options, [&](FileContents& contents, const CallOptions& call_options) {
    const Result<std::string> result =
        contents.read(convert_location(location), offset, bytes->capacity, call_options);
    if (!result) return record_error(result.error());
    std::ranges::copy(*result, bytes->data);
    return write_output(&bytes->size, result->size());
  });
}

fieldlock_status fieldlock_read_to(fieldlock_client* client, int descriptor, fieldlock_location location,
                                   uint64_t offset, uint64_t length, uint64_t* byte_count,
                                   const fieldlock_options* options) {
  return run_content_call(client, options, [&](FileContents& contents, const CallOptions& call_options) {
    const Result<std::uint64_t> count =
        contents.read_to(descriptor, convert_location(location), offset, length, call_options);
    return count ? write_output(byte_count, *count) : record_error(count.error());
  });
}

fieldlock_status fieldlock_publish(fieldlock_client* client, fieldlock_location location, const char* bytes,
                                   size_t size, const fieldlock_new_attributes* attributes, uint32_t flags,
                                   uint64_t* inode, const fieldlock_options* options) {
  if (bytes == nullptr && size != 0) return reject_argument("bytes is NULL");
  return run_publication(client, attributes, flags, inode, options,
                         [&](FileContents& contents, const auto&... rest) {
                           return contents.publish(convert_location(location), {bytes, size}, rest...);
                         });
}

fieldlock_status fieldlock_publish_from(fieldlock_client* client, int descriptor, fieldlock_location location,
                                        const fieldlock_new_attributes* attributes, uint32_t flags,
                                        uint64_t* inode, const fieldlock_options* options) {
  return run_publication(client, attributes, flags, inode, options,
                         [&](FileContents& contents, const auto&... rest) {
                           return contents.publish_from(descriptor, convert_location(location), rest...);
                         });
}
