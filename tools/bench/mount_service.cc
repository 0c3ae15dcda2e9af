#include "bench/mount_service.h"

#include <absl/container/flat_hash_map.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <deque>
#include <future>
#include <latch>
#include <map>
#include <mutex>
#include <random>
#include <span>
#include <utility>

#include "bench/worker_process.h"
#include "common/net/or_error.h"

namespace fieldlock::bench {
namespace {

using Kind = WorkerCommand::Kind;

/// Of the workers that compare contents, unless there are more mounts. A run may have hundreds of processes.
constexpr std::size_t max_reader_count = 40;

Result<AnyReply> make_result(Kind kind, int error_number) {
  if (error_number == 0) return kind == Kind::create ? AnyReply{InodeReply{}} : EmptyReply{};
  // A mount answers EINTR to the lookup of a directory that timed out.
  if (error_number == EINTR) error_number = EAGAIN;
  // After a write or close that failed, the mount may still publish some of the bytes.
  if (error_number == EAGAIN && kind == Kind::write_and_close) error_number = ETIMEDOUT;
  // The mount was killed, possibly after it had sent the call.
  if (error_number == ENOTCONN || error_number == ECONNABORTED) error_number = ETIMEDOUT;
  Error error{.status = Status::not_supported, .message = describe_errno(error_number)};
  for (auto value = std::to_underlying(Status::last); value > 0; --value) {
    if (get_errno(Status{value}) == error_number) error.status = Status{value};
  }
  return std::unexpected(std::move(error));
}

Result<AnyReply> wait_for_reply(Session& session, AnyRequest request, const CallOptions& options) {
  std::promise<Result<AnyReply>> promise;
  std::future<Result<AnyReply>> future = promise.get_future();
  session.execute_async(std::move(request), options,
                        [promise = std::move(promise)](Result<AnyReply> result) mutable {
                          promise.set_value(std::move(result));
                        });
  return future.get();
}

std::size_t hash_path(const std::string& path) { return std::hash<std::string>{}(path); }

/// Its path is in the namespace.
WorkerCommand make_comparison(const TrackedDirectory& directory, const ClosedFile& file) {
  WorkerCommand command{.kind = Kind::compare_contents,
                        .size = static_cast<std::uint64_t>(directory.get_first_size(file.index))};
  directory.write_file_path(command.pattern, {file.index, file.first_form});
  directory.write_file_path(command.path, {file.index, file.form});
  return command;
}

/// The files that one mount reads.
struct ReadQueue {
  std::vector<ClosedFile> files;
  std::atomic<std::size_t> next_index = 0;
};

}  // namespace

class MountService::WorkerSession final : public Session {
 public:
  using ErrorCallback = std::move_only_function<void(int)>;

  WorkerSession(std::string mount_point, const Credentials& credentials, bool is_beside_servers)
      : mount_point_(std::move(mount_point)), process_(credentials, is_beside_servers) {}

  [[nodiscard]] const std::string& get_mount_point() const { return mount_point_; }
  [[nodiscard]] int get_descriptor() const { return process_.get_descriptor(); }
  [[nodiscard]] const std::vector<std::size_t>& get_created_path_hashes() const {
    return created_path_hashes_;
  }

  [[nodiscard]] const std::map<int, std::uint64_t>& get_failure_counts() const { return failure_counts_; }

  void execute_async(AnyRequest request, const CallOptions& /*options*/,
                     Callback<AnyReply> callback) override {
    WorkerCommand command = make_command(request);
    const Kind kind = command.kind;
    if (kind == Kind::create) created_path_hashes_.push_back(hash_path(command.path));
    start_command(std::move(command), [this, kind, callback = std::move(callback)](int error_number) mutable {
      if (error_number != 0) ++failure_counts_[error_number];
      callback(make_result(kind, error_number));
    });
  }

  Result<AnyReply> execute(AnyRequest request, const CallOptions& options) override {
    return wait_for_reply(*this, std::move(request), options);
  }

  /// The paths of `command` are in the namespace. `callback` gets the errno.
  void start_command(WorkerCommand command, ErrorCallback callback) {
    std::unique_lock lock{mutex_};
    if (has_exited_) {
      lock.unlock();
      return callback(ESRCH);
    }
    callback_ = std::move(callback);
    lock.unlock();
    command.path.insert(0, mount_point_);
    command.new_path.insert(0, mount_point_);
    process_.send_command(command);
  }

