#include "cli/path_restore/content_restorer.h"

#include <deque>
#include <future>

#include "client/errors.h"
#include "client/runtime/blocking_call.h"
#include "contents/format/extent_arithmetic.h"
#include "contents/format/object_names.h"
#include "contents/format/pieces.h"

namespace fieldlock::cli {
namespace {

/// The copy of a small file mostly waits for its commits.
constexpr unsigned max_thread_count = 128;
constexpr std::uint64_t slice_bytes = std::uint64_t{1} << 20U;
constexpr std::size_t max_file_get_count = 16;
constexpr Duration get_retry_delay = 200ms;

/// Returns whether the bytes are few, and no hole precedes any.
bool fits_one_mutation(const BackupInode& source) {
  std::uint64_t byte_count = 0;
  for (const Extent& extent : source.extents) byte_count += extent.range.length;
  return byte_count <= max_published_bytes && byte_count == source.extents.back().range.get_end();
}

}  // namespace

/// Reads the extents of one file in order, in slices, with several GETs in flight.
class ContentRestorer::ExtentReader {
 public:
  ExtentReader(ContentRestorer& owner, const BackupInode& source)
      : owner_(owner), source_(source), extent_(source.extents.begin()) {}
  ExtentReader(const ExtentReader&) = delete;
  ExtentReader& operator=(const ExtentReader&) = delete;
  ~ExtentReader() {
    while (!fetches_.empty()) take_fetch();
  }

  /// Calls `write(offset, bytes)`, which returns Result<void>.
  Result<void> read_slices(auto write) {
    while (extent_ != source_.extents.end() || !fetches_.empty()) {
      while (extent_ != source_.extents.end() && fetches_.size() < max_file_get_count &&
             (fetches_.empty() || owner_.prefetch_permits_.try_acquire()))
        fetches_.push_back(start_fetch(take_slice()));
      Fetch fetch = take_fetch();
      const Result<std::string> bytes = finish_fetch(fetch);
      if (!bytes) return std::unexpected(bytes.error());
      if (Result<void> written = write(fetch.slice.range.offset, *bytes); !written) return written;
    }
    return {};
  }

 private:
  struct Fetch {
    Extent slice;
    std::optional<Error> signing_error;
    std::future<StoreResult<StoreReply>> reply;  ///< Invalid for inline bytes.
  };

  Extent take_slice() {
    const std::uint64_t offset = std::max(offset_, extent_->range.offset);
    Extent slice = slice_extent(*extent_, {offset, slice_bytes - (offset % slice_bytes)});
    offset_ = slice.range.get_end();
    if (offset_ == extent_->range.get_end()) ++extent_;
    return slice;
  }

  Fetch take_fetch() {
    Fetch fetch = std::move(fetches_.front());
    fetches_.pop_front();
    if (!fetches_.empty()) owner_.prefetch_permits_.release();
    return fetch;
  }

  Result<void> sign_object(const ObjectId& object) {
    if (owner_.location_.is_directory() || signed_object_ == object) return {};
    Result<std::string> signature = client::wait_for_result<std::string>([&](auto callback) {
      owner_.calls_->call_async(ObjectSigning{source_.id, object}, owner_.options_, std::move(callback));
    });
    if (!signature) return std::unexpected(signature.error());
    signature_ = std::move(*signature);
    signed_object_ = object;
    return {};
  }

  Fetch start_fetch(Extent slice) {
    GetRequest request;
    if (const auto* base = std::get_if<BaseSource>(&slice.source)) {
      request = {make_base_name(source_.id, base->generation), slice.range.offset, slice.range.length};
    } else if (const auto* piece = std::get_if<PieceSource>(&slice.source)) {
      if (const Result<void> result = sign_object(piece->object); !result)
        return {std::move(slice), result.error()};
      const FileRange stored = get_stored_range(slice);
      request = {make_object_name(source_.id, piece->object), stored.offset, stored.length, signature_,
                 /*is_object_signed=*/!signature_.empty()};
    } else {
      return {std::move(slice)};
    }
    std::promise<StoreResult<StoreReply>> promise;
    Fetch fetch{std::move(slice), std::nullopt, promise.get_future()};
    owner_.store_->start_request(std::move(request), [promise = std::move(promise)](auto reply) mutable {
      promise.set_value(std::move(reply));
    });
    return fetch;
  }

