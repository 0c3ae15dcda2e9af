#include "campaign/recorded_session.h"

#include "cluster/support/take_value.h"

namespace fieldlock::campaign {
namespace {

template <class Request>
Request::Reply call_or_throw(RecordedSession& session, const Request& request) {
  return std::get<typename Request::Reply>(take_value(session.execute_request(request).result));
}

}  // namespace

std::int64_t read_history_time_ns() {
  return std::chrono::nanoseconds{std::chrono::steady_clock::now().time_since_epoch()}.count();
}

void read_history_file(const std::filesystem::path& path, std::vector<HistoryRecord>& records) {
  std::ifstream file{path};
  for (std::string line; std::getline(file, line);) records.push_back(take_value(parse_history_record(line)));
  if (!file.eof()) throw std::runtime_error("cannot read " + path.string());
}

Status get_record_status(const HistoryRecord& record) {
  return record.result ? Status::ok : record.result.error().status;
}

HistoryFile::HistoryFile(const std::filesystem::path& path) : output_(path) {
  output_.exceptions(std::ios::failbit | std::ios::badbit);
}

void HistoryFile::append_record(const HistoryRecord& record) {
  std::string line;
  append_history_record(line, record);
  const std::lock_guard lock{mutex_};
  output_ << line << std::flush;
}

HistoryRecord RecordedSession::execute_request(const AnyRequest& request, const CallOptions& options) {
  HistoryRecord record{.session = id_,
                       .credentials = options.credentials,
                       .request = request,
                       .start_ns = read_history_time_ns(),
                       .resend_id = is_read_request(request) ? 0 : ++mutation_count_};
  return finish_record(std::move(record), client_.execute(request, options));
}

HistoryRecord RecordedSession::resend_request(HistoryRecord record, std::chrono::milliseconds timeout) {
  record.start_ns = read_history_time_ns();
  Result<AnyReply> result = client_.resend(record.result.error().pending, timeout);
  return finish_record(std::move(record), std::move(result));
}

HistoryRecord RecordedSession::finish_record(HistoryRecord record, Result<AnyReply> result) {
  record.end_ns = read_history_time_ns();
  record.result = std::move(result);
  history_.append_record(record);
  return record;
}

void read_directory_tree(RecordedSession& session, const Location& location) {
  const InodeId directory = call_or_throw(session, Stat{location}).attributes.inode;
  call_or_throw(session, Totals{directory});
  for (std::optional<std::string> cursor = ""; cursor;) {
    const ListReply page = call_or_throw(session, List{directory, *cursor, 1000, Groups::simple});
    for (const DirectoryEntry& entry : page.entries) {
      if (entry.attributes.type == FileType::directory) read_directory_tree(session, {directory, entry.name});
    }
    cursor = page.cursor;
  }
}

}  // namespace fieldlock::campaign