  /// Returns false if the process has exited.
  bool finish_command() {
    const int error_number = process_.receive_error_number();
    std::unique_lock lock{mutex_};
    has_exited_ = error_number == ESRCH;
    ErrorCallback callback = std::exchange(callback_, nullptr);
    lock.unlock();
    if (callback) callback(error_number);
    return error_number != ESRCH;
  }

 private:
  /// find_job_error permits no other requests.
  static WorkerCommand make_command(const AnyRequest& request) {
    if (const auto* create = std::get_if<Create>(&request))
      return {.kind = Kind::create, .path = create->location.path, .mode = create->mode};
    if (const auto* write = std::get_if<SetSize>(&request))
      return {.kind = Kind::write_and_close, .pattern = write->location.path, .size = write->size};
    if (const auto* rename = std::get_if<Rename>(&request))
      return {.kind = Kind::rename, .path = rename->location.path, .new_path = rename->new_location.path};
    return {.kind = Kind::unlink, .path = std::get<Unlink>(request).location.path};
  }

  std::string mount_point_;
  WorkerProcess process_;
  std::vector<std::size_t> created_path_hashes_;
  std::map<int, std::uint64_t> failure_counts_;  ///< By errno.
  std::mutex mutex_;
  ErrorCallback callback_;
  bool has_exited_ = false;
};

/// Its only call is the Stat with which a group connects its sessions.
class MountService::MountSession final : public Session {
 public:
  explicit MountSession(std::span<const std::unique_ptr<WorkerSession>> workers) : workers_(workers) {}

  void execute_async(AnyRequest request, const CallOptions& options, Callback<AnyReply> callback) override {
    callback(execute(std::move(request), options));
  }

  Result<AnyReply> execute(AnyRequest request, const CallOptions& /*options*/) override {
    const std::string path = workers_.front()->get_mount_point() + std::get<Stat>(request).location.path;
    struct stat status{};
    if (::stat(path.c_str(), &status) == 0) return StatReply{};
    throw RunError{fmt::format("cannot stat {:?}: {}; each of --mounts must be a mount of the cluster", path,
                               describe_errno())};
  }

  Session& get_worker_session(std::size_t worker_index) override { return *workers_[worker_index]; }

