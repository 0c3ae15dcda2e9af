// The options of a mount, its helper for mount(8), and its service manager.

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "cluster/service/service_fixture.h"
#include "mount/caller/caller_jobs.h"

namespace fieldlock {
namespace {

using testing::HasSubstr;
using MountService = ServiceTest;

TEST_F(MountService, ReadOnlyMountRefusesChangesAndSeesThoseOfOthers) {
  const TestMount writer = start_mount("writer");
  TestMount mount = start_mount("reader", {"--read-only"});
  for (const std::string text : {"before the replacement", "after it"}) {
    write_path(writer.get_path("file"), text);
    EXPECT_EQ(read_path(mount.get_path("file")), text);
    EXPECT_EQ(get_error_number(::open(mount.get_path("file").c_str(), O_WRONLY)), EROFS);
    EXPECT_EQ(get_error_number(::mkdir(mount.get_path("directory").c_str(), 0755)), EROFS);
    mount.replace_process();
  }
}

TEST_F(MountService, SubdirectoryIsTheRootAlsoAfterItsRename) {
  const TestMount whole = start_mount("whole");
  std::filesystem::create_directories(whole.get_path("labs/a/inner"));
  TestMount mount = start_mount("part", {"--subdirectory", "/labs/a"});
  EXPECT_EQ(stat_path(mount.get_root()).st_ino, stat_path(whole.get_path("labs/a")).st_ino);
  const Descriptor log = open_path(mount.get_path("log"), O_WRONLY | O_CREAT | O_APPEND);
  write_text(open_path(whole.get_path("labs/a/log"), O_WRONLY | O_APPEND), "recalled ");
  write_path(mount.get_path("inner/file"), "moved");
  std::filesystem::rename(mount.get_path("inner/file"), mount.get_path("file"));
  EXPECT_EQ(read_path(whole.get_path("labs/a/file")), "moved");

  std::filesystem::rename(whole.get_path("labs/a"), whole.get_path("b"));
  mount.replace_process();
  write_text(log, "appended");
  EXPECT_EQ(read_path(whole.get_path("b/log")), "recalled appended");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator{mount.get_root()}, {}), 3);
  ASSERT_EQ(::chmod(whole.get_path("b").c_str(), 0711), 0);
  EXPECT_EQ(stat_path(mount.get_root()).st_mode, S_IFDIR | 0711);
}

TEST_F(MountService, DirectoryThatLeavesTheSubdirectoryLeadsToNothingOutside) {
  const TestMount whole = start_mount("whole");
  for (const char* path : {"a/first", "a/second", "outside"})
    std::filesystem::create_directories(whole.get_path(path));
  const TestMount mount = start_mount("part", {"--subdirectory", "/a"});
  const Descriptor directory = open_path(mount.get_path("first"), O_RDONLY);
  const auto find_parent = [&] {
    struct stat status{};
    EXPECT_EQ(get_error_number(::fstatat(directory.get(), "..", &status, 0)), 0);
    return status.st_ino;
  };
  std::filesystem::rename(whole.get_path("a/first"), whole.get_path("a/second/first"));
  const ino_t inner_parent = stat_path(whole.get_path("a/second")).st_ino;
  EXPECT_EQ(find_parent(), inner_parent);
  std::filesystem::rename(whole.get_path("a/second/first"), whole.get_path("outside/first"));
  EXPECT_EQ(find_parent(), inner_parent);
  EXPECT_FALSE(std::filesystem::exists(mount.get_path("second/first")));
}

TEST_F(MountService, RefusesBadOptions) {
  take_value(cluster_->open_session().call(Create{"/file"}));
  const std::string root = cluster_->get_temporary_directory();
  EXPECT_THAT(get_refusal({root, "--subdirectory", "/absent"}),
              HasSubstr("--subdirectory /absent: No such file"));
  EXPECT_THAT(get_refusal({root, "--subdirectory", "/file"}),
              HasSubstr("--subdirectory /file: Not a directory"));
  EXPECT_THAT(get_refusal({root, "--subdirectory", "relative"}), HasSubstr("must start with /"));
  EXPECT_THAT(get_refusal({root, "--metrics-address", "9100"}), HasSubstr("--metrics-address"));
  EXPECT_THAT(get_refusal({root, "--max-pause-ms", "500"}), HasSubstr("requires --replace"));
}

TEST_F(MountService, ExportsMetricsOnOnePortAcrossAReplacement) {
  const std::string address = fmt::format("127.0.0.1:{}", cluster_->get_store_port());
  TestMount mount = start_mount("first", {"--metrics-address", address});
  const auto fetch_metrics = [&] {
    return ChildProcess{
        {"/usr/bin/env", "curl", "--silent", "--noproxy", "*", "http://" + address + "/metrics"}}
        .wait_for_exit()
        .standard_output;
  };
  const Descriptor file = open_path(mount.get_path("file"), O_WRONLY | O_CREAT);
  write_text(file, "12345");
  const std::string text = fetch_metrics();
  EXPECT_THAT(text, HasSubstr("\nfieldlock_mount_requests_total{operation=\"create\"} 1\n"));
  EXPECT_THAT(text, HasSubstr("\nfieldlock_mount_errors_total{error=\"ENOENT\"} 1\n"));
  EXPECT_THAT(text, HasSubstr("\nfieldlock_mount_written_bytes_total 5\n"));
  mount.replace_process();
  const std::string later_text = fetch_metrics();
  EXPECT_THAT(later_text, HasSubstr("\nfieldlock_mount_open_files 1\n"));
  EXPECT_THAT(later_text, HasSubstr("\nfieldlock_mount_written_bytes_total 0\n"));
}

