// The writers of hot-directory on CephFS, in a closed loop. scripts/compare-cephfs builds and runs it.

#include <cephfs/libcephfs.h>
#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cstring>
#include <memory>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "bench/name_template.h"
#include "bench/statistics.h"

namespace fieldlock::bench {
namespace {

struct Arguments {
  std::string config_path;
  std::string directory_path;
  std::uint64_t preload_count = 0;
  std::size_t mount_count = 16;
  std::size_t writer_count = 1024;
  std::uint32_t warmup_seconds = 3;
  std::uint32_t duration_seconds = 10;
};

[[noreturn]] void exit_with_error(std::string_view message) {
  fmt::print(stderr, "cephfs-publish: {}\n", message);
  std::_Exit(1);  // Other threads are still in libcephfs.
}

int check_result(int result, std::string_view function_name) {
  if (result < 0) exit_with_error(fmt::format("{} failed: {}", function_name, std::strerror(-result)));
  return result;
}

/// One CephFS client. Calls go by the directory's handle, which spares CephFS the path resolution.
class Mount {
 public:
  explicit Mount(const Arguments& arguments) : directory_path_(arguments.directory_path) {
    check_result(ceph_create(&client_, nullptr), "ceph_create");
    check_result(ceph_conf_read_file(client_, arguments.config_path.c_str()), "ceph_conf_read_file");
    check_result(ceph_mount(client_, "/"), "ceph_mount");
    user_ = ceph_mount_perms(client_);
    if (const int result = ceph_mkdirs(client_, directory_path_.c_str(), 0777); result != -EEXIST)
      check_result(result, "ceph_mkdirs");
    struct ceph_statx attributes{};
    check_result(ceph_ll_walk(client_, directory_path_.c_str(), &directory_, &attributes, 0, 0, user_),
                 "ceph_ll_walk");
  }
  Mount(const Mount&) = delete;
  Mount& operator=(const Mount&) = delete;
  ~Mount() {
    ceph_ll_put(client_, directory_);
    ceph_shutdown(client_);
  }

  /// Creates `name`. With a `size` above 0, also sets it and waits until the metadata server has it.
  void create_file(const std::string& name, std::uint64_t size) {
    Inode* inode = nullptr;
    Fh* handle = nullptr;
    struct ceph_statx attributes{};
    check_result(ceph_ll_create(client_, directory_, name.c_str(), 0644, O_WRONLY | O_CREAT | O_EXCL, &inode,
                                &handle, &attributes, 0, 0, user_),
                 "ceph_ll_create");
    if (size > 0) {
      attributes.stx_size = size;
      check_result(ceph_ll_setattr(client_, inode, &attributes, CEPH_SETATTR_SIZE, user_), "ceph_ll_setattr");
      check_result(ceph_ll_sync_inode(client_, inode, 0), "ceph_ll_sync_inode");
    }
    check_result(ceph_ll_close(client_, handle), "ceph_ll_close");
    ceph_ll_put(client_, inode);
  }

  void rename_file(const std::string& name, const std::string& new_name) {
    check_result(ceph_ll_rename(client_, directory_, name.c_str(), directory_, new_name.c_str(), user_),
                 "ceph_ll_rename");
  }

  void distribute_directory() {
    check_result(ceph_ll_setxattr(client_, directory_, "ceph.dir.pin.distributed", "1", 1, 0, user_),
                 "ceph_ll_setxattr");
  }

  void list_directory(const std::function<void(std::string_view name, std::uint64_t size)>& visit_entry) {
    ceph_dir_result* stream = nullptr;
    check_result(ceph_opendir(client_, directory_path_.c_str(), &stream), "ceph_opendir");
    dirent entry{};
    struct ceph_statx attributes{};
    while (check_result(ceph_readdirplus_r(client_, stream, &entry, &attributes, CEPH_STATX_SIZE,
                                           AT_NO_ATTR_SYNC, nullptr),
                        "ceph_readdirplus_r") > 0) {
      visit_entry(std::data(entry.d_name), attributes.stx_size);
    }
    check_result(ceph_closedir(client_, stream), "ceph_closedir");
  }

