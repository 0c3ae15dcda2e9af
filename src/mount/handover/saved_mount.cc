#include "mount/handover/saved_mount.h"

#include <utility>

#include "client/runtime/session_handover.h"
#include "mount/store_path/store_path.h"

namespace fieldlock::mount {
namespace {

void save_thread_states(FileSystem& file_system, SavedMount& saved) {
  saved.rename_sources = file_system.rename_sources.save_state();
  file_system.pending_unlinks.visit_unlinks(
      [&](InodeId inode, pid_t thread_id) { saved.pending_unlinks.push_back({thread_id, inode}); });
  file_system.moved_directories.visit_values(
      [&](pid_t thread_id, InodeId directory) { saved.moved_directories.push_back({thread_id, directory}); });
  // A deferred rename then waits under the kernel's locks.
  for (auto* renames : {&file_system.deferred_renames, &file_system.repeated_renames}) {
    renames->visit_values([&](pid_t thread_id, const DeferredRename& /*rename*/) {
      saved.repeating_thread_ids.push_back(thread_id);
    });
  }
}

void restore_thread_states(FileSystem& file_system, const SavedMount& saved) {
  file_system.rename_sources.restore_state(saved.rename_sources);
  for (const auto& [thread_id, inode] : saved.pending_unlinks)
    file_system.pending_unlinks.record_unlink(inode, thread_id, BootClock::now());
  for (const auto& [thread_id, directory] : saved.moved_directories)
    file_system.moved_directories.put_value(thread_id, directory);
  for (const pid_t thread_id : saved.repeating_thread_ids)
    file_system.repeated_renames.put_value(thread_id, {});
}

}  // namespace

std::optional<SavedMount> try_save_mount(FileSystem& file_system) {
  const SessionHandover main_session{file_system.client};
  auto saved_main_session = main_session.try_save_session();
  auto saved_lock_session = SessionHandover{file_system.lock_client}.try_save_session();
  if (!saved_main_session || !saved_lock_session) return std::nullopt;
  SavedMount saved{.main_session = std::move(*saved_main_session),
                   .lock_session = std::move(*saved_lock_session),
                   .signatures = main_session.save_signatures(),
                   .nodes = file_system.nodes.save_state(),
                   .directories = file_system.directories.save_state(),
                   .file_names = file_system.file_names.save_state(),
                   .aliases = file_system.aliases.save_state(),
                   .next_placeholder_index = file_system.placeholders.save_state(),
                   .has_seen_xattrs = file_system.has_seen_xattrs,
                   .lock_owners = file_system.lock_owners.save_state(),
                   .store = file_system.contents->save_state(),
                   .requests = file_system.loop.get_gate().list_held_requests()};
  save_thread_states(file_system, saved);
  file_system.directory_handles.visit_handles([&](std::uint64_t number, const DirectoryStream& stream) {
    saved.directory_handles.push_back({number, stream.save_state()});
  });
  return saved;
}

void restore_tables(FileSystem& file_system, SavedMount& saved) {
  file_system.nodes.restore_state(std::move(saved.nodes));
  file_system.directories.restore_state(saved.directories);
  file_system.file_names.restore_state(saved.file_names);
  file_system.aliases.restore_state(saved.aliases);
  file_system.placeholders.restore_state(saved.next_placeholder_index);
  file_system.has_seen_xattrs = saved.has_seen_xattrs;
  restore_thread_states(file_system, saved);
  for (SavedDirectoryHandle& handle : saved.directory_handles) {
    auto stream =
        std::make_unique<DirectoryStream>(file_system.client, file_system.scans, handle.stream.directory,
                                          CallOptions{handle.stream.credentials, file_system.call_timeout});
    stream->restore_state(std::move(handle.stream));
    file_system.directory_handles.restore_handle(handle.number, std::move(stream));
  }
  file_system.lock_owners.restore_state(saved.lock_owners);
  file_system.contents->restore_state(saved.store);
  SessionHandover{file_system.client}.restore_signatures(saved.signatures);
  for (std::string& request : saved.requests) file_system.loop.get_gate().repeat_request(std::move(request));
  // A process may have its working directory on the mount.
  file_system.dentry_updater.record_chdir();
}

void restore_sessions(FileSystem& file_system, const SavedMount& saved) {
  SessionHandover{file_system.client}.restore_session(saved.main_session);
  SessionHandover{file_system.lock_client}.restore_session(saved.lock_session);
}

}  // namespace fieldlock::mount
