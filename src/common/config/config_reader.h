#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/net/address.h"
#include "common/net/tls_context.h"

namespace fieldlock {

/// Reads the values of a TOML file by dotted key. After an error the methods return empty values, and
/// finish_reading reports it.
class ConfigReader {
 public:
  explicit ConfigReader(const std::filesystem::path& path);
  ConfigReader(const ConfigReader&) = delete;
  ConfigReader& operator=(const ConfigReader&) = delete;
  ~ConfigReader();

  [[nodiscard]] bool has_key(std::string_view key) const;
  /// The key is required unless it has a `default_value`.
  std::uint32_t read_integer(std::string_view key, std::uint32_t minimum, std::uint32_t maximum,
                             std::optional<std::uint32_t> default_value = std::nullopt);
  bool read_boolean(std::string_view key, bool default_value);
  /// The string must not be empty.
  std::string read_string(std::string_view key);
  std::uint64_t read_hexadecimal(std::string_view key);
  Address read_address(std::string_view key);
  /// The array must not be empty.
  std::vector<std::string> read_strings(std::string_view key);
  /// The array must not be empty.
  std::vector<Address> read_addresses(std::string_view key);
  /// Reads the table `tls`.
  TlsCredentials read_credentials();

  /// Records that the value of `key` is wrong. `problem` continues a sentence that starts with the key.
  void reject_value(std::string_view key, std::string_view problem);

  /// Reports a key that was not read, or else the first error: a misspelled key is also a missing key.
  [[nodiscard]] OrError<> finish_reading() const;

 private:
  struct Document;
  Address convert_address(std::string_view key, std::string_view text);
  std::unique_ptr<Document> document_;
};

/// Return TOML text that ConfigReader reads back.
std::string format_toml_string(const std::string& text);
std::string format_toml_addresses(const std::vector<Address>& addresses);
std::string format_toml_credentials(const TlsCredentials& credentials);

}  // namespace fieldlock
