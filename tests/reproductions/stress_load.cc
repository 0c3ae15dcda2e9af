// Load generator of the stress scripts. It reads $FIELDLOCK_CONFIG. Every mode is bounded in count and time.
//   steady ROOT RATE MAX_SECONDS          Open-loop hot-directory job. Each input line "START_S END_S"
//                                         (CLOCK_MONOTONIC) prints statistics of that window as JSON.
//   create|unlink|stat DIRECTORY FIRST COUNT WINDOW MAX_SECONDS [FILES_PER_DIRECTORY]
//                                         Closed loop with WINDOW calls in flight. stat draws random indexes.
//   list DIRECTORY WITH_ATTRIBUTES MAX_SECONDS
#include <fieldlock/client.h>
#include <poll.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <iostream>
#include <map>
#include <mutex>
#include <random>
#include <semaphore>
#include <thread>

using namespace fieldlock;

namespace {

double read_clock_s() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

template <class... Arguments>
std::string format_text(const char* pattern, Arguments... arguments) {
  char buffer[512];
  std::snprintf(buffer, sizeof buffer, pattern, arguments...);
  return buffer;
}

template <class Value>
Value require_value(Result<Value> result, const char* description) {
  if (result) return std::move(*result);
  std::cerr << description << " failed: " << get_status_name(result.error().status) << "\n";
  std::_Exit(2);
}

std::string make_name(std::uint64_t index) {
  return format_text("sample_%09lu_%08x.bam", index,
                     static_cast<std::uint32_t>(index * 0x9E3779B97F4A7C15 >> 32));
}

InodeId ensure_directory(Client& client, const Location& location, std::uint32_t fragment_count = 0) {
  if (auto reply = client.call(Mkdir{location, 0777, fragment_count})) return reply->inode;
  return require_value(client.stat(location, Groups::ownership), "stat of a directory").attributes.inode;
}

std::vector<Client> open_sessions(const Cluster& cluster, int session_count) {
  std::vector<Client> sessions;
  for (int index = 0; index < session_count; ++index)
    sessions.push_back(require_value(cluster.open_session(), "open_session"));
  return sessions;
}

struct Sample {
  double start_s;
  float latency_ms;  // Negative while the call is in flight.
  bool has_failed;
};

class Recorder {
 public:
  // Sends request, records its latency from start_s under kind, and passes a successful reply to on_success.
  template <class Request, class OnSuccess>
  void send_call(Client& client, const std::string& kind, double start_s, Request request,
                 OnSuccess on_success) {
    Sample* sample = nullptr;
    {
      std::lock_guard lock(mutex_);
      sample = &samples_[kind].emplace_back(start_s, -1.0F, false);
    }
    ++in_flight_count;
    client.call_async(std::move(request), {}, [this, sample, on_success](auto result) mutable {
      {
        std::lock_guard lock(mutex_);
        sample->latency_ms = static_cast<float>((read_clock_s() - sample->start_s) * 1000);
        sample->has_failed = !result;
        if (!result) ++error_counts_[std::string(get_status_name(result.error().status))];
      }
      if (result) on_success(*result);
      --in_flight_count;
    });
  }

  void print_window(double start_s, double end_s) {
    std::map<std::string, std::vector<float>> latencies;
    std::map<std::string, int> completed_counts, failed_counts;
    std::string output = "{\"errors\":{";
    {
      std::lock_guard lock(mutex_);
      const double now_s = read_clock_s();
      for (const auto& [kind, samples] : samples_) {
        for (auto it = std::ranges::lower_bound(samples, start_s - 31, {}, &Sample::start_s);
             it != samples.end(); ++it) {
          const double completion_s = it->start_s + it->latency_ms / 1000;
          completed_counts[kind] +=
              it->latency_ms >= 0 && !it->has_failed && completion_s >= start_s && completion_s < end_s;
          if (it->start_s < start_s || it->start_s >= end_s) continue;
          latencies[kind].push_back(it->latency_ms >= 0 ? it->latency_ms
                                                        : static_cast<float>((now_s - it->start_s) * 1000));
          failed_counts[kind] += it->has_failed;
        }
      }
      for (const auto& [name, count] : error_counts_)
        output += format_text("%s\"%s\":%d", output.back() == '{' ? "" : ",", name.c_str(), count);
    }
    output += "}";
    for (auto& [kind, values] : latencies) {
      std::ranges::sort(values);
      output +=
          format_text(R"(,"%s":{"rate":%.0f,"failed_count":%d,"p50":%.2f,"p90":%.2f,"p99":%.2f,"max":%.1f})",
                      kind.c_str(), completed_counts[kind] / (end_s - start_s), failed_counts[kind],
                      values[values.size() / 2], values[values.size() * 9 / 10],
                      values[values.size() * 99 / 100], values.back());
    }
    std::cout << output << "}" << std::endl;
  }

