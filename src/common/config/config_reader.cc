#include "common/config/config_reader.h"

#include <toml++/toml.h>

#include <charconv>
#include <set>
#include <sstream>

#include "common/config/files.h"

namespace fieldlock {

struct ConfigReader::Document {
  toml::node_view<toml::node> find_value(std::string_view key) {
    const std::size_t dot = key.find('.');
    if (dot != std::string_view::npos) known_nodes.insert(table.get(key.substr(0, dot)));
    const auto value = table.at_path(key);
    known_nodes.insert(value.node());
    return value;
  }

  OrError<> check_keys(const toml::table& parent, const std::string& prefix) const {
    for (const auto& [name, node] : parent) {
      const std::string key = prefix + std::string{name.str()};
      if (!known_nodes.contains(&node)) {
        return make_failure("{}:{}: unknown key {:?}", path, node.source().begin.line, key);
      }
      if (!node.is_table()) continue;
      if (auto checked = check_keys(*node.as_table(), key + "."); !checked) return checked;
    }
    return {};
  }

  std::string path;
  toml::table table;
  std::set<const toml::node*> known_nodes;
  std::string first_error;
};

ConfigReader::ConfigReader(const std::filesystem::path& path) : document_(std::make_unique<Document>()) {
  document_->path = path.string();
  const auto text = read_file(path);
  if (!text) {
    document_->first_error = text.error();
    return;
  }
  try {
    document_->table = toml::parse(*text);
  } catch (const toml::parse_error& error) {
    document_->first_error =
        fmt::format("{}:{}: {}", document_->path, error.source().begin.line, error.description());
  }
}

ConfigReader::~ConfigReader() = default;

bool ConfigReader::has_key(std::string_view key) const {
  return document_->table.at_path(key).node() != nullptr;
}

std::uint32_t ConfigReader::read_integer(std::string_view key, std::uint32_t minimum, std::uint32_t maximum,
                                         std::optional<std::uint32_t> default_value) {
  const auto node = document_->find_value(key);
  if (!node && default_value) return *default_value;
  const auto value = node.value_exact<std::int64_t>();
  if (value && *value >= minimum && *value <= maximum) return static_cast<std::uint32_t>(*value);
  reject_value(key, fmt::format("must be an integer from {} to {}", minimum, maximum));
  return minimum;
}

bool ConfigReader::read_boolean(std::string_view key, bool default_value) {
  const auto node = document_->find_value(key);
  if (node && !node.is_boolean()) reject_value(key, "must be true or false");
  return node.value_or(default_value);
}

std::string ConfigReader::read_string(std::string_view key) {
  std::string value = document_->find_value(key).value_or(std::string{});
  if (value.empty()) reject_value(key, "must be a string that is not empty");
  return value;
}

std::uint64_t ConfigReader::read_hexadecimal(std::string_view key) {
  const std::string text = read_string(key);
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, 16);
  if (error != std::errc{} || end != text.data() + text.size()) {
    reject_value(key, "must have 1 to 16 hexadecimal digits");
  }
  return value;
}

Address ConfigReader::read_address(std::string_view key) { return convert_address(key, read_string(key)); }

std::vector<std::string> ConfigReader::read_strings(std::string_view key) {
  std::vector<std::string> strings;
  const toml::array* array = document_->find_value(key).as_array();
  if (array == nullptr || !array->is_homogeneous<std::string>()) {
    reject_value(key, "must be an array of one or more strings");
    return strings;
  }
  for (const toml::node& element : *array) strings.push_back(element.ref<std::string>());
  return strings;
}

std::vector<Address> ConfigReader::read_addresses(std::string_view key) {
  std::vector<Address> addresses;
  const toml::array* array = document_->find_value(key).as_array();
  if (array == nullptr || !array->is_homogeneous<std::string>()) {
    reject_value(key, "must be an array of one or more \"HOST:PORT\" strings");
    return addresses;
  }
  for (const toml::node& element : *array)
    addresses.push_back(convert_address(key, element.ref<std::string>()));
  return addresses;
}

TlsCredentials ConfigReader::read_credentials() {
  return {.authority_certificate = read_string("tls.authority_certificate"),
          .certificate = read_string("tls.certificate"),
          .private_key = read_string("tls.private_key")};
}

Address ConfigReader::convert_address(std::string_view key, std::string_view text) {
  const auto address = parse_address(text);
  if (!address) reject_value(key, "is invalid: " + address.error());
  return address.value_or(Address{});
}

void ConfigReader::reject_value(std::string_view key, std::string_view problem) {
  if (!document_->first_error.empty()) return;
  const toml::node* node = document_->table.at_path(key).node();
  document_->first_error =
      node == nullptr ? fmt::format("{}: missing key {:?}", document_->path, key)
                      : fmt::format("{}:{}: {} {}", document_->path, node->source().begin.line, key, problem);
}

OrError<> ConfigReader::finish_reading() const {
  if (auto checked = document_->check_keys(document_->table, ""); !checked) return checked;
  if (!document_->first_error.empty()) return std::unexpected(document_->first_error);
  return {};
}

std::string format_toml_string(const std::string& text) {
  std::ostringstream output;
  output << toml::toml_formatter{toml::value<std::string>{text}, toml::format_flags::none};
  return output.str();
}

std::string format_toml_addresses(const std::vector<Address>& addresses) {
  std::string text = "[\n";
  for (const Address& address : addresses) text += fmt::format("  \"{}\",\n", format_address(address));
  return text + "]";
}

std::string format_toml_credentials(const TlsCredentials& credentials) {
  return fmt::format(
      "[tls]\nauthority_certificate = '''\n{}'''\ncertificate = '''\n{}'''\nprivate_key = '''\n{}'''\n",
      credentials.authority_certificate, credentials.certificate, credentials.private_key);
}

}  // namespace fieldlock