 private:
  std::span<const std::unique_ptr<WorkerSession>> workers_;
};

MountService::MountService(const std::vector<std::string>& mount_points, const ActorSpec& actor,
                           bool is_beside_servers)
    : workers_per_mount_(actor.workers_per_session),
      poller_(::epoll_create1(EPOLL_CLOEXEC)),
      stop_event_(::eventfd(0, EFD_CLOEXEC)) {
  const auto watch_descriptor = [&](int descriptor, WorkerSession* worker) {
    epoll_event event{.events = EPOLLIN, .data = {.ptr = worker}};
    if (::epoll_ctl(poller_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0)
      throw RunError{fmt::format("cannot poll the worker processes: {}", describe_errno())};
  };
  watch_descriptor(stop_event_.get(), nullptr);
  for (const std::string& mount_point : mount_points) {
    for (std::size_t count = 0; count < workers_per_mount_; ++count) {
      const auto& worker = workers_.emplace_back(
          std::make_unique<WorkerSession>(mount_point, actor.credentials, is_beside_servers));
      watch_descriptor(worker->get_descriptor(), worker.get());
    }
  }
  reply_thread_ = std::thread{[this] { receive_replies(); }};
}

MountService::~MountService() {
  ::eventfd_write(stop_event_.get(), 1);
  reply_thread_.join();
}

std::unique_ptr<Session> MountService::open_session(const SessionOptions& /*options*/) {
  const std::size_t first_index = session_count_++ * workers_per_mount_;
  if (first_index >= workers_.size()) {
    throw RunError{
        fmt::format("--mounts has {} mount points, but this process runs more sessions of the group with "
                    "system_calls",
                    workers_.size() / workers_per_mount_)};
  }
  return std::make_unique<MountSession>(std::span{workers_}.subspan(first_index, workers_per_mount_));
}

Result<ClusterStatus> MountService::get_status() {
  return std::unexpected(Error{.status = Status::not_supported});
}

std::vector<ClosedFile> MountService::list_closed_files(const TrackedDirectory& directory,
                                                        std::size_t creator_index) const {
  absl::flat_hash_map<std::size_t, std::uint32_t> mount_indexes;
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    for (const std::size_t hash : workers_[index]->get_created_path_hashes())
      mount_indexes[hash] = static_cast<std::uint32_t>(index / workers_per_mount_);
  }
  std::vector<ClosedFile> files;
  std::string first_path;
  for (std::uint64_t index = 0; index < directory.get_index_limit(); ++index) {
    const FileState state = directory.get_file_state(index);
    if (state.get_creator_index() != creator_index || !state.has_applied(Change::set_first_size) ||
        state.has_started(Change::remove) ||
        state.has_started(Change::publish) != state.has_applied(Change::publish)) {
      continue;
    }
    const NameForm first_form =
        state.has_applied(Change::create_temporary) ? NameForm::temporary : NameForm::final;
    directory.write_file_path(first_path, {index, first_form});
    files.push_back({index, first_form, state.has_applied(Change::publish) ? NameForm::final : first_form,
                     mount_indexes.at(hash_path(first_path))});
  }
  return files;
}

void MountService::check_contents(const TrackedDirectory& directory, const std::vector<ClosedFile>& files,
                                  Verifier& verifier) {
  // The files of a mount go to the next one that is running.
  std::vector<std::size_t> running_mounts;
  for (std::size_t index = 0; index < workers_.size() / workers_per_mount_; ++index) {
    struct stat status{};
    if (::stat(workers_[index * workers_per_mount_]->get_mount_point().c_str(), &status) == 0)
      running_mounts.push_back(index);
  }
  if (running_mounts.empty()) throw RunError{"no mount is running, so the contents cannot be read"};
  std::deque<ReadQueue> queues(running_mounts.size());
  for (const ClosedFile& file : files) {
    const auto position = std::ranges::upper_bound(running_mounts, file.mount_index) - running_mounts.begin();
    queues[static_cast<std::size_t>(position) % queues.size()].files.push_back(file);
  }
  // Files of adjacent indexes share a pack in all processes, and an S3 service may lock it for each read.
  for (ReadQueue& queue : queues) std::ranges::shuffle(queue.files, std::mt19937_64{std::random_device{}()});
  const std::size_t reader_count = std::clamp(max_reader_count / queues.size(), 1UZ, workers_per_mount_);
  std::latch busy_workers{static_cast<std::ptrdiff_t>(queues.size() * reader_count)};
  const std::function<void(WorkerSession&, ReadQueue&)> compare_next_file = [&](WorkerSession& worker,
                                                                                ReadQueue& queue) {
    const std::size_t index = queue.next_index++;
    if (index >= queue.files.size()) return busy_workers.count_down();
    const WorkerCommand command = make_comparison(directory, queue.files[index]);
    worker.start_command(command, [&, path = command.path](int error_number) {
      Violation violation;
      if (error_number != 0) violation = "the contents are unreadable: " + describe_errno(error_number);
      if (error_number == EBADMSG) violation = "the contents differ from those that were written";
      verifier.record(path, violation);
      if (error_number == ESRCH) return busy_workers.count_down();
      compare_next_file(worker, queue);
    });
  };
  for (std::size_t index = 0; index < queues.size(); ++index) {
    for (const auto& worker :
         std::span{workers_}.subspan(running_mounts[index] * workers_per_mount_, reader_count))
      compare_next_file(*worker, queues[index]);
  }
  busy_workers.wait();
}

std::vector<std::string> MountService::describe_failures() const {
  std::map<std::pair<std::string, int>, std::uint64_t> counts;
  for (const auto& worker : workers_) {
    for (const auto& [error_number, count] : worker->get_failure_counts())
      counts[{worker->get_mount_point(), error_number}] += count;
  }
  std::vector<std::string> lines;
  for (const auto& [key, count] : counts)
    lines.push_back(fmt::format("{} steps failed on {}: {}", count, key.first, describe_errno(key.second)));
  return lines;
}

void MountService::receive_replies() {
  std::array<epoll_event, 64> events{};
  while (true) {
    const int event_count = ::epoll_wait(poller_.get(), events.data(), events.size(), /*timeout=*/-1);
    for (const epoll_event& event : std::span{events}.first(std::max(event_count, 0))) {
      auto* worker = static_cast<WorkerSession*>(event.data.ptr);
      if (worker == nullptr) return;
      if (!worker->finish_command())
        ::epoll_ctl(poller_.get(), EPOLL_CTL_DEL, worker->get_descriptor(), nullptr);
    }
  }
}

}  // namespace fieldlock::bench
