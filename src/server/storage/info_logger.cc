#include "server/storage/info_logger.h"

#include <fcntl.h>
#include <fmt/chrono.h>

#include <array>
#include <atomic>
#include <cstdarg>
#include <cstdio>
#include <ctime>
#include <mutex>
#include <optional>
#include <system_error>

#include "server/storage/posix_file.h"

namespace fieldlock {
namespace {

class InfoLogger final : public rocksdb::Logger {
 public:
  explicit InfoLogger(std::filesystem::path path) : path_(std::move(path)) {}

  using Logger::Logv;
  [[gnu::format(printf, 2, 0)]] void Logv(const char* format, std::va_list arguments) override {
    constexpr std::size_t max_message_bytes = 8192;
    std::array<char, max_message_bytes> message{};
    if (std::vsnprintf(message.data(), message.size(), format, arguments) < 0) return;
    std::string line = fmt::format("{:%FT%TZ} {}", fmt::gmtime(std::time(nullptr)), message.data());
    if (!line.ends_with('\n')) line += '\n';
    const std::scoped_lock lock{mutex_};
    try {
      if (!file_) file_.emplace(path_, O_WRONLY | O_CREAT | O_TRUNC, PosixFile::FullDiskPolicy::fail);
      file_->write_at(byte_count_, line);
      byte_count_ += line.size();
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
      // The next line overwrites any part of this one.
    }
  }

  [[nodiscard]] std::size_t GetLogFileSize() const override { return byte_count_; }

 private:
  std::filesystem::path path_;
  std::mutex mutex_;
  std::optional<PosixFile> file_;
  std::atomic<std::size_t> byte_count_ = 0;
};

}  // namespace

std::shared_ptr<rocksdb::Logger> make_info_logger(std::filesystem::path path) {
  return std::make_shared<InfoLogger>(std::move(path));
}

}  // namespace fieldlock
