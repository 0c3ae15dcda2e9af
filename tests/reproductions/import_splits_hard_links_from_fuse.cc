// Usage: PROGRAM DIRECTORY MOUNT_POINT. A read-only mirror on the path API of libfuse, like `bindfs -r`.

#define FUSE_USE_VERSION 31
#include <dirent.h>
#include <fcntl.h>
#include <fuse3/fuse.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <string>

namespace {

std::string root_path;

void* initialize(fuse_conn_info* /*connection*/, fuse_config* config) {
  config->use_ino = 1;
  return nullptr;
}

int get_attributes(const char* path, struct stat* status, fuse_file_info* /*file*/) {
  return ::lstat((root_path + path).c_str(), status) == 0 ? 0 : -errno;
}

int read_file(const char* path, char* buffer, std::size_t byte_count, off_t offset,
              fuse_file_info* /*file*/) {
  const int descriptor = ::open((root_path + path).c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return -errno;
  const ssize_t read_count = ::pread(descriptor, buffer, byte_count, offset);
  const int result = read_count < 0 ? -errno : static_cast<int>(read_count);
  ::close(descriptor);
  return result;
}

int read_directory(const char* path, void* buffer, fuse_fill_dir_t add_entry, off_t /*offset*/,
                   fuse_file_info* /*file*/, fuse_readdir_flags /*flags*/) {
  DIR* stream = ::opendir((root_path + path).c_str());
  if (stream == nullptr) return -errno;
  while (const dirent* entry = ::readdir(stream)) add_entry(buffer, entry->d_name, nullptr, 0, {});
  return ::closedir(stream);
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  root_path = arguments[1];
  const fuse_operations operations{
      .getattr = get_attributes, .read = read_file, .readdir = read_directory, .init = initialize};
  std::string foreground_option = "-f";
  std::array fuse_arguments{arguments[0], foreground_option.data(), arguments[2]};
  return fuse_main(fuse_arguments.size(), fuse_arguments.data(), &operations, nullptr);
}