 private:
  std::string directory_path_;
  ceph_mount_info* client_ = nullptr;
  UserPerm* user_ = nullptr;
  Inode* directory_ = nullptr;
};

/// Calls `run_writer` on writer_count threads, and unmounts afterwards.
void run_writers(const Arguments& arguments, std::vector<std::unique_ptr<Mount>> mounts,
                 const std::function<void(Mount&)>& run_writer) {
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < arguments.writer_count; ++index)
    threads.emplace_back(run_writer, std::ref(*mounts[index % mounts.size()]));
  threads.clear();
  for (auto& mount : mounts) threads.emplace_back([&mount] { mount.reset(); });
}

std::string get_name(const NameTemplate& names, FileName name) {
  std::string text;
  names.append_name(text, name);
  return text;
}

std::uint64_t get_size(std::uint64_t index) { return 4096 + index; }

void publish_file(Mount& mount, const NameTemplate& names, std::uint64_t index) {
  const bool is_renamed = index % 2 == 1;
  const std::string first_name = get_name(names, {index, is_renamed ? NameForm::temporary : NameForm::final});
  mount.create_file(first_name, get_size(index));
  if (is_renamed) mount.rename_file(first_name, get_name(names, {index}));
}

/// Exits unless a new client lists each of the first `file_count` files once, and no other of `names`.
void recount_files(const Arguments& arguments, const NameTemplate& names, std::uint64_t file_count) {
  std::vector<bool> listed_files(file_count);
  Mount{arguments}.list_directory([&](std::string_view text, std::uint64_t size) {
    const std::optional<FileName> name = names.parse_name(text);
    if (!name) return;
    if (name->form != NameForm::final || name->index >= file_count || listed_files[name->index] ||
        size != get_size(name->index)) {
      exit_with_error(fmt::format("the recount found an unexpected entry {:?} of size {}", text, size));
    }
    listed_files[name->index] = true;
  });
  if (const auto missing_count = std::count(listed_files.begin(), listed_files.end(), false);
      missing_count > 0)
    exit_with_error(fmt::format("the recount lacks {} of {} files", missing_count, file_count));
}

void print_report(const Arguments& arguments, const Series& jobs, std::uint64_t file_count) {
  const auto get_quantile_ms = [&](double quantile) {
    return std::chrono::duration<double, std::milli>{jobs.latencies.get_quantile(quantile)}.count();
  };
  const nlohmann::ordered_json report{
      {"jobs_per_second", static_cast<double>(jobs.ended_in_window_count) / arguments.duration_seconds},
      {"job_p50_ms", get_quantile_ms(0.5)},
      {"job_p99_ms", get_quantile_ms(0.99)},
      {"recounted_file_count", file_count}};
  fmt::print("{}\n", report.dump());
}

void run_command(const Arguments& arguments) {
  const NameTemplate names{std::string{default_name_template}, fmt::format("{:08x}", std::random_device{}())};
  std::vector<std::unique_ptr<Mount>> mounts(arguments.mount_count);
  for (auto& mount : mounts) mount = std::make_unique<Mount>(arguments);
  std::atomic<std::uint64_t> next_index{0};
  if (arguments.preload_count > 0) {
    run_writers(arguments, std::move(mounts), [&](Mount& mount) {
      for (std::uint64_t index = next_index++; index < arguments.preload_count; index = next_index++)
        mount.create_file(get_name(names, {index}), 0);
    });
    Mount{arguments}.distribute_directory();
    return;
  }
  const TimePoint window_start = BootClock::now() + std::chrono::seconds{arguments.warmup_seconds};
  const Window window{window_start, window_start + std::chrono::seconds{arguments.duration_seconds}};
  Statistics statistics{/*limits=*/{}, /*network_tail=*/{}};
  run_writers(arguments, std::move(mounts), [&](Mount& mount) {
    for (TimePoint start = BootClock::now(); start < window.end; start = BootClock::now()) {
      publish_file(mount, names, next_index++);
      statistics.record(window, {Metric::job, Completion::ok, start, BootClock::now()});
    }
  });
  recount_files(arguments, names, next_index);
  print_report(arguments, statistics.get_series(Metric::job), next_index);
}

}  // namespace
}  // namespace fieldlock::bench

int main(int argument_count, char** argument_values) {
  CLI::App app{"Publishes files into one CephFS directory, recounts them and prints the rate as JSON."};
  fieldlock::bench::Arguments arguments;
  app.add_option("--config", arguments.config_path, "The cluster's ceph.conf")
      ->required()
      ->check(CLI::ExistingFile);
  app.add_option("--directory", arguments.directory_path, "A path in CephFS")->required();
  app.add_option("--preload", arguments.preload_count,
                 "Instead, create this many empty files and distribute the directory over the ranks");
  app.add_option("--mounts", arguments.mount_count, "Clients")->check(CLI::Range(1, 1024));
  app.add_option("--writers", arguments.writer_count, "Threads")->check(CLI::Range(1, 16'384));
  app.add_option("--warmup", arguments.warmup_seconds, "Seconds before the measurement");
  app.add_option("--duration", arguments.duration_seconds, "Measured seconds")->check(CLI::Range(1, 86'400));
  CLI11_PARSE(app, argument_count, argument_values);
  fieldlock::bench::run_command(arguments);
}
