#include "common/json/request_id.h"

#include <nlohmann/json.hpp>
#include <utility>

namespace fieldlock {
namespace {

using nlohmann::json;

class IdCopier final : public json::json_sax_t {
 public:
  [[nodiscard]] std::string take_text() { return std::move(text_); }

  bool null() override { return append_scalar(nullptr); }
  bool boolean(bool value) override { return append_scalar(value); }
  bool number_integer(number_integer_t value) override { return append_scalar(value); }
  bool number_unsigned(number_unsigned_t value) override { return append_scalar(value); }
  bool number_float(number_float_t /*value*/, const string_t& digits) override {
    return append_token(digits);
  }
  bool string(string_t& value) override { return append_scalar(value); }
  bool binary(binary_t& /*value*/) override { return false; }
  bool start_object(std::size_t /*element_count*/) override { return begin_container("{"); }
  bool end_object() override { return end_container('}'); }
  bool start_array(std::size_t /*element_count*/) override { return begin_container("["); }
  bool end_array() override { return end_container(']'); }
  bool parse_error(std::size_t /*position*/, const std::string& /*token*/,
                   const json::exception& /*error*/) override {
    return false;
  }

  bool key(string_t& name) override {
    if (depth_ == 1) {
      is_in_id_ = name == "id";
    } else if (is_in_id_) {
      append_scalar(name);
      text_ += ':';
      needs_comma_ = false;
    }
    return true;
  }

 private:
  bool append_scalar(const json& value) {
    return !is_in_id_ || append_token(value.dump(-1, ' ', /*ensure_ascii=*/true));
  }

  bool append_token(std::string_view token) {
    if (!is_in_id_) return true;
    if (std::exchange(needs_comma_, true)) text_ += ',';
    text_ += token;
    return true;
  }

  bool begin_container(std::string_view delimiter) {
    ++depth_;
    append_token(delimiter);
    needs_comma_ = false;
    return true;
  }

  bool end_container(char delimiter) {
    if (--depth_ > 0 && is_in_id_) {
      text_ += delimiter;
      needs_comma_ = true;
    }
    return true;
  }

  std::string text_;
  std::size_t depth_ = 0;
  bool is_in_id_ = false;
  bool needs_comma_ = false;
};

}  // namespace

std::string copy_request_id(std::string_view line) {
  IdCopier copier;
  json::sax_parse(line, &copier);
  return copier.take_text();
}

}  // namespace fieldlock
