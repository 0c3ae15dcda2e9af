#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

namespace fieldlock::cli {

/// Splits a stream into lines with bounded memory. A handler gets each line without its newline, or nothing
/// for a line that exceeds the limit.
class LineSplitter {
 public:
  explicit LineSplitter(std::size_t max_line_bytes) : max_line_bytes_(max_line_bytes) {}

  void add_bytes(std::string_view bytes, auto handle_line) {
    for (std::size_t end = bytes.find('\n'); end != std::string_view::npos; end = bytes.find('\n')) {
      extend_line(bytes.substr(0, end));
      end_line(handle_line);
      bytes.remove_prefix(end + 1);
    }
    extend_line(bytes);
  }

  /// Call it at the end of the stream, whose last line may lack a newline.
  void end_line(auto handle_line) {
    handle_line(is_too_long_ ? std::nullopt : std::optional<std::string_view>{line_});
    line_.clear();
    is_too_long_ = false;
  }

 private:
  void extend_line(std::string_view bytes) {
    is_too_long_ = is_too_long_ || line_.size() + bytes.size() > max_line_bytes_;
    if (!is_too_long_) line_.append(bytes);
  }

  std::size_t max_line_bytes_;
  std::string line_;
  bool is_too_long_ = false;
};

}  // namespace fieldlock::cli
