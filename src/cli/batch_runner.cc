#include "cli/batch_runner.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace fieldlock::cli {
namespace {

/// Far above the largest valid request, so that an oversized name or value gets its errno.
constexpr std::size_t max_line_bytes = std::size_t{16} << 20U;
/// Input is read ahead up to this limit, so a blocked session does not delay the lines of other sessions.
constexpr std::size_t max_queued_bytes = std::size_t{64} << 20U;
constexpr std::size_t read_bytes = std::size_t{64} << 10U;
/// A cache hit completes at once and starts the next request. This bounds how long such chains delay the
/// input.
constexpr int max_round_count = 256;
constexpr std::size_t max_withheld_reply_bytes = std::size_t{64} << 10U;

}  // namespace

BatchRunner::BatchRunner(CompletionQueue& completions, const Cluster& cluster)
    : completions_(&completions),
      cluster_(&cluster),
      splitter_(max_line_bytes),
      input_buffer_(read_bytes, '\0') {}

void BatchRunner::run_until_end_of_input() {
  while (is_input_open_ || queued_byte_count_ != 0) {
    const bool can_read = is_input_open_ && queued_byte_count_ < max_queued_bytes;
    if (completions_->wait_for_event(can_read ? std::optional{STDIN_FILENO} : std::nullopt, std::nullopt)) {
      read_input();
    }
    for (int round = 0; round < max_round_count && replies_.size() < max_withheld_reply_bytes; ++round) {
      if (!completions_->run_completions()) break;
    }
    hand_over_replies();
  }
  output_.flush();
}

void BatchRunner::hand_over_replies() {
  if (replies_.empty()) return;
  output_.append(replies_);
  replies_.clear();
}

void BatchRunner::read_input() {
  const auto handler = [this](std::optional<std::string_view> line) { handle_line(line); };
  const ssize_t byte_count = ::read(STDIN_FILENO, input_buffer_.data(), input_buffer_.size());
  if (byte_count > 0) {
    splitter_.add_bytes({input_buffer_.data(), static_cast<std::size_t>(byte_count)}, handler);
  } else if (byte_count == 0) {
    splitter_.end_line(handler);
    is_input_open_ = false;
  } else if (errno != EINTR && errno != EAGAIN) {
    throw std::system_error{errno, std::generic_category(), "cannot read standard input"};
  }
}

void BatchRunner::handle_line(std::optional<std::string_view> line) {
  if (!line) {
    append_bad_request(replies_,
                       {.message = fmt::format("the line is longer than {} bytes", max_line_bytes)});
    return;
  }
  const std::string_view text = trim_line(*line);
  if (text.empty()) return;
  std::expected<BatchRequest, BadRequest> batch = parse_batch_request(text);
  if (!batch) {
    append_bad_request(replies_, batch.error());
    return;
  }
  Session* session = find_or_open_session(*batch);
  if (session == nullptr) return;
  const bool is_read = batch->request && is_read_request(*batch->request);
  const std::size_t byte_count = sizeof(QueuedRequest) + text.size();
  queued_byte_count_ += byte_count;
  session->requests.push_back({.batch = std::move(*batch), .byte_count = byte_count, .is_read = is_read});
  if (session->requests.size() == 1) start_request(*session);
}

BatchRunner::Session* BatchRunner::find_or_open_session(const BatchRequest& batch) {
  if (const auto entry = sessions_.find(batch.session); entry != sessions_.end()) return &entry->second;
  if (const std::uint32_t server_count = cluster_->get_server_count(); batch.session_server >= server_count) {
    const std::string message = fmt::format("key \"session_server\": expected an id below {}", server_count);
    append_bad_request(replies_, {.id = batch.id, .message = message});
    return nullptr;
  }
  Result<Client> client = cluster_->open_session({.session_server = batch.session_server});
  if (!client) {
    append_batch_reply(replies_, batch.id, batch.request && is_read_request(*batch.request),
                       std::unexpected(client.error()));
    return nullptr;
  }
  return &sessions_.emplace(batch.session, Session{.client = std::move(*client)}).first->second;
}

void BatchRunner::start_request(Session& session) {
  QueuedRequest& queued = session.requests.front();
  if (!queued.batch.request) {
    start_resend(session);
    return;
  }
  if (!queued.is_read) session.pending.reset();
  session.client.execute_async(std::move(*queued.batch.request), queued.batch.options,
                               make_call_callback(session));
}

void BatchRunner::start_resend(Session& session) {
  const BatchRequest& batch = session.requests.front().batch;
  if (!session.pending) {
    append_bad_request(
        replies_, {.id = batch.id, .message = "the session's latest mutation did not end with \"unknown\""});
    completions_->post([this, &session] { start_next_request(session); });
    return;
  }
  // Client::resend blocks.
  session.resend_thread = std::jthread{
      [&client = session.client, pending = session.pending, timeout = batch.options.timeout,
       callback = make_call_callback(session)]() mutable { callback(client.resend(pending, timeout)); }};
}

Callback<AnyReply> BatchRunner::make_call_callback(Session& session) {
  return completions_->make_callback<AnyReply>(
      [this, &session](const auto& result) { finish_call(session, result); });
}

void BatchRunner::finish_call(Session& session, const Result<AnyReply>& result) {
  const QueuedRequest& queued = session.requests.front();
  if (!queued.is_read) session.pending = result ? nullptr : result.error().pending;
  append_batch_reply(replies_, queued.batch.id, queued.is_read, result);
  start_next_request(session);
}

void BatchRunner::start_next_request(Session& session) {
  queued_byte_count_ -= session.requests.front().byte_count;
  session.requests.pop_front();
  if (!session.requests.empty()) start_request(session);
}

}  // namespace fieldlock::cli
