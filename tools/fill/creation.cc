#include "fill/creation.h"

#include <atomic>
#include <condition_variable>
#include <future>
#include <mutex>

#include "bench/service.h"

namespace fieldlock::fill {
namespace {

/// A fill takes hours, so it outlasts a restart of the cluster.
constexpr std::chrono::minutes call_timeout{10};
constexpr Duration progress_interval = 10s;

/// Each writer is a thread that fills one directory after another.
class Creation {
 public:
  Creation(const Cluster& cluster, const FileSet& files, const CreationOptions& options)
      : files_(files),
        options_(options),
        next_directory_index_(options.first_directory_index + options.process.index) {
    for (std::uint32_t server = 0; server < cluster.get_server_count(); ++server)
      sessions_.push_back(
          bench::get_or_throw(cluster.open_session({.session_server = server}), "opening a session"));
  }

  bench::Histogram run() {
    make_directory_if_absent(files_.root);
    std::vector<std::future<bench::Histogram>> writers;
    for (std::uint32_t index = 0; index < options_.writer_count; ++index)
      writers.push_back(std::async(std::launch::async, [this] { return run_writer(); }));
    bench::Histogram latencies;
    for (auto& writer : writers) {
      while (writer.wait_for(progress_interval) == std::future_status::timeout)
        options_.report_progress(file_count_);
      latencies.merge(writer.get());
    }
    return latencies;
  }

 private:
  /// The creates in one directory. Each completion starts the next, on a thread of the client library.
  struct DirectoryJob {
    Client* session = nullptr;
    std::uint64_t directory_index = 0;
    InodeId directory{};
    bench::Histogram* latencies = nullptr;
    std::mutex mutex;
    std::condition_variable chains_ended;
    std::uint64_t next_file_index = 0;
    std::uint32_t chain_count = 0;
    Result<InodeReply> last_failure;
  };

  void make_directory_if_absent(const std::string& path) {
    auto result = sessions_[options_.process.index % sessions_.size()].call(Mkdir{path}, call_options_);
    if (!result && result.error().status != Status::exists)
      bench::get_or_throw(std::move(result), "mkdir " + path);
  }

  bench::Histogram run_writer() try {
    bench::Histogram latencies;
    for (std::uint64_t index = 0;
         (index = next_directory_index_.fetch_add(options_.process.count)) < files_.directory_count;)
      fill_directory(index, latencies);
    return latencies;
  } catch (const std::exception&) {
    next_directory_index_ = files_.directory_count;  // Stops the other writers.
    throw;
  }

  InodeId make_directory(Client& session, std::uint64_t directory_index) {
    const Mkdir request{files_.make_directory_path(directory_index)};
    auto result = session.call(request, call_options_);
    if (!result && result.error().status == Status::not_found) {
      make_directory_if_absent(files_.make_project_path(directory_index));
      result = session.call(request, call_options_);
    }
    return bench::get_or_throw(std::move(result), "mkdir " + request.location.path).inode;
  }

  void fill_directory(std::uint64_t directory_index, bench::Histogram& latencies) {
    Client& session = sessions_[directory_index / FileSet::directories_per_project % sessions_.size()];
    const InodeId directory = make_directory(session, directory_index);
    // A session on the directory's authority saves the servers from forwarding each create.
    const std::uint32_t server =
        bench::get_or_throw(session.call(Locate{directory}, call_options_), "locate").server;
    DirectoryJob job{.session = &sessions_[server % sessions_.size()],
                     .directory_index = directory_index,
                     .directory = directory,
                     .latencies = &latencies,
                     .chain_count = options_.calls_per_writer};
    for (std::uint32_t index = 0; index < options_.calls_per_writer; ++index)
      start_next_create(job, std::unique_lock{job.mutex});
    std::unique_lock lock{job.mutex};
    job.chains_ended.wait(lock, [&] { return job.chain_count == 0; });
    bench::get_or_throw(std::move(job.last_failure),
                        "create in " + files_.make_directory_path(directory_index));
    file_count_ += files_.files_per_directory;
  }

  void start_next_create(DirectoryJob& job, std::unique_lock<std::mutex> lock) {
    if (job.next_file_index == files_.files_per_directory || !job.last_failure) {
      if (--job.chain_count == 0) job.chains_ended.notify_one();
      return;
    }
    const std::uint64_t file_index = job.next_file_index++;
    lock.unlock();
    job.session->call_async(Create{{job.directory, make_file_name(job.directory_index, file_index)},
                                   make_file_mode(job.directory_index, file_index)},
                            call_options_,
                            [this, &job, start_time = BootClock::now()](Result<InodeReply> result) {
                              std::unique_lock reply_lock{job.mutex};
                              job.latencies->record(BootClock::now() - start_time);
                              if (!result) job.last_failure = std::move(result);
                              start_next_create(job, std::move(reply_lock));
                            });
  }

  const FileSet& files_;
  const CreationOptions& options_;
  CallOptions call_options_{.timeout = call_timeout};
  std::vector<Client> sessions_;
  std::atomic<std::uint64_t> next_directory_index_;
  std::atomic<std::uint64_t> file_count_ = 0;
};

}  // namespace

bench::Histogram create_files(const Cluster& cluster, const FileSet& files, const CreationOptions& options) {
  return Creation{cluster, files, options}.run();
}

}  // namespace fieldlock::fill