TEST_F(MountService, TopNamesTheCgroupOfACaller) {
  const std::string cgroups = (std::stringstream{} << std::ifstream{"/proc/self/cgroup"}.rdbuf()).str();
  const std::string_view job = mount::parse_job_name(cgroups);
  if (job.empty()) GTEST_SKIP() << "this process is in the root cgroup";
  const TestMount mount = start_mount("first");
  const std::jthread load{[&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) EXPECT_EQ(::chmod(mount.get_root().c_str(), 0755), 0);
  }};
  EXPECT_TRUE(wait_until([&] {
    return cluster_->run_cli({"top", "--by", "job", "--interval-ms", "200"})
        .standard_output.contains(job.substr(job.rfind('/')));
  }));
}

TEST(JobName, IsTheDeepestCgroupWithoutItsSlurmStep) {
  EXPECT_EQ(mount::parse_job_name("0::/system.slice/slurmstepd.scope/job_12/step_0/user/task_3\n"),
            "/system.slice/slurmstepd.scope/job_12");
  EXPECT_EQ(
      mount::parse_job_name(
          "3:freezer:/slurm/uid_7/job_12/step_batch\n2:name=systemd:/system.slice/slurmd.service\n0::/\n"),
      "/slurm/uid_7/job_12");
  EXPECT_EQ(mount::parse_job_name("0::/\n"), "");
  EXPECT_EQ(mount::parse_job_name(""), "");
}

TEST_F(MountService, TellsItsServiceManagerOfItsReadinessAndOfEachSuccessor) {
  const std::string path = cluster_->get_temporary_directory() / "notify";
  const Descriptor socket{::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(&address.sun_path[0], sizeof address.sun_path - 1);
  ASSERT_EQ(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  const auto receive_state = [&] {
    std::array<char, 256> bytes{};
    EXPECT_TRUE(
        wait_until([&] { return ::recv(socket.get(), bytes.data(), bytes.size() - 1, MSG_DONTWAIT) > 0; }));
    return std::string{bytes.data()};
  };
  TestMount mount = start_mount("first", {}, {"NOTIFY_SOCKET=" + path});
  EXPECT_EQ(receive_state(), "READY=1");
  for (int round = 0; round < 2; ++round) {
    mount.replace_process();
    EXPECT_EQ(receive_state(), fmt::format("MAINPID={}", mount.get_process_id()));
  }
}

// mount(8) looks for its helpers only in /sbin, which the script replaces in a mount namespace of its own.
TEST_F(MountService, MountsFromFstabAndReportsErrors) {
  take_value(cluster_->open_session().call(Mkdir{"/lab"}));
  take_value(cluster_->open_session().call(Create{"/lab/file"}));
  const char* script = R"script(
    set -eu; cd "$0"; config=$PWD/cluster/client.toml
    mkdir bin sbin 'mount point' writable; ln -s "$1" bin/; cp "$2" sbin/
    mount -t tmpfs tmpfs /sbin; ln -s "$PWD/sbin/mount.fieldlock" /sbin/
    trap 'umount --lazy "mount point" writable 2>/dev/null || true' EXIT
    printf '%s\n' "$config $PWD/mount\\040point fieldlock ro,noexec,subdirectory=/lab,_netdev,nofail,noatime,x-systemd.automount 0 0" >fstab
    mount --all --fstab fstab; ls 'mount point'
    mount --all --fstab fstab; findmnt --noheadings --output VFS-OPTIONS 'mount point'
    mount -t fieldlock "$config" writable; exec 3>writable/open
    (cd writable; mount -t fieldlock -o remount,max-pause-ms=25000 "$config" "$PWD")
    echo remounted >&3; exec 3>&-; cat writable/open
    until umount writable 2>/dev/null; do sleep 0.1; done
    umount 'mount point'
    mount -t fieldlock -o subdirectory=/absent "$config" 'mount point' 2>&1 || echo "exit code $?"
    mount -t fieldlock -o sync "$config" 'mount point' 2>&1 || echo "exit code $?"
  )script";
  const CommandResult result = ChildProcess{
      {"/usr/bin/env", "unshare", "--mount", "sh", "-c", script, cluster_->get_temporary_directory(),
       get_executable_path("fieldlock"),
       MOUNT_HELPER_PATH}}.wait_for_exit();
  EXPECT_EQ(result.standard_error, "");
  EXPECT_EQ(result.standard_output,
            "file\nro,nosuid,nodev,noexec,noatime\nremounted\n"
            "fieldlock: cannot use --subdirectory /absent: No such file or directory\nexit code 32\n"
            "mount.fieldlock: unsupported option: sync\nexit code 1\n");
}

}  // namespace
}  // namespace fieldlock