  std::atomic<int> in_flight_count = 0;

 private:
  std::mutex mutex_;
  std::map<std::string, std::deque<Sample>> samples_;
  std::map<std::string, int> error_counts_;
};

void run_steady_load(const Cluster& cluster, const std::string& root, double rate, double max_duration_s) {
  constexpr int preload_count = 4000, scratch_count = 64, max_in_flight_count = 20'000;
  auto writers = open_sessions(cluster, 20), readers = open_sessions(cluster, 10),
       admins = open_sessions(cluster, 5), bystanders = open_sessions(cluster, 10);
  const InodeId top = ensure_directory(admins[0], root);
  const InodeId hot = ensure_directory(admins[0], {top, "hot"}, 64);
  std::vector<InodeId> scratch;
  for (int index = 0; index < scratch_count; ++index)
    scratch.push_back(ensure_directory(admins[0], format_text("%s-scratch-%d", root.c_str(), index)));
  std::counting_semaphore<> preload_done(0);
  for (int index = 0; index < preload_count; ++index)
    writers[index % 20].call_async(Create{{hot, make_name(index)}}, {},
                                   [&](auto) { preload_done.release(); });
  for (int index = 0; index < preload_count; ++index) preload_done.acquire();

  static Recorder recorder;
  std::mt19937_64 generator(1);
  std::uint64_t name_index = preload_count;
  std::atomic<std::uint64_t> created_count = preload_count;
  const auto ignore_reply = [](auto&) {};
  const auto choose_session = [&](std::vector<Client>& sessions) -> Client& {
    return sessions[generator() % sessions.size()];
  };
  struct Stream {
    double rate;
    std::function<void(double)> start_job;
    std::uint64_t started_count = 0;
  };
  std::vector<Stream> streams{
      {rate,
       [&](double start_s) {
         Client& client = choose_session(writers);
         recorder.send_call(client, "create", start_s, Create{{hot, make_name(name_index++)}},
                            [&](InodeReply& reply) {
                              ++created_count;
                              recorder.send_call(client, "set_size", read_clock_s(),
                                                 SetSize{reply.inode, 4096}, ignore_reply);
                            });
       }},
      {rate / 2,
       [&](double start_s) {
         const std::uint64_t bound =
             std::max<std::uint64_t>(created_count, preload_count + max_in_flight_count * 2) -
             max_in_flight_count * 2;
         recorder.send_call(choose_session(readers), "stat", start_s,
                            Stat{{hot, make_name(generator() % bound)}}, ignore_reply);
       }},
      {100,
       [&](double start_s) {
         recorder.send_call(choose_session(admins), "chmod", start_s,
                            Chmod{{hot, make_name(generator() % preload_count)}, 0640}, ignore_reply);
       }},
      {1,
       [&](double start_s) {
         recorder.send_call(admins[0], "chmod_directory", start_s,
                            Chmod{hot, generator() % 2 ? 0777U : 0775U}, ignore_reply);
       }},
      {50,
       [&](double start_s) {
         recorder.send_call(choose_session(admins), "dirstat", start_s, Stat{hot, Groups::dirstat},
                            ignore_reply);
       }},
      {50,
       [&](double start_s) {
         recorder.send_call(choose_session(admins), "totals", start_s, Totals{top}, ignore_reply);
       }},
      {10,
       [&](double start_s) {
         recorder.send_call(choose_session(admins), "list", start_s, List{hot, "", 100}, ignore_reply);
       }},
      {300, [&](double start_s) {
         Client& client = choose_session(bystanders);
         const Location source{scratch[generator() % scratch_count], format_text("b%lx", generator())};
         const Location target{scratch[generator() % scratch_count], source.path + "r"};
         const bool should_rename = generator() % 4 == 0;
         recorder.send_call(
             client, "bystander", start_s, Create{source}, [&, source, target, should_rename](auto&) {
               if (!should_rename)
                 return recorder.send_call(client, "bystander", read_clock_s(), Unlink{source}, ignore_reply);
               recorder.send_call(
                   client, "rename", read_clock_s(), Rename{source, target}, [&, target](auto&) {
                     recorder.send_call(client, "unlink", read_clock_s(), Unlink{target}, ignore_reply);
                   });
             });
       }}};
  std::thread([] {
    for (double start_s = 0, end_s = 0; std::cin >> start_s >> end_s;) recorder.print_window(start_s, end_s);
    std::_Exit(0);
  }).detach();
  std::cout << "{}" << std::endl;
  const double first_s = read_clock_s();
  for (double now_s = first_s; now_s < first_s + max_duration_s; now_s = read_clock_s()) {
    for (Stream& stream : streams)
      for (; stream.started_count < (now_s - first_s) * stream.rate; ++stream.started_count)
        if (stream.rate <= 300 || recorder.in_flight_count < max_in_flight_count) stream.start_job(now_s);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  std::_Exit(0);
}

void run_bulk_load(const Cluster& cluster, const std::string& mode, const std::string& path,
                   std::uint64_t first_index, std::uint64_t count, int window, double max_duration_s,
                   std::uint64_t files_per_directory) {
  auto sessions = open_sessions(cluster, 10);
  std::vector<InodeId> directories{ensure_directory(sessions[0], path)};
  if (files_per_directory != 0) {
    const InodeId top = directories.back();
    directories.clear();
    for (std::uint64_t index = 0; index * files_per_directory < first_index + count; ++index)
      directories.push_back(ensure_directory(sessions[0], {top, format_text("d%lu", index)}));
  }
  std::counting_semaphore<> slots(window);
  std::mutex mutex;
  std::vector<float> latencies;
  std::atomic<std::uint64_t> failed_count = 0;
  std::mt19937_64 generator(std::random_device{}());
  const double first_s = read_clock_s();
  double interval_start_s = first_s;
  const auto print_interval = [&](std::uint64_t sent_count) {
    std::lock_guard lock(mutex);
    if (latencies.empty()) return;
    std::ranges::sort(latencies);
    const double now_s = read_clock_s();
    std::cout
        << format_text(
               R"({"count":%lu,"elapsed_s":%.1f,"rate":%.0f,"p50":%.2f,"p99":%.1f,"max":%.0f,"failed_count":%lu})",
               sent_count, now_s - first_s, latencies.size() / (now_s - interval_start_s),
               latencies[latencies.size() / 2], latencies[latencies.size() * 99 / 100], latencies.back(),
               failed_count.load())
        << std::endl;
    latencies.clear();
    interval_start_s = now_s;
  };
  std::uint64_t sent_count = 0;
  for (; (sent_count < count || mode == "stat") && read_clock_s() < first_s + max_duration_s; ++sent_count) {
    if (sent_count % 1'000'000 == 0) print_interval(sent_count);
    slots.acquire();
    const std::uint64_t index = first_index + (mode == "stat" ? generator() % count : sent_count);
    Location location{directories[files_per_directory != 0 ? index / files_per_directory : 0],
                      make_name(index)};
    AnyRequest request = mode == "create"   ? AnyRequest{Create{location}}
                         : mode == "unlink" ? AnyRequest{Unlink{location}}
                                            : AnyRequest{Stat{location}};
    sessions[sent_count / 64 % sessions.size()].execute_async(
        std::move(request), {}, [&, start_s = read_clock_s()](Result<AnyReply> result) {
          failed_count += !result;
          {
            std::lock_guard lock(mutex);
            latencies.push_back(static_cast<float>((read_clock_s() - start_s) * 1000));
          }
          slots.release();
        });
  }
  for (int index = 0; index < window; ++index) slots.acquire();
  print_interval(sent_count);
}

void run_listing(const Cluster& cluster, const std::string& path, bool with_attributes,
                 double max_duration_s) {
  Client client = require_value(cluster.open_session(), "open_session");
  (void)client.stat(path, Groups::ownership);
  std::uint64_t entry_count = 0, page_count = 0;
  double max_page_ms = 0;
  std::string status = "ok";
  const double first_s = read_clock_s();
  for (std::optional<std::string> cursor = ""; cursor && read_clock_s() < first_s + max_duration_s;
       ++page_count) {
    const double start_s = read_clock_s();
    auto page = client.call(List{path, *cursor, 100'000, with_attributes ? Groups::simple : Groups::none});
    max_page_ms = std::max(max_page_ms, (read_clock_s() - start_s) * 1000);
    if (!page) {
      status = get_status_name(page.error().status);
      break;
    }
    entry_count += page->entries.size();
    cursor = page->cursor;
  }
  const double duration_s = read_clock_s() - first_s;
  std::cout
      << format_text(
             R"({"status":"%s","entry_count":%lu,"page_count":%lu,"elapsed_s":%.4f,"rate":%.0f,"max_page_ms":%.1f})",
             status.c_str(), entry_count, page_count, duration_s, entry_count / duration_s, max_page_ms)
      << std::endl;
}

}  // namespace

int main(int argument_count, char** arguments) {
  const Cluster cluster = require_value(Cluster::open(std::getenv("FIELDLOCK_CONFIG"), {2}), "Cluster::open");
  const std::string mode = arguments[1];
  if (mode == "steady")
    run_steady_load(cluster, arguments[2], std::atof(arguments[3]), std::atof(arguments[4]));
  else if (mode == "list")
    run_listing(cluster, arguments[2], std::atoi(arguments[3]) != 0, std::atof(arguments[4]));
  else
    run_bulk_load(cluster, mode, arguments[2], std::atoll(arguments[3]), std::atoll(arguments[4]),
                  std::atoi(arguments[5]), std::atof(arguments[6]),
                  argument_count > 7 ? std::atoll(arguments[7]) : 0);
}
