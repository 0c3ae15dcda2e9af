#pragma once

#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "server/maintenance/image_queries.h"
#include "server/storage/store_view.h"

namespace fieldlock {

/// Blocks.
[[nodiscard]] std::optional<std::string> find_value(const PairSource& rows, std::string_view key);

/// The net effect of change batches, in key order.
class ChangeSet {
 public:
  ChangeSet() = default;
  explicit ChangeSet(std::span<const SharedBytes> payloads);

  /// Scans `base` as it is after the changes.
  void scan(const PairSource& base, std::string_view begin, std::string_view end,
            PairSource::Visitor visit) const;

 private:
  struct Slot {
    std::size_t offset = 0;
    std::uint32_t key_size = 0;
    std::optional<std::uint32_t> value_size;  ///< Absent for an erased key.
  };

  [[nodiscard]] std::string_view get_key(const Slot& slot) const {
    return std::string_view{bytes_}.substr(slot.offset, slot.key_size);
  }

  // Two buffers, because the event loop frees them.
  std::string bytes_;
  std::vector<Slot> slots_;
};

/// The rows of `base` after `changes`. Both must outlive it.
class ChangedRows final : public PairSource {
 public:
  ChangedRows(const PairSource& base, const ChangeSet& changes) : base_(base), changes_(changes) {}

  void scan(std::string_view begin, std::string_view end, Visitor visit) const override {
    changes_.scan(base_, begin, end, visit);
  }

 private:
  const PairSource& base_;
  const ChangeSet& changes_;
};

/// One replica's rows at a cut: a StoreView, and the log entries from there to the cut. Thread-safe.
class ShardImage {
 public:
  explicit ShardImage(std::vector<SharedBytes> log_payloads) : log_payloads_(std::move(log_payloads)) {}

  /// Returns the encoded Result of `query`. The notes of the first resolved query decide the transactions.
  [[nodiscard]] std::string run_query(const ImageQuery& query, bool is_resolved,
                                      const PairSource& stored_rows, const ImageContext& context);

 private:
  std::vector<SharedBytes> log_payloads_;
  std::once_flag log_flag_;
  ChangeSet log_changes_;
  std::once_flag resolution_flag_;
  ChangeSet resolution_changes_;
};

}  // namespace fieldlock
