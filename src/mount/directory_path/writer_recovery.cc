#include "mount/directory_path/writer_recovery.h"

#include <algorithm>
#include <limits>
#include <system_error>
#include <thread>

#include "fieldlock/limits.h"
#include "mount/directory_path/sparse_copy.h"
#include "mount/fuse/errors.h"
#include "mount/fuse/request_wait.h"

namespace fieldlock::mount {
namespace {

/// Copies the generation of `group` to the durable generation `target`. Returns the request that switches to
/// it. It uses only the constant members of `file`.
SetSize copy_generation(const PublishedFile& file, const SizeGroup& group, std::uint64_t target) {
  const ContentStore& store = file.get_store();
  const std::uint64_t generation = group.content.generation;
  const ContentFile source = store.open_file({file.get_inode(), generation}, ContentAccess::read);
  const ContentFile::Metadata metadata = source.is_open() ? source.read_metadata() : ContentFile::Metadata{};
  if (metadata.length < group.written_size) throw_errno(EIO);
  const std::uint64_t length = get_valid_length(group, metadata.length);

  const ContentFile copy = store.open_file({file.get_inode(), target}, ContentAccess::create);
  copy.set_length(0);  // After a restore, the name may exist.
  if (length != 0) copy_sparse_file(source.get_descriptor(), copy.get_descriptor(), length);
  if (source.is_open()) {
    copy_reserved_ranges(source.get_descriptor(), copy.get_descriptor(),
                         may_have_truncated_bytes(group) ? length : max_file_size_bytes);
  }
  copy.sync_writes();
  store.sync_name(file.get_inode());
  return {.size = length,
          .step = write_lock::SwitchGeneration{generation, target, copy.compute_checksum(generation),
                                               metadata.mtime_ns}};
}

}  // namespace

bool may_have_unpublished_tail(const SizeGroup& group) {
  return group.content.is_tail_valid && (group.content.writer != WriterId{} || group.content.is_abandoned);
}

void publish_foreign_writes(PublishedFile& file, Duration recovery_delay, const CallOptions& options) {
  const TimePoint start_time = BootClock::now();
  std::uint64_t awaited_length = std::numeric_limits<std::uint64_t>::max();
  const std::int64_t published_mtime_ns = file.get_size_group().recovery.content_mtime_ns;
  const WriterId writer = file.get_size_group().content.writer;
  for (; !file.is_orphan() && may_have_unpublished_tail(file.get_size_group());
       file.refresh_attributes(options)) {
    const SizeGroup& group = file.get_size_group();
    const ContentState& content = group.content;
    const auto contents = file.open_contents();
    const ContentFile::Metadata metadata =
        (contents ? contents->find_metadata() : std::nullopt).value_or(ContentFile::Metadata{});
    awaited_length = std::min(awaited_length, get_valid_length(group, metadata.length));
    // An overwrite changes only the content file's mtime. Its wait ends at the writer's next publication.
    const bool awaits_overwrite = metadata.length != 0 && !group.recovery.is_mtime_set &&
                                  metadata.mtime_ns != published_mtime_ns &&
                                  group.recovery.content_mtime_ns == published_mtime_ns &&
                                  (content.writer == writer || content.is_abandoned);
    if (awaited_length <= group.written_size && !awaits_overwrite) return;

    const Duration wait_duration = BootClock::now() - start_time;
    Status status = Status::ok;
    if (content.is_abandoned || wait_duration >= recovery_delay) {
      contents->sync_writes();
      file.get_store().sync_name(file.get_inode());
      const write_lock::RecoverSize step{content.writer, content.generation, group.ctime_ns,
                                         metadata.mtime_ns};
      status = file.send_step(step, metadata.length, options);
    } else if (!content.is_publication_requested) {
      status = file.send_step(write_lock::RequestPublication{content.writer}, 0, options);
    } else {
      std::this_thread::sleep_for(1ms + (wait_duration / 16));
    }
    // The tail is not acknowledged, so the published size is a correct answer too.
    if ((status != Status::ok && status != Status::lock_lost) || is_request_ending()) return;
  }
}

void GenerationReplacer::replace_abandoned_generation(const CallOptions& options, bool is_interruptible) {
  while (true) {
    file_.refresh_attributes(options);
    const ContentState& content = file_.get_size_group().content;
    if (file_.is_orphan() || !content.is_abandoned) return;
    if (!copy_) start_copy(options);
    if (!copy_) continue;
    const TimePoint start_time = BootClock::now();
    if (!is_interruptible) {
      copy_->request.wait();
      extend_deadline(BootClock::now() - start_time);
    } else if (!poll_until_deadline([&](Duration timeout) { return copy_->wait_for_end(timeout); })) {
      request_service_({});
      throw_errno(EAGAIN);
    }
    switch_generation(options);
  }
}

void GenerationReplacer::service_copy(const CallOptions& options) {
  if (copy_ && copy_->wait_for_end({})) switch_generation(options);
}

void GenerationReplacer::start_copy(const CallOptions& options) {
  const SizeGroup group = file_.get_size_group();
  const std::uint64_t target = group.content.last_generation + 1;
  if (!file_.accept_status(file_.send_step(write_lock::ReserveGeneration{target}, 0, options))) return;
  copy_ = {group.content.generation, target,
           std::async(std::launch::async, copy_generation, std::cref(file_), group, target)};
}

void GenerationReplacer::switch_generation(const CallOptions& options) {
  Copy copy = *std::exchange(copy_, std::nullopt);
  const ContentId target{file_.get_inode(), copy.target};
  SetSize request;
  try {
    request = copy.request.get();
  } catch (const std::system_error&) {
    file_.get_store().remove_file(target);
    // The source is deleted once another mount has switched, or has truncated the file.
    file_.refresh_attributes(options);
    if (file_.get_size_group().content.generation == copy.source) throw;
    return;
  }
  if (!file_.accept_status(file_.send_step(request.step, request.size, options)))
    file_.get_store().remove_file(target);
}

}  // namespace fieldlock::mount
