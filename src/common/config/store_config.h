#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/config/config_reader.h"
#include "common/net/or_error.h"
#include "common/protocol/store_location.h"

namespace fieldlock {

inline constexpr std::string_view default_store_region = "us-east-1";

/// Parses an absolute path, or "http[s]://HOST[:PORT][,HOST[:PORT]...]/BUCKET[/PREFIX]".
[[nodiscard]] OrError<StoreLocation> parse_store_location(std::string_view text);

/// Parses the value of --store, which may be a relative path. For S3 it reads AWS_ACCESS_KEY_ID and
/// AWS_SECRET_ACCESS_KEY, and AWS_REGION and AWS_CA_BUNDLE if they are set.
[[nodiscard]] OrError<StoreConfig> parse_store_option(std::string_view text);

/// Reads the table `store`, if the file has it.
[[nodiscard]] std::optional<StoreConfig> read_store_table(ConfigReader& reader);
[[nodiscard]] std::string format_store_table(const std::optional<StoreConfig>& config);

}  // namespace fieldlock
