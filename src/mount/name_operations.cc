// The requests that read or change directories.

#include <cstdio>
#include <cstring>
#include <vector>

#include "common/protocol/permissions.h"
#include "common/protocol/type_bits.h"
#include "mount/file_system.h"

namespace fieldlock::mount {
namespace {

Location make_location(fuse_ino_t directory, const char* name) { return {InodeId{directory}, name}; }

/// The kernel takes a file's size from its entry, so that must include this mount's unpublished writes.
Attributes include_open_file(const Request& request, const Attributes& attributes) {
  const auto file = request.file_system.open_files.find_file(attributes.inode);
  return file ? file->read_attributes(request.get_unchecked_options()) : attributes;
}

void reply_to_lookup(const Request& request, Result<StatReply> reply) {
  // An absent name precedes every create, which is too frequent for an exception.
  if (has_status(reply, Status::not_found) || has_status(reply, Status::stale)) {
    fuse_reply_err(request.handle, ENOENT);
    return;
  }
  request.reply_entry(include_open_file(request, check_result(std::move(reply)).attributes));
}

bool is_searchable_with_any_gids(Credentials credentials, const Attributes& directory) {
  const auto is_searchable = [&] {
    return has_access(credentials, directory.type, *directory.ownership, execute_access);
  };
  if (!is_searchable()) return false;
  credentials.supplementary_gids = {directory.ownership->gid};
  return is_searchable();
}

void look_up_with_gids(const Request& request, Stat call) {
  request.call_cluster_async(std::move(call), request.get_caller_options(), reply_to_lookup);
}

/// The answer counts only if the directory still has `ownership`, for which the gids did not matter.
void look_up_without_gids(const Request& request, const Stat& call, InodeId directory,
                          const OwnershipGroup& ownership) {
  const CallOptions options = request.get_unchecked_options();
  request.call_cluster_async(call, options, [=](const Request& answered, Result<StatReply> reply) {
    answered.call_cluster_async(Stat{directory, Groups::ownership}, options,
                                [call, ownership, reply = std::move(reply)](const Request& completed,
                                                                            const Result<StatReply>& check) {
                                  if (check && check->attributes.ownership == ownership)
                                    return reply_to_lookup(completed, reply);
                                  look_up_with_gids(completed, call);
                                });
  });
}

// Reading the supplementary gids costs more than the rest of a cached lookup, and they rarely decide it.
void handle_lookup(const Request& request, fuse_ino_t directory, const char* name) {
  // It omits a directory's statistics, which need a gather: the kernel asks again before it reports them.
  const Stat call{make_location(directory, name), Groups::simple, /*follow=*/false};
  const CallOptions options = request.get_unchecked_options();
  if (is_root(options.credentials)) return request.call_cluster_async(call, options, reply_to_lookup);
  request.call_cluster_async(Stat{InodeId{directory}, Groups::ownership}, options,
                             [call, options, directory](const Request& completed, Result<StatReply> reply) {
                               if (!reply) return reply_to_lookup(completed, std::move(reply));
                               if (is_searchable_with_any_gids(options.credentials, reply->attributes))
                                 return look_up_without_gids(completed, call, InodeId{directory},
                                                             *reply->attributes.ownership);
                               look_up_with_gids(completed, call);
                             });
}

void handle_mknod(const Request& request, fuse_ino_t directory, const char* name, mode_t mode,
                  dev_t /*device*/) {
  if (!S_ISREG(mode)) throw_errno(EPERM);
  const InodeId inode = request.call_cluster(Create{make_location(directory, name), mode}).inode;
  request.reply_entry(request.make_new_attributes(inode, FileType::file, mode));
}

void handle_mkdir(const Request& request, fuse_ino_t directory, const char* name, mode_t mode) {
  const InodeId inode = request.call_cluster(Mkdir{make_location(directory, name), mode}).inode;
  request.reply_entry(request.make_new_attributes(inode, FileType::directory, mode));
}

void handle_symlink(const Request& request, const char* target, fuse_ino_t directory, const char* name) {
  const InodeId inode = request.call_cluster(Symlink{make_location(directory, name), target}).inode;
  Attributes attributes = request.make_new_attributes(inode, FileType::symlink, ACCESSPERMS);
  attributes.size->size = std::strlen(target);
  request.reply_entry(attributes);
}

void handle_readlink(const Request& request, fuse_ino_t inode) {
  const ReadlinkReply reply =
      check_result(request.try_call_cluster(Readlink{InodeId{inode}}, request.get_unchecked_options()));
  fuse_reply_readlink(request.handle, reply.target.c_str());
}

void handle_link(const Request& request, fuse_ino_t inode, fuse_ino_t directory, const char* name) {
  // Reading first keeps a failed read from reporting an applied link as failed.
  const Result<StatReply> reply =
      request.try_call_cluster(Stat{InodeId{inode}, Groups::simple}, request.get_unchecked_options());
  Attributes attributes = include_open_file(request, check_result(reply).attributes);
  request.call_cluster(Link{InodeId{inode}, make_location(directory, name)});
  ++attributes.link->link_count;
  request.reply_entry(attributes);
}

void handle_unlink(const Request& request, fuse_ino_t directory, const char* name) {
  request.call_cluster(Unlink{make_location(directory, name)});
  request.reply_ok();
}

void handle_rmdir(const Request& request, fuse_ino_t directory, const char* name) {
  request.call_cluster(Rmdir{make_location(directory, name)});
  request.reply_ok();
}

void handle_rename(const Request& request, fuse_ino_t directory, const char* name, fuse_ino_t new_directory,
                   const char* new_name, unsigned flags) {
  if (flags != 0 && flags != RENAME_NOREPLACE) throw_errno(EINVAL);
  const Location new_location = make_location(new_directory, new_name);
  request.call_cluster(Rename{make_location(directory, name), new_location, flags == RENAME_NOREPLACE});
  request.reply_ok();
}

void handle_opendir(const Request& request, fuse_ino_t directory, fuse_file_info* info) {
  FileSystem& file_system = request.file_system;
  const CallOptions options = request.get_caller_options();
  check_result(request.try_call_cluster(Access{InodeId{directory}, read_access}, options));
  info->fh = file_system.directory_handles.add_handle(
      std::make_unique<DirectoryStream>(file_system.client, InodeId{directory}, options));
  if (fuse_reply_open(request.handle, info) != 0) file_system.directory_handles.take_handle(info->fh);
}

void handle_readdir(const Request& request, fuse_ino_t /*directory*/, std::size_t max_bytes, off_t offset,
                    fuse_file_info* info) {
  DirectoryStream& stream = request.file_system.directory_handles.get_handle(info->fh);
  if (offset == 0) stream.rewind_stream();
  std::vector<char> buffer(max_bytes);
  std::size_t byte_count = 0;
  while (const DirectoryStream::Entry* entry = stream.find_entry(offset)) {
    struct stat status{};
    status.st_ino = std::to_underlying(entry->inode);
    status.st_mode = get_type_bits(entry->type);
    const std::size_t free_bytes = max_bytes - byte_count;
    const std::size_t entry_bytes = fuse_add_direntry(request.handle, buffer.data() + byte_count, free_bytes,
                                                      entry->name.c_str(), &status, ++offset);
    if (entry_bytes > free_bytes) break;
    byte_count += entry_bytes;
  }
  fuse_reply_buf(request.handle, buffer.data(), byte_count);
}

void handle_releasedir(const Request& request, fuse_ino_t /*directory*/, fuse_file_info* info) {
  request.file_system.directory_handles.take_handle(info->fh);
  request.reply_ok();
}

}  // namespace

// There is no fsyncdir, which the kernel treats as success: every acknowledged change is durable.
void add_name_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = dispatch_nonblocking<handle_lookup>;
  operations.mknod = dispatch_blocking<handle_mknod>;
  operations.mkdir = dispatch_blocking<handle_mkdir>;
  operations.symlink = dispatch_blocking<handle_symlink>;
  operations.readlink = dispatch_blocking<handle_readlink>;
  operations.link = dispatch_blocking<handle_link>;
  operations.unlink = dispatch_blocking<handle_unlink>;
  operations.rmdir = dispatch_blocking<handle_rmdir>;
  operations.rename = dispatch_blocking<handle_rename>;
  operations.opendir = dispatch_blocking<handle_opendir>;
  operations.readdir = dispatch_blocking<handle_readdir>;
  operations.releasedir = dispatch_blocking<handle_releasedir>;
}

}  // namespace fieldlock::mount
