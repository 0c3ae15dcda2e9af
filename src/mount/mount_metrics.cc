#include "mount/mount_metrics.h"

#include <cstring>
#include <map>
#include <string_view>

#include "common/metrics/process_exposition.h"
#include "mount/store_path/store_path.h"

namespace fieldlock::mount {
namespace {

std::string_view get_operation_name(std::size_t opcode) {
  static const std::map<std::size_t, std::string_view> names{{FUSE_ACCESS, "access"},
                                                             {FUSE_BATCH_FORGET, "forget"},
                                                             {FUSE_CREATE, "create"},
                                                             {FUSE_FALLOCATE, "fallocate"},
                                                             {FUSE_FLUSH, "flush"},
                                                             {FUSE_FORGET, "forget"},
                                                             {FUSE_FSYNC, "fsync"},
                                                             {FUSE_GETATTR, "getattr"},
                                                             {FUSE_GETLK, "getlk"},
                                                             {FUSE_GETXATTR, "getxattr"},
                                                             {FUSE_LINK, "link"},
                                                             {FUSE_LISTXATTR, "listxattr"},
                                                             {FUSE_LOOKUP, "lookup"},
                                                             {FUSE_LSEEK, "lseek"},
                                                             {FUSE_MKDIR, "mkdir"},
                                                             {FUSE_MKNOD, "mknod"},
                                                             {FUSE_OPEN, "open"},
                                                             {FUSE_OPENDIR, "opendir"},
                                                             {FUSE_READ, "read"},
                                                             {FUSE_READDIR, "readdir"},
                                                             {FUSE_READDIRPLUS, "readdir"},
                                                             {FUSE_READLINK, "readlink"},
                                                             {FUSE_RELEASE, "release"},
                                                             {FUSE_RELEASEDIR, "releasedir"},
                                                             {FUSE_REMOVEXATTR, "removexattr"},
                                                             {FUSE_RENAME, "rename"},
                                                             {FUSE_RENAME2, "rename"},
                                                             {FUSE_RMDIR, "rmdir"},
                                                             {FUSE_SETATTR, "setattr"},
                                                             {FUSE_SETLK, "setlk"},
                                                             {FUSE_SETLKW, "setlk"},
                                                             {FUSE_SETXATTR, "setxattr"},
                                                             {FUSE_STATFS, "statfs"},
                                                             {FUSE_SYMLINK, "symlink"},
                                                             {FUSE_UNLINK, "unlink"},
                                                             {FUSE_WRITE, "write"}};
  const auto name = names.find(opcode);
  return name != names.end() ? name->second : "other";
}

template <class Arguments>
std::uint32_t get_byte_count(std::span<const char> bytes) {
  Arguments arguments{};
  std::memcpy(&arguments, bytes.data(), sizeof arguments);
  return arguments.size;
}

}  // namespace

void MountMetrics::start_server(Descriptor listening_socket) {
  server_.emplace(std::move(listening_socket), [this](std::string_view path) {
    return path == "/metrics" ? HttpResponse{200, format_metrics()}
                              : HttpResponse{404, "the path is /metrics\n"};
  });
}

void MountMetrics::record_request(const fuse_in_header& header, std::span<const char> arguments) {
  ++request_counts_.at(header.opcode < request_counts_.size() ? header.opcode : 0);
  if (header.opcode == FUSE_READ) read_bytes_ += get_byte_count<fuse_read_in>(arguments);
  if (header.opcode == FUSE_WRITE) written_bytes_ += get_byte_count<fuse_write_in>(arguments);
}

std::string MountMetrics::format_metrics() {
  ExpositionWriter writer;
  write_process_metrics(writer, start_time_ns_);
  std::map<std::string_view, std::uint64_t> counts;
  for (std::size_t opcode = 0; opcode < request_counts_.size(); ++opcode)
    counts[get_operation_name(opcode)] += request_counts_.at(opcode);
  writer.begin_family("fieldlock_mount_requests_total", "counter", "Requests of the kernel.");
  for (const auto& [name, count] : counts) writer.write_sample(fmt::format(R"(operation="{}")", name), count);
  writer.begin_family("fieldlock_mount_errors_total", "counter", "Requests that have failed.");
  for (int error_number = 1; std::cmp_less(error_number, file_system_.error_counts.size()); ++error_number) {
    // An alert on an increase needs the zero.
    const std::uint64_t count = file_system_.error_counts.at(error_number);
    if (count != 0 || error_number == EIO || error_number == ETIMEDOUT)
      writer.write_sample(fmt::format(R"(error="{}")", ::strerrorname_np(error_number)), count);
  }
  writer.write_gauge("fieldlock_mount_requests_in_progress",
                     "Requests without a reply, with the waits for file locks.",
                     file_system_.loop.get_request_count());
  writer.write_counter("fieldlock_mount_read_bytes_total", "Bytes that the kernel has requested.",
                       read_bytes_.load());
  writer.write_counter("fieldlock_mount_written_bytes_total", "Bytes of writes and writebacks.",
                       written_bytes_.load());
  const auto memory = file_system_.contents->get_service().get_memory_usage();
  writer.write_gauge("fieldlock_mount_unpublished_bytes", "Memory of buffered writes.",
                     memory.buffered_bytes);
  writer.write_gauge("fieldlock_mount_cached_bytes", "Memory of fetched contents.", memory.cached_bytes);
  writer.write_gauge("fieldlock_mount_inodes", "Inodes that the kernel refers to.",
                     file_system_.nodes.get_node_count());
  writer.write_gauge("fieldlock_mount_open_files", "Open regular files.",
                     file_system_.contents->get_handle_count());
  writer.write_gauge("fieldlock_mount_lock_owners",
                     "Owners that may hold or await locks, once for each file.",
                     file_system_.lock_owners.get_owner_count());
  return writer.take_text();
}

}  // namespace fieldlock::mount