  /// Repeats the GET until the timeout, unless the object is missing or damaged.
  Result<std::string> finish_fetch(Fetch& fetch) {
    if (auto* source = std::get_if<InlineSource>(&fetch.slice.source)) return std::move(source->bytes);
    const TimePoint deadline = BootClock::now() + owner_.options_.timeout;
    while (true) {
      if (fetch.signing_error) return std::unexpected(*fetch.signing_error);
      StoreResult<StoreReply> reply = std::unexpected(owner_.store_->make_timeout_error());
      if (fetch.reply.valid() && fetch.reply.wait_for(store_request_timeout) == std::future_status::ready)
        reply = fetch.reply.get();
      if (reply) return verify_bytes(fetch.slice, std::move(reply->bytes));
      if (reply.error().kind == StoreErrorKind::not_found)
        return client::make_error(Status::no_data, reply.error().message);
      if (BootClock::now() >= deadline) return client::make_error(Status::retry, reply.error().message);
      std::this_thread::sleep_for(get_retry_delay);
      signed_object_.reset();
      fetch = start_fetch(std::move(fetch.slice));
    }
  }

  [[nodiscard]] Result<std::string> verify_bytes(const Extent& slice, std::string stored_bytes) const {
    if (std::holds_alternative<BaseSource>(slice.source)) {
      if (stored_bytes.size() == slice.range.length) return stored_bytes;
    } else if (std::optional<std::string> bytes = decode_extent(source_.id, slice, stored_bytes)) {
      return std::move(*bytes);
    }
    return client::make_error(Status::no_data, fmt::format("the store has damaged the {} bytes at offset {}",
                                                           slice.range.length, slice.range.offset));
  }

  ContentRestorer& owner_;
  const BackupInode& source_;
  Extents::const_iterator extent_;  ///< Of the next slice.
  std::uint64_t offset_ = 0;        ///< The end of the previous slice.
  std::deque<Fetch> fetches_;       ///< All but one hold a permit.
  std::optional<ObjectId> signed_object_;
  RequestSignature signature_;
};

ContentRestorer::ContentRestorer(TreeWalker& walker)
    : walker_(walker),
      service_(get_value_or_throw(contents::ContentService::open(client_, {}, options_))),
      workers_("restore", 1, ThreadRole::background, max_thread_count) {
  const StoreDescription store = get_value_or_throw(client::wait_for_result<StoreDescription>(
      [&](auto callback) { calls_->call_async(StoreQuery{}, options_, std::move(callback)); }));
  if (!service_ || !store.location) throw CommandError{"the cluster has no content store"};
  location_ = *store.location;
  store_ = open_store_backend({location_});
}

Task<Result<InodeReply>> ContentRestorer::restore_file(const BackupInode& source, std::uint64_t source_tag,
                                                       Location destination, bool should_replace) {
  co_return co_await walker_.wait_for_callback<InodeReply>([&](Callback<InodeReply> callback) {
    workers_.submit([&, callback = std::move(callback)]() mutable {
      const auto copy =
          fits_one_mutation(source) ? &ContentRestorer::publish_file : &ContentRestorer::copy_file;
      callback((this->*copy)(source, source_tag, destination, should_replace));
    });
  });
}

Result<InodeReply> ContentRestorer::publish_file(const BackupInode& source, std::uint64_t source_tag,
                                                 const Location& destination, bool should_replace) {
  PublishFile request{.location = destination,
                      .size = source.size,
                      .mode = 0600,
                      .no_replace = !should_replace,
                      .source_tag = source_tag};
  const Result<void> read =
      ExtentReader{*this, source}.read_slices([&](std::uint64_t /*offset*/, std::string_view bytes) {
        request.bytes += bytes;
        return Result<void>{};
      });
  if (!read) return std::unexpected(read.error());
  Result<InodeReply> created = client_.call(std::move(request), options_);
  if (!created) return created;
  const Result<EmptyReply> finished =
      client_.call(FinishImport{created->inode, source_tag, source.attributes}, options_);
  return finished ? created : std::unexpected(finished.error());
}

Result<InodeReply> ContentRestorer::copy_file(const BackupInode& source, std::uint64_t source_tag,
                                              const Location& destination, bool should_replace) {
  contents::CreationScope creation = service_->begin_creation();
  Result<InodeReply> created = client_.call(Create{.location = destination,
                                                   .mode = 0600,
                                                   .file_creation = FileCreation::nameless,
                                                   .source_tag = source_tag},
                                            options_);
  if (!created) return created;
  contents::FileWriter writer{service_->adopt_created_file(created->inode), options_};
  creation.reset();
  Result<void> copied =
      ExtentReader{*this, source}.read_slices(std::bind_front(&contents::FileWriter::write_bytes, &writer));
  if (copied && source.extents.back().range.get_end() != source.size) copied = writer.set_size(source.size);
  if (copied) copied = writer.finish();
  if (!copied) return std::unexpected(copied.error());
  Result<EmptyReply> named =
      client_.call(FinishImport{created->inode, source_tag, source.attributes}, options_);
  if (named) named = client_.call(Link{created->inode, destination, should_replace}, options_);
  return named ? created : std::unexpected(named.error());
}

}  // namespace fieldlock::cli
