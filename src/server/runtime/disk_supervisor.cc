#include "server/runtime/disk_supervisor.h"

#include <utility>

#include "server/runtime/log.h"

namespace fieldlock {
namespace {

std::string_view get_space_warning(const StorageStatus& status) {
  if (status.is_out_of_space) return "too few servers have disk space; refusing growth with ENOSPC";
  if (status.is_disk_full) return "the disk is full; this server leads no shards if another can";
  return status.is_disk_low ? "disk space is low" : "";
}

}  // namespace

DiskSupervisor::DiskSupervisor(Scheduler& scheduler, const DataDirectory& data_directory, bool is_rebuilding,
                               std::function<Status()> get_status)
    : scheduler_(scheduler),
      data_directory_(data_directory),
      get_status_(std::move(get_status)),
      is_rebuilding_(is_rebuilding) {
  poll_status();
}

void DiskSupervisor::poll_status() {
  // Until a finished rebuild is recorded, a restart makes the server count as rebuilding again.
  timer_ = Timer{scheduler_, is_rebuilding_ ? 20ms : 1000ms, [this] { poll_status(); }};
  const Status status = get_status_();
  const std::string_view warning = get_space_warning(status.storage);
  if (std::exchange(logged_warning_, warning) != warning) {
    if (warning.empty()) {
      log_info("disk space is sufficient again");
    } else {
      log_warning(warning);
    }
  }
  // The rebuild may need the space of the damaged files. The leaders have every committed entry.
  if (status.storage.is_disk_low && !status.has_leaderless_shard && (is_rebuilding_ || must_retry_finish_) &&
      !std::exchange(has_deleted_files_for_rebuild_, true))
    thread_.submit([this] { data_directory_.delete_damaged_files_for_rebuild(); });
  if (!status.is_confirmed) return;
  if (std::exchange(is_rebuilding_, false) || must_retry_finish_.exchange(false))
    thread_.submit([this] { finish_rebuild(); });
  if (status.storage.is_disk_low && !std::exchange(has_deleted_replaced_files_, true))
    thread_.submit([this] { data_directory_.delete_replaced_files(); });
}

void DiskSupervisor::finish_rebuild() {
  const OrError<> finished = data_directory_.finish_rebuild();
  if (finished) return;
  if (!std::exchange(has_logged_finish_error_, true)) log_warning(finished.error() + "; retrying");
  must_retry_finish_ = true;
}

}  // namespace fieldlock
