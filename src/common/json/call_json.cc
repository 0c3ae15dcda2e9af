#include "common/json/call_json.h"

#include "common/json/json_reader.h"
#include "common/json/json_writer.h"
#include "common/json/members.h"
#include "common/json/request_id.h"

namespace fieldlock {
namespace {

constexpr std::string_view resend_operation_name = "resend";

struct CredentialKeys {
  std::string_view uid;
  std::string_view gid;
};
constexpr CredentialKeys request_keys{.uid = "uid", .gid = "gid"};
/// For the history line of a stat whose reply has its own `uid` and `gid`.
constexpr CredentialKeys caller_keys{.uid = "caller_uid", .gid = "caller_gid"};

CredentialKeys get_history_credential_keys(const Result<AnyReply>& result) {
  const auto* stat = result ? std::get_if<StatReply>(&*result) : nullptr;
  return stat != nullptr && stat->attributes.ownership ? caller_keys : request_keys;
}

void write_credentials(JsonWriter& writer, const Credentials& credentials, CredentialKeys keys) {
  writer.write(keys.uid, credentials.uid);
  writer.write(keys.gid, credentials.gid);
  if (!credentials.supplementary_gids.empty())
    writer.write("supplementary_gids", credentials.supplementary_gids);
}

Credentials read_credentials(JsonReader& reader, CredentialKeys keys) {
  Credentials credentials;
  reader.read_optional(keys.uid, credentials.uid);
  reader.read_optional(keys.gid, credentials.gid);
  reader.read_optional("supplementary_gids", credentials.supplementary_gids);
  return credentials;
}

JsonWriter begin_line(std::string& output, std::string_view id) {
  JsonWriter writer{output};
  writer.begin_object();
  if (!id.empty()) {
    writer.write_key("id");
    writer.write_raw(id);
  }
  return writer;
}

std::string read_operation_name(JsonReader& reader) {
  std::string name;
  reader.read_required("op", name);
  return name;
}

/// Sets `batch.id` first, so that it is available when a later key is rejected.
void read_batch_request(std::string_view line, BatchRequest& batch) {
  const nlohmann::json object = parse_request_object(line);
  JsonReader reader{object};
  if (const nlohmann::json* id = reader.find("id")) {
    const bool may_be_rounded = id->is_number_float() || id->is_structured();
    batch.id = may_be_rounded ? copy_request_id(line) : id->dump(-1, ' ', /*ensure_ascii=*/true);
  } else if (object.contains("id")) {
    batch.id = "null";
  }
  const std::string operation_name = read_operation_name(reader);
  reader.read_optional("session", batch.session);
  reader.read_optional("session_server", batch.session_server);
  batch.options.credentials = read_credentials(reader, request_keys);
  if (batch.options.credentials.supplementary_gids.size() > max_supplementary_gid_count) {
    JsonReader::reject_value("supplementary_gids",
                             fmt::format("at most {} gids", max_supplementary_gid_count));
  }
  if (std::uint32_t timeout_ms = 0; reader.read_optional("timeout_ms", timeout_ms)) {
    batch.options.timeout = std::chrono::milliseconds{timeout_ms};
  }
  if (operation_name != resend_operation_name) {
    batch.request = read_request_members(reader, operation_name, LineFormat::batch);
  }
  reader.reject_unread_keys(operation_name);
}

HistoryRecord read_history_record(const nlohmann::json& object) {
  JsonReader reader{object};
  HistoryRecord record;
  const std::string operation_name = read_operation_name(reader);
  record.request = read_request_members(reader, operation_name, LineFormat::history);
  record.result = read_result_members(reader, record.request);
  record.credentials = read_credentials(reader, get_history_credential_keys(record.result));
  reader.read_optional("session", record.session);
  reader.read_required("start_ns", record.start_ns);
  reader.read_required("end_ns", record.end_ns);
  reader.read_optional("resend_id", record.resend_id);
  // A history that was assembled from the lines of `batch` has these keys too.
  for (const std::string_view key : {"id", "timeout_ms", "session_server"}) std::ignore = reader.find(key);
  reader.reject_unread_keys(operation_name);
  return record;
}

}  // namespace

std::expected<BatchRequest, BadRequest> parse_batch_request(std::string_view line) {
  BatchRequest batch;
  try {
    read_batch_request(line, batch);
    return batch;
  } catch (const JsonError& error) {
    return std::unexpected(BadRequest{.id = std::move(batch.id), .message = error.what()});
  }
}

void append_batch_request(std::string& output, const BatchRequest& request) {
  JsonWriter writer = begin_line(output, request.id);
  writer.write("session", request.session);
  writer.write("session_server", request.session_server);
  write_credentials(writer, request.options.credentials, request_keys);
  writer.write("timeout_ms", request.options.timeout.count());
  if (request.request) {
    write_request_members(writer, *request.request, LineFormat::batch);
  } else {
    writer.write("op", resend_operation_name);
  }
  writer.end_line();
}

void append_batch_reply(std::string& output, std::string_view id, bool is_read,
                        const Result<AnyReply>& result) {
  JsonWriter writer = begin_line(output, id);
  write_result_members(writer, result, is_read, LineFormat::batch);
  writer.end_line();
}

void append_bad_request(std::string& output, const BadRequest& error) {
  JsonWriter writer = begin_line(output, error.id);
  writer.write("status", std::string_view{"bad_request"});
  writer.write("message", error.message);
  writer.end_line();
}

std::expected<Result<AnyReply>, std::string> parse_batch_reply(std::string_view line,
                                                               const AnyRequest& request) {
  try {
    const nlohmann::json object = parse_object(line);
    JsonReader reader{object};
    return std::expected<Result<AnyReply>, std::string>{std::in_place, read_result_members(reader, request)};
  } catch (const JsonError& error) {
    return std::expected<Result<AnyReply>, std::string>{std::unexpect, error.what()};
  }
}

void append_history_record(std::string& output, const HistoryRecord& record) {
  JsonWriter writer = begin_line(output, {});
  writer.write("session", record.session);
  write_credentials(writer, record.credentials, get_history_credential_keys(record.result));
  write_request_members(writer, record.request, LineFormat::history);
  write_result_members(writer, record.result, is_read_request(record.request), LineFormat::history);
  writer.write("start_ns", record.start_ns);
  writer.write("end_ns", record.end_ns);
  if (record.resend_id != 0) writer.write("resend_id", record.resend_id);
  writer.end_line();
}

std::expected<HistoryRecord, std::string> parse_history_record(std::string_view line) {
  try {
    return read_history_record(parse_object(line));
  } catch (const JsonError& error) {
    return std::unexpected<std::string>(error.what());
  }
}

std::string_view trim_line(std::string_view line) {
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  constexpr std::string_view white_space = " \t\r\n";
  if (line.starts_with(byte_order_mark)) line.remove_prefix(byte_order_mark.size());
  const std::size_t first = line.find_first_not_of(white_space);
  if (first == std::string_view::npos) return {};
  return line.substr(first, line.find_last_not_of(white_space) - first + 1);
}

}  // namespace fieldlock
