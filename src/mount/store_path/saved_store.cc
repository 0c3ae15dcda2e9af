#include "mount/store_path/saved_store.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

#include "mount/store_path/store_path.h"

namespace fieldlock::mount {

SavedStoreFile StoreFile::save_state() {
  SavedStoreFile saved{.pages = pages_->save_state()};
  const std::scoped_lock lock{mutex_};
  for (const Handle& handle : handles_)
    saved.handles.push_back({0, handle.id, handle.is_writable, handle.thread_id});
  saved.closed_error_count = closed_error_count_;
  return saved;
}

void StoreFile::restore_state(const SavedStoreFile& saved) {
  pages_->restore_state(saved.pages);
  const std::scoped_lock lock{mutex_};
  closed_error_count_ = saved.closed_error_count;
}

SavedStore StorePath::save_state() {
  std::vector<std::pair<InodeId, std::shared_ptr<StoreFile>>> files;
  absl::flat_hash_map<std::pair<const StoreFile*, contents::HandleId>, std::uint64_t> handle_numbers;
  handles_.visit_handles([&](std::uint64_t number, const StoreHandle& handle) {
    handle_numbers[{handle.file.get(), handle.id}] = number;
    std::pair file{handle.inode, handle.file};
    if (find_file(handle.inode) != handle.file && std::ranges::count(files, file) == 0)
      files.push_back(std::move(file));
  });
  // The forgotten files are first, because the last one of an inode becomes the cache of its contents.
  const std::size_t forgotten_count = files.size();
  file_system_.nodes.visit_nodes([&](const Node& node) {
    if (node.content_state)
      files.emplace_back(node.attributes.inode, std::static_pointer_cast<StoreFile>(node.content_state));
  });
  SavedStore saved{.contents = service_->save_files()};
  saved.files.reserve(files.size());
  for (const auto& [inode, file] : files) {
    SavedStoreFile& saved_file = saved.files.emplace_back(file->save_state());
    saved_file.inode = inode;
    saved_file.is_forgotten = saved.files.size() <= forgotten_count;
    for (SavedStoreHandle& handle : saved_file.handles)
      handle.number = handle_numbers.at({file.get(), handle.id});
  }
  return saved;
}

void StorePath::restore_state(const SavedStore& saved) {
  const auto contents = service_->restore_files(saved.contents);
  for (const SavedStoreFile& saved_file : saved.files) {
    const InodeId inode = saved_file.inode;
    const auto file =
        std::make_shared<StoreFile>(page_cache::CachedFile::create(context_, inode, /*size=*/0));
    file->restore_state(saved_file);
    if (!saved_file.is_forgotten)
      file_system_.nodes.visit_node(inode, [&](Node& node) { node.content_state = file; });
    for (const SavedStoreHandle& handle : saved_file.handles) {
      file->add_handle(service_->get_file(inode), handle.id, handle.is_writable, handle.thread_id);
      handles_.restore_handle(handle.number,
                              std::make_unique<StoreHandle>(file, handle.id, handle.is_writable, inode,
                                                            file_system_.client.retain_handle(inode)));
    }
  }
}

}  // namespace fieldlock::mount
