#include "bench/coordinator.h"

#include <thread>

#include "bench/verifier.h"

namespace fieldlock::bench {
namespace {

constexpr std::string_view xattr_name = "user.message";
constexpr std::size_t max_chunk_size = 32'000;
/// The first byte of a chunk.
constexpr char last_chunk_mark = '.';
constexpr char inner_chunk_mark = '+';
/// The client cache answers a poll until the message arrives, so polling does not load the servers.
constexpr Duration poll_interval = 2ms;

struct JoinMessage {
  std::uint32_t process_count = 0;
  std::uint64_t fingerprint = 0;
};

std::string get_chunk_path(const std::string& path, std::size_t index) {
  return fmt::format("{}.{}", path, index);
}

}  // namespace

Coordinator::Coordinator(Service& service, CoordinatorOptions options)
    : service_(&service),
      options_(std::move(options)),
      directory_path_("/bench-run-" + options_.run_id),
      failure_path_(directory_path_ + "/failure") {}

void Coordinator::join_run() {
  if (options_.process.count == 1) return;
  session_ = service_->open_session({});
  if (Result<AnyReply> result = execute_with_retries(Mkdir{directory_path_});
      !result && result.error().status != Status::exists) {
    get_or_throw(std::move(result), "creating " + directory_path_);
  }
  // Each process creates a name before it reads any, so none accepts a message of an earlier run.
  send_bytes(get_path("claim", options_.process.index), {});
  const JoinMessage own{options_.process.count, options_.fingerprint};
  const JoinMessage first = broadcast("join", own);
  if (first.process_count != own.process_count || first.fingerprint != own.fingerprint)
    throw RunError{
        "the process count, the workload or a flag that changes it differs from that of process 0"};
  wait_for_all("joined");
}

void Coordinator::wait_for_all(std::string_view topic) {
  gather(topic, true);
  broadcast(topic, true);
}

void Coordinator::report_failure(std::string_view reason) {
  if (!session_ || !session_->execute(Create{failure_path_}, {})) return;
  const std::string text = fmt::format("process {} failed: {}", options_.process.index, reason);
  std::ignore =
      session_->execute(SetXattr{failure_path_, std::string{xattr_name}, text.substr(0, max_chunk_size)}, {});
}

std::string Coordinator::get_path(std::string_view topic, std::size_t sender) const {
  return fmt::format("{}/{}-from-process-{}", directory_path_, topic, sender);
}

void Coordinator::send_bytes(const std::string& path, std::string_view bytes) {
  const std::size_t chunk_count = (bytes.size() / max_chunk_size) + 1;
  run_in_parallel(chunk_count, [&](std::size_t index) {
    const std::string chunk_path = get_chunk_path(path, index);
    Result<AnyReply> result = execute_with_retries(Create{chunk_path});
    if (!result && result.error().status == Status::exists) {
      throw RunError{
          fmt::format("{} exists; each run needs a new run id, and each process its own index", chunk_path)};
    }
    get_or_throw(std::move(result), "creating " + chunk_path);
    std::string chunk{index + 1 == chunk_count ? last_chunk_mark : inner_chunk_mark};
    chunk.append(bytes.substr(index * max_chunk_size, max_chunk_size));
    get_or_throw(execute_with_retries(SetXattr{chunk_path, std::string{xattr_name}, std::move(chunk)}),
                 "writing " + chunk_path);
  });
}

std::string Coordinator::receive_bytes(const std::string& path) {
  std::string bytes;
  for (std::size_t index = 0;; ++index) {
    const std::string chunk = wait_for_chunk(get_chunk_path(path, index));
    if (!chunk.empty()) bytes.append(chunk, 1);
    if (!chunk.starts_with(inner_chunk_mark)) return bytes;
  }
}

std::string Coordinator::wait_for_chunk(const std::string& path) {
  const TimePoint deadline = BootClock::now() + options_.timeout;
  while (true) {
    if (std::optional<std::string> chunk = read_chunk(path)) return std::move(*chunk);
    if (const std::optional<std::string> failure = read_chunk(failure_path_)) throw RunError{*failure};
    if (BootClock::now() > deadline) {
      throw RunError{fmt::format("{} did not appear within {:g} s; is that process running?", path,
                                 std::chrono::duration<double>{options_.timeout}.count())};
    }
    std::this_thread::sleep_for(poll_interval);
  }
}

std::optional<std::string> Coordinator::read_chunk(const std::string& path) {
  Result<AnyReply> result = execute_with_retries(GetXattr{path, std::string{xattr_name}});
  if (!result && (result.error().status == Status::not_found || result.error().status == Status::no_data))
    return std::nullopt;
  return std::get<GetXattrReply>(get_or_throw(std::move(result), "reading " + path)).value;
}

Result<AnyReply> Coordinator::execute_with_retries(const AnyRequest& request) {
  const TimePoint deadline = BootClock::now() + options_.timeout;
  for (bool may_have_applied = false;; std::this_thread::sleep_for(100ms)) {
    Result<AnyReply> result = session_->execute(request, {});
    if (result) return result;
    const Status status = result.error().status;
    if (status == Status::exists && may_have_applied) return EmptyReply{};
    if (!is_service_failure(status) || BootClock::now() > deadline) return result;
    may_have_applied |= status == Status::unknown;
  }
}

}  // namespace fieldlock::bench
