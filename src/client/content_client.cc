#include "client/content_client.h"

#include <map>

#include "client/errors.h"

namespace fieldlock::client {
namespace {

constexpr int reports_per_retention = 10;
constexpr std::chrono::milliseconds background_timeout = 5s;
constexpr std::chrono::milliseconds max_timeout = std::chrono::days{30};

void ignore_result(const Result<FileResult>& /*result*/) {}

}  // namespace

ContentClient::ContentClient(SessionContext& context, CallTable& calls, MutationRunner run_mutation,
                             FailureDescriber describe_failure)
    : context_(context),
      calls_(calls),
      run_mutation_(std::move(run_mutation)),
      describe_failure_(std::move(describe_failure)) {
  calls_.get_channel().set_recall_handler(std::bind_front(&ContentClient::handle_recall, this));
}

void ContentClient::change_contents(InodeId inode, ContentStep step, const CallOptions& options,
                                    Callback<std::uint64_t> callback) {
  run_mutation_(inode, ContentOperation{std::move(step)}, options,
                [callback = std::move(callback)](Result<AnyReply> result) mutable {
                  if (result) return callback(std::to_underlying(std::get<LockReply>(*result).token));
                  result.error().pending.reset();
                  callback(std::unexpected(std::move(result.error())));
                });
}

void ContentClient::send_request(FileRequest request, const CallOptions& options,
                                 Callback<FileResult> callback) {
  if (is_closed_) return callback(make_local_error(Status::retry, "the session is closed"));
  tasks_.spawn(run_request(std::move(request), options, std::move(callback)));
}

Task<> ContentClient::run_request(FileRequest request, CallOptions options, Callback<FileResult> callback) {
  CallContext call{options.credentials, context_.get_time() + std::clamp(options.timeout, 0ms, max_timeout)};
  Exchange exchange{.call = {.body = FileCall{std::move(options.credentials), std::move(request)}}};
  co_await calls_.perform(exchange, call);
  if (exchange.result == nullptr) co_return callback(std::unexpected(describe_failure_(call)));
  FileResult result = std::get<FileResult>(std::move(*exchange.result));
  if (result.status != Status::ok) co_return callback(make_error(result.status));
  if (const auto* store = std::get_if<StoreDescription>(&result.reply))
    report_interval_ = store->retention / reports_per_retention;
  callback(std::move(result));
}

void ContentClient::set_recall_handler(RecallHandler handler) {
  recall_handler_ = std::move(handler);
  start_reports();
}

void ContentClient::handle_recall(const LeaseRecall& recall) {
  if (is_closed_ || !recall_handler_) return;
  send_request(RecallAnswer{recall}, {.timeout = background_timeout}, ignore_result);
  recall_handler_(recall);
}

void ContentClient::add_open_file(InodeId inode) {
  if (is_closed_) return;
  ++open_files_[inode].use_count;
  calls_.get_channel().set_persistent(true);
  start_reports();
}

void ContentClient::remove_open_file(InodeId inode) {
  const auto file = open_files_.find(inode);
  if (file != open_files_.end() && --file->second.use_count == 0) open_files_.erase(file);
  if (open_files_.empty()) calls_.get_channel().set_persistent(false);
}

void ContentClient::start_reports() {
  if (is_closed_ || report_timer_.is_pending()) return;
  const Duration delay = report_interval_ != Duration{} ? report_interval_ : 100ms;
  report_timer_ = {context_.get_scheduler(), delay, [this] { report_open_files(); }};
}

void ContentClient::report_open_files() {
  if (report_interval_ == Duration{}) {
    report_timer_ = {context_.get_scheduler(), background_timeout, [this] { report_open_files(); }};
    send_request(StoreQuery{}, {.timeout = background_timeout}, [this](const Result<FileResult>& result) {
      if (!result) return;
      report_timer_.cancel();
      start_reports();
    });
    return;
  }
  // Each shard has calls of its own, so that one without a leader delays no other's reports.
  std::map<ShardId, RetentionReport> reports;
  const CallOptions options{.timeout = std::chrono::ceil<std::chrono::milliseconds>(report_interval_)};
  for (auto& [inode, file] : open_files_) {
    if (std::exchange(file.is_new, false)) continue;
    RetentionReport& report = reports[get_home_shard(inode)];
    if (report.inodes.size() == max_reported_file_count)
      send_request(std::exchange(report, {}), options, ignore_result);
    report.inodes.push_back(inode);
  }
  if (reports.empty()) send_request(RetentionReport{}, options, ignore_result);
  for (auto& [shard, report] : reports) send_request(std::move(report), options, ignore_result);
  start_reports();
}

void ContentClient::report_all_open_files() {
  if (open_files_.empty()) return;
  for (auto& [inode, file] : open_files_) file.is_new = false;
  report_open_files();
}

void ContentClient::close() {
  is_closed_ = true;
  report_timer_.cancel();
  calls_.get_channel().set_persistent(false);
}

}  // namespace fieldlock::client
