#pragma once

// The members that a request or a result contributes to a JSON object.

#include <cstdint>
#include <string_view>

#include "fieldlock/client.h"

namespace fieldlock {

class JsonReader;
class JsonWriter;

/// A history line holds a request and its reply, with additional keys that make it lossless.
enum class LineFormat : std::uint8_t { batch, history };

/// Writes `op` and the arguments.
void write_request_members(JsonWriter& writer, const AnyRequest& request, LineFormat format);
[[nodiscard]] AnyRequest read_request_members(JsonReader& reader, std::string_view operation_name,
                                              LineFormat format);

/// Writes `status` and the values.
void write_result_members(JsonWriter& writer, const Result<AnyReply>& result, bool is_read,
                          LineFormat format);
[[nodiscard]] Result<AnyReply> read_result_members(JsonReader& reader, const AnyRequest& request);

}  // namespace fieldlock
