// Writes small files into one directory, each with a create and one publication, and prints the rate and the
// latency. journal/content-protocol.md has the results.

#include <fmt/format.h>

#include <algorithm>
#include <latch>
#include <span>

#include "client/content_calls.h"
#include "common/base/check.h"
#include "contents/format/pieces.h"

namespace fieldlock {
namespace {

/// After `start`, it runs only on the session's I/O thread.
class FileWriter {
 public:
  FileWriter(Client& client, std::size_t file_count, std::size_t file_size)
      : client_(client), file_count_(file_count), bytes_(file_size, 'x') {}

  void run(std::ptrdiff_t concurrency) {
    std::latch finished{concurrency};
    const TimePoint start_time = BootClock::now();
    client_.call_async(Mkdir{"/small"}, {}, [&](const Result<InodeReply>& result) {
      directory_ = result.value().inode;
      for (std::ptrdiff_t index = 0; index < concurrency; ++index) write_next_file(finished);
    });
    finished.wait();
    const std::chrono::duration<double> duration = BootClock::now() - start_time;
    std::ranges::sort(latencies_);
    fmt::print("{:.0f} files/s, p50 {} us, p99 {} us\n", static_cast<double>(file_count_) / duration.count(),
               latencies_.at(file_count_ / 2) / 1us, latencies_.at(file_count_ * 99 / 100) / 1us);
  }

 private:
  void write_next_file(std::latch& finished) {
    if (started_count_ == file_count_) return finished.count_down();
    const Create create{.location = {directory_, fmt::format("sample-{:08}.bam", started_count_++)},
                        .file_creation = FileCreation::leased};
    client_.call_async(
        create, {}, [this, &finished, start_time = BootClock::now()](Result<InodeReply> created) {
          const InodeId inode = created.value().inode;
          Publication publication{.generation = 1, .number = 1, .should_release = true};
          publication.mtime_ns = std::chrono::system_clock::now().time_since_epoch() / 1ns;
          if (!bytes_.empty()) publication.payload_pieces = {{0, bytes_.size()}};
          append_piece(publication.payload, inode, 0, bytes_);
          calls_->change_contents(inode, std::move(publication), {},
                                  [this, &finished, start_time](const Result<std::uint64_t>& result) {
                                    check(result.has_value(), "the publication succeeds");
                                    latencies_.push_back(BootClock::now() - start_time);
                                    write_next_file(finished);
                                  });
        });
  }

  Client& client_;
  std::unique_ptr<ContentCalls> calls_ = make_content_calls(client_);
  std::size_t file_count_;
  std::string bytes_;
  InodeId directory_{};
  std::size_t started_count_ = 0;
  std::vector<Duration> latencies_;
};

}  // namespace
}  // namespace fieldlock

int main(int argument_count, char** argument_values) {  // NOLINT(bugprone-exception-escape)
  const std::span arguments{argument_values, static_cast<std::size_t>(argument_count)};
  if (arguments.size() != 5) {
    fmt::print(stderr, "usage: {} CLIENT_CONFIG FILE_COUNT FILE_SIZE CONCURRENCY\n", arguments[0]);
    return 2;
  }
  fieldlock::Client client = fieldlock::Cluster::open(arguments[1]).value().open_session().value();
  fieldlock::FileWriter{client, std::stoul(arguments[2]), std::stoul(arguments[3])}.run(
      std::stol(arguments[4]));
}
