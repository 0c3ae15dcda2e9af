// Compares the permission checks that only the kernel can make with those of a local directory.

#include <fcntl.h>
#include <sched.h>
#include <sys/inotify.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/xattr.h>

#include <array>
#include <functional>
#include <map>

#include "cluster/mount/mount_fixture.h"
#include "cluster/mount/run_as_user.h"

namespace fieldlock {
namespace {

constexpr uid_t owner_id = 1000;
constexpr uid_t other_id = 1001;
constexpr gid_t group_id = 7;

/// A system call on a path. It returns a negative value and sets errno on a failure.
using Probe = std::function<long(const std::string&)>;

Probe make_descriptor_probe(int flags, std::function<long(int)> call = [](int) { return 0; }) {
  return [flags, call = std::move(call)](const std::string& path) {
    const Descriptor file{::open(path.c_str(), flags | O_NONBLOCK | O_CLOEXEC, 0600)};
    return file.is_open() ? call(file.get()) : -1;
  };
}

long connect_socket(const std::string& path) {
  const Descriptor client{::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  return ::connect(client.get(), reinterpret_cast<sockaddr*>(&address), sizeof address);
}

std::map<std::string, Probe> make_permission_probes() {
  using Path = const std::string&;
  return {
      {"access read", [](Path path) { return ::faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS); }},
      {"access execute", [](Path path) { return ::faccessat(AT_FDCWD, path.c_str(), X_OK, AT_EACCESS); }},
      {"dot dot", [](Path path) { return ::faccessat(AT_FDCWD, (path + "/..").c_str(), F_OK, AT_EACCESS); }},
      {"chdir", [](Path path) { return ::chdir(path.c_str()); }},
      {"connect", connect_socket},
      // The files are empty, so a permitted execve fails with ENOEXEC.
      {"execve", [](Path path) { return ::execl(path.c_str(), "probe", nullptr); }},
      {"inotify",
       [](Path path) {
         return ::inotify_add_watch(Descriptor{::inotify_init1(IN_CLOEXEC)}.get(), path.c_str(), IN_OPEN);
       }},
      {"link",
       [](Path path) { return ::link(path.c_str(), fmt::format("{}-{}", path, ::gettid()).c_str()); }},
      {"open read", make_descriptor_probe(O_RDONLY)},
      {"open create", make_descriptor_probe(O_RDWR | O_CREAT)},
      {"utimes", [](Path path) { return ::utimensat(AT_FDCWD, path.c_str(), nullptr, 0); }},
      {"user xattr", [](Path path) { return ::removexattr(path.c_str(), "user.a"); }},
      {"trusted xattr", [](Path path) { return ::setxattr(path.c_str(), "trusted.a", "", 0, 0); }},
  };
}

/// Returns the errno of each probe on each kind of inode in the sticky directory `root`.
std::map<std::string, int> run_permission_probes(const std::filesystem::path& root) {
  EXPECT_EQ(::chmod(root.c_str(), 01777), 0);
  std::vector<std::string> names{"symlink"};
  std::filesystem::create_symlink("100666", root / "symlink");
  EXPECT_EQ(::lchown((root / "symlink").c_str(), owner_id, group_id), 0);
  for (const mode_t mode :
       {S_IFREG | 0600, S_IFREG | 0666, S_IFREG | 0744, S_IFREG | 04777, S_IFDIR | 0700, S_IFDIR | 0711,
        S_IFDIR | 0744, S_IFIFO | 0600, S_IFIFO | 0666, S_IFSOCK | 0644}) {
    const std::string path = root / names.emplace_back(fmt::format("{:o}", mode));
    EXPECT_EQ(S_ISDIR(mode) ? ::mkdir(path.c_str(), 0) : ::mknod(path.c_str(), mode, 0), 0);
    EXPECT_EQ(::chown(path.c_str(), owner_id, group_id), 0);
    EXPECT_EQ(::chmod(path.c_str(), mode), 0);
  }
  std::map<std::string, int> results;
  for (const uid_t uid : {other_id, owner_id}) {
    run_as_user(uid, [&] {
      ASSERT_EQ(::unshare(CLONE_FS), 0);
      for (const auto& [probe_name, probe] : make_permission_probes()) {
        for (const std::string& name : names) {
          ASSERT_EQ(::chdir(root.c_str()), 0);
          results[fmt::format("{} of {} by {}", probe_name, name, uid)] = get_error_number(probe(name));
        }
      }
    });
  }
  return results;
}

/// Returns the mode, as `observed_root` reports it, after each change of a setuid or setgid file.
std::map<std::string, int> run_privilege_probes(const std::filesystem::path& root,
                                                const std::filesystem::path& observed_root) {
  const std::map<std::string, Probe> probes{
      {"write", make_descriptor_probe(O_WRONLY, [](int file) { return ::write(file, "x", 1); })},
      {"append", make_descriptor_probe(O_WRONLY | O_APPEND, [](int file) { return ::write(file, "x", 1); })},
      {"ftruncate", make_descriptor_probe(O_WRONLY, [](int file) { return ::ftruncate(file, 1); })},
      {"open", make_descriptor_probe(O_RDWR)},
      {"open truncate", make_descriptor_probe(O_WRONLY | O_TRUNC)},
      {"truncate", [](const std::string& path) { return ::truncate(path.c_str(), 1); }},
      {"chgrp", [](const std::string& path) { return ::chown(path.c_str(), -1, owner_id); }},
  };
  std::map<std::string, int> results;
  for (const auto& [probe_name, probe] : probes) {
    const std::string path = root / probe_name;
    write_path(path, "text");
    for (const uid_t uid : {0U, owner_id, other_id}) {
      for (const mode_t mode : {06777, 02666}) {
        EXPECT_EQ(::chown(path.c_str(), owner_id, group_id), 0);
        EXPECT_EQ(::chmod(path.c_str(), mode), 0);
        const std::string key = fmt::format("{} of {:o} by {}", probe_name, mode, uid);
        run_as_user(uid, [&] { results["errno of " + key] = get_error_number(probe(path)); });
        results["mode after " + key] = static_cast<int>(stat_path(observed_root / probe_name).st_mode);
      }
    }
  }
  return results;
}

void expect_equal_results(const std::map<std::string, int>& actual,
                          const std::map<std::string, int>& expected) {
  ASSERT_EQ(actual.size(), expected.size());
  for (const auto& [key, value] : expected) EXPECT_EQ(actual.at(key), value) << key;
}

std::filesystem::path create_local_root(const TestCluster& cluster) {
  std::filesystem::permissions(cluster.get_temporary_directory(), std::filesystem::perms{0755});
  std::filesystem::create_directory(cluster.get_temporary_directory() / "local");
  return cluster.get_temporary_directory() / "local";
}

TEST_F(Mount, ChecksPermissionsAsALocalFileSystem) {
  const auto expected = run_permission_probes(create_local_root(*cluster_));
  ASSERT_EQ(expected.at("inotify of 40700 by 1001"), EACCES);
  ASSERT_EQ(expected.at("inotify of 40700 by 1000"), 0);
  expect_equal_results(run_permission_probes(first_->get_root()), expected);
}

TEST_F(Mount, ClearsSetuidAndSetgidAsALocalFileSystem) {
  const std::filesystem::path local_root = create_local_root(*cluster_);
  expect_equal_results(run_privilege_probes(first_->get_root(), second_->get_root()),
                       run_privilege_probes(local_root, local_root));
}

TEST_F(Mount, AFifoCarriesBytes) {
  ASSERT_EQ(::mkfifo(first_->get_path("fifo").c_str(), 0600), 0);
  const Descriptor reader = open_path(second_->get_path("fifo"), O_RDONLY | O_NONBLOCK);
  write_path(second_->get_path("fifo"), "x");
  char byte = 0;
  EXPECT_EQ(::read(reader.get(), &byte, 1), 1);
  EXPECT_EQ(byte, 'x');
  EXPECT_EQ(stat_path(first_->get_path("fifo")).st_size, 0);
}

}  // namespace
}  // namespace fieldlock
