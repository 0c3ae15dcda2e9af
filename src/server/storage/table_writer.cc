#include "server/storage/table_writer.h"

#include <fcntl.h>

#include "server/storage/table_format.h"

namespace fieldlock {

TableWriter::TableWriter(const std::filesystem::path& path, PosixFile::FullDiskPolicy policy,
                         std::chrono::nanoseconds slice_interval)
    : path_(path), policy_(policy), file_(path, O_RDWR | O_CREAT, policy), writer_(file_, slice_interval) {
  // Truncating an empty file would free the blocks that it has from the reserve.
  if (file_.get_size() > 0) std::filesystem::resize_file(path, 0);
  if (is_table_path(path)) checksums_.emplace();
}

void TableWriter::append_bytes(std::string_view bytes) {
  writer_.append_bytes(bytes);
  if (checksums_) checksums_->append_bytes(bytes);
}

void TableWriter::sync_data() const {
  // A table with corrupt metadata fails at its first open.
  if (const auto metadata = checksums_ ? read_table_metadata(file_) : std::nullopt)
    checksums_->store_checksums(path_, metadata->get_table_id(), policy_);
  file_.sync_data();
}

}  // namespace fieldlock
