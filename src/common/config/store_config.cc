#include "common/config/store_config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstdlib>

#include "common/config/files.h"
#include "common/net/address.h"

namespace fieldlock {
namespace {

constexpr auto url_syntax = "http[s]://HOST:PORT[,HOST:PORT...]/BUCKET[/PREFIX]";

bool is_valid_component(std::string_view text) {
  return !text.empty() && !text.starts_with('.') && std::ranges::all_of(text, [](char character) {
    return absl::ascii_isalnum(static_cast<unsigned char>(character)) ||
           std::string_view{".-_"}.contains(character);
  });
}

OrError<std::string> parse_endpoint(std::string text, bool uses_tls) {
  if (!text.contains(':') || text.ends_with(']')) text += uses_tls ? ":443" : ":80";
  const auto address = parse_address(text);
  if (!address) return std::unexpected(address.error());
  return format_address(*address);
}

std::string read_variable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value == nullptr ? "" : value;
}

}  // namespace

OrError<StoreLocation> parse_store_location(std::string_view text) {
  if (text.starts_with('/')) {
    std::string directory = (std::filesystem::path{text} / "").lexically_normal();
    if (directory.size() > 1) directory.pop_back();
    return StoreLocation{.directory = std::move(directory)};
  }
  // The message does not quote such a URL.
  if (text.contains('@')) return make_failure("the URL of the store must not contain a user or a key");
  StoreLocation location{.uses_tls = text.starts_with("https://"),
                         .region = std::string{default_store_region}};
  const std::vector<std::string> parts = absl::StrSplit(std::string{text}, '/', absl::SkipEmpty{});
  if ((!location.uses_tls && !text.starts_with("http://")) || parts.size() < 3)
    return make_failure("the store is {:?}; expected a directory or {}", text, url_syntax);
  const std::vector<std::string> hosts = absl::StrSplit(parts[1], ',');
  for (const std::string& host : hosts) {
    auto endpoint = parse_endpoint(host, location.uses_tls);
    if (!endpoint) return make_failure("the store {:?} has a bad endpoint: {}", text, endpoint.error());
    location.endpoints.push_back(std::move(*endpoint));
  }
  if (!std::all_of(parts.begin() + 2, parts.end(), is_valid_component)) {
    return make_failure(
        "the bucket and prefix of the store {:?} must have only letters, digits, '.', '-' and '_', and no "
        "component may start with a dot",
        text);
  }
  location.bucket = parts[2];
  for (std::size_t index = 3; index < parts.size(); ++index) location.prefix += parts[index] + '/';
  return location;
}

OrError<StoreConfig> parse_store_option(std::string_view text) {
  if (text.empty()) return make_failure("the store is empty; expected a directory or {}", url_syntax);
  std::error_code error;
  auto location = parse_store_location(
      text.contains("://") ? std::string{text} : std::filesystem::absolute(text, error).string());
  if (!location) return std::unexpected(location.error());
  StoreConfig config{.location = std::move(*location)};
  if (config.location.is_directory()) return config;
  config.key = {read_variable("AWS_ACCESS_KEY_ID"), read_variable("AWS_SECRET_ACCESS_KEY")};
  if (config.key.id.empty() || config.key.secret.empty())
    return make_failure("an S3 store needs its key in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  if (const std::string region = read_variable("AWS_REGION"); !region.empty()) {
    if (!is_valid_component(region)) return make_failure("AWS_REGION is {:?}, which is not a region", region);
    config.location.region = region;
  }
  if (const std::string path = read_variable("AWS_CA_BUNDLE"); !path.empty() && config.location.uses_tls) {
    auto certificates = read_file(path);
    if (!certificates) return make_failure("AWS_CA_BUNDLE: {}", certificates.error());
    // Clients receive this text.
    if (!certificates->contains("-----BEGIN CERTIFICATE-----") || certificates->contains("PRIVATE KEY"))
      return make_failure("AWS_CA_BUNDLE: {} must have PEM certificates, and no private key", path);
    config.location.authority_certificates = std::move(*certificates);
  }
  return config;
}

std::optional<StoreConfig> read_store_table(ConfigReader& reader) {
  if (!reader.has_key("store")) return std::nullopt;
  auto location = parse_store_location(reader.read_string("store.location"));
  if (!location) reader.reject_value("store.location", "is wrong: " + location.error());
  StoreConfig config{.location = location.value_or(StoreLocation{})};
  if (config.location.is_directory() || (!location && !reader.has_key("store.region"))) return config;
  config.location.region = reader.read_string("store.region");
  config.key = {reader.read_string("store.access_key_id"), reader.read_string("store.secret_access_key")};
  if (reader.has_key("store.authority_certificates"))
    config.location.authority_certificates = reader.read_string("store.authority_certificates");
  return config;
}

std::string format_store_table(const std::optional<StoreConfig>& config) {
  if (!config) return {};
  const StoreLocation& location = config->location;
  std::string text = "# The content store. All servers must name the same one.\n[store]\n";
  const auto add_line = [&](std::string_view key, const std::string& value) {
    if (!value.empty()) text += fmt::format("{} = {}\n", key, format_toml_string(value));
  };
  add_line("location", format_store_location(location));
  add_line("region", location.region);
  add_line("access_key_id", config->key.id);
  add_line("secret_access_key", config->key.secret);
  add_line("authority_certificates", location.authority_certificates);
  return text + "\n";
}

}  // namespace fieldlock
