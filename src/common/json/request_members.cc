#include <concepts>
#include <utility>
#include <variant>

#include "common/json/call_json.h"
#include "common/json/json_reader.h"
#include "common/json/json_writer.h"
#include "common/json/members.h"
#include "common/json/request_schema.h"

namespace fieldlock {
namespace {

using request_schema::for_each_field;
using request_schema::schema;

/// In a history line, `cursor` is the reply's.
std::string_view get_key(std::string_view key, LineFormat format) {
  return format == LineFormat::history && key == "cursor" ? "request_cursor" : key;
}

std::string_view get_base_key(std::string_view path_key) { return path_key == "path" ? "base" : "new_base"; }

template <class Value>
void write_field(JsonWriter& writer, std::string_view key, const Value& value) {
  writer.write(key, value);
}

void write_field(JsonWriter& writer, std::string_view key, const Location& location) {
  if (location.base != InodeId{}) writer.write(get_base_key(key), location.base);
  writer.write(key, location.path);
}

void write_field(JsonWriter& writer, std::string_view key, const TimeUpdate& update) {
  if (update.kind == TimeUpdate::Kind::now) writer.write(key, std::string_view{"now"});
  if (update.kind == TimeUpdate::Kind::value) writer.write(key, update.time_ns);
}

template <class Value>
void read_field(JsonReader& reader, std::string_view key, bool is_required, Value& value) {
  if (is_required) {
    reader.read_required(key, value);
  } else {
    reader.read_optional(key, value);
  }
}

void read_field(JsonReader& reader, std::string_view key, bool /*is_required*/, Location& location) {
  const bool has_base = reader.read_optional(get_base_key(key), location.base);
  read_field(reader, key, !has_base, location.path);
}

/// The keys of special files, umasks and exchanges are written only for those.
template <class Request>
bool is_written(const Request& request, std::string_view key) {
  if constexpr (requires { request.umask; }) {
    if (key == "umask") return request.umask != 0;
  }
  if constexpr (std::same_as<Request, Create>)
    return request.type != FileType::file || (key != "type" && key != "device_number");
  if constexpr (std::same_as<Request, Rename>) return request.should_exchange || key != "exchange";
  return true;
}

template <class Request>
void check_ranges(const Request& request) {
  if constexpr (requires { request.mode; }) {
    if (request.mode > 07777) JsonReader::reject_value("mode", "an integer from 0 to 4095 (octal 7777)");
  }
  if constexpr (requires { request.umask; }) {
    if (request.umask > 0777) JsonReader::reject_value("umask", "an integer from 0 to 511 (octal 777)");
  }
  if constexpr (requires { request.mask; }) {
    if (request.mask > 7) JsonReader::reject_value("mask", "an integer from 0 to 7");
  }
}

template <std::size_t Index = 0>
AnyRequest make_default_request(std::string_view operation_name) {
  if constexpr (Index == std::variant_size_v<AnyRequest>) {
    throw JsonError{"key \"op\": unknown operation " + quote_excerpt(operation_name)};
  } else {
    using Request = std::variant_alternative_t<Index, AnyRequest>;
    if (!std::same_as<Request, FinishImport> && schema<Request>.name == operation_name) return Request{};
    return make_default_request<Index + 1>(operation_name);
  }
}

}  // namespace

std::string_view get_operation_name(const AnyRequest& request) {
  return std::visit([]<class Request>(const Request&) { return schema<Request>.name; }, request);
}

bool is_read_request(const AnyRequest& request) {
  return std::visit([]<class Request>(const Request&) { return schema<Request>.effect; }, request) ==
         request_schema::Effect::read;
}

void write_request_members(JsonWriter& writer, const AnyRequest& request, LineFormat format) {
  writer.write("op", get_operation_name(request));
  std::visit(
      [&]<class Request>(const Request& typed) {
        for_each_field<Request>([&](const auto& field) {
          if (is_written(typed, field.key))
            write_field(writer, get_key(field.key, format), typed.*field.member);
        });
      },
      request);
}

AnyRequest read_request_members(JsonReader& reader, std::string_view operation_name, LineFormat format) {
  AnyRequest request = make_default_request(operation_name);
  std::visit(
      [&]<class Request>(Request& typed) {
        for_each_field<Request>([&](const auto& field) {
          read_field(reader, get_key(field.key, format), field.is_required, typed.*field.member);
        });
        // A history records whatever a program passed to the library.
        if (format == LineFormat::batch) check_ranges(typed);
      },
      request);
  return request;
}

}  // namespace fieldlock
