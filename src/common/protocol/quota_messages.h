#pragma once

// Requests to authorities on quotas and usage. docs/design/quotas.md describes the protocol.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/protocol/usage.h"
#include "fieldlock/status.h"

namespace fieldlock {

/// Its authority is the quota manager, which stores the limits and distributes the allowances.
inline constexpr ShardId quota_manager_shard = get_home_shard(root_inode);

enum class QuotaState : std::uint8_t {
  counting,  ///< Some directories may lack the tag.
  enforced,
  removed,  ///< Some shards may still have its usage.
  last = removed,
};

struct QuotaDefinition {
  QuotaId id{};
  InodeId directory{};
  std::optional<std::uint64_t> file_limit;
  std::optional<std::uint64_t> byte_limit;
  QuotaState state = QuotaState::counting;
};

struct QuotaAmount {
  QuotaId quota{};
  Usage amount;
  bool operator==(const QuotaAmount&) const = default;
};

// The manager answers these three.

/// The limits are as in SetQuota. It is answered when all shards enforce the change.
struct QuotaChange {
  using Reply = Status;
  InodeId directory{};
  std::optional<std::uint64_t> file_limit;
  std::optional<std::uint64_t> byte_limit;
  bool should_remove = false;
  std::uint64_t change_id = 0;  ///< Unless it is zero, only the first change with it applies.
  /// The directory is gone. The reply is Status::ok if a copy has applied, and else Status::stale.
  bool is_stale = false;
};

/// Omits removed quotas.
struct DefinitionsRead {
  using Reply = std::vector<QuotaDefinition>;
  QuotaIds quotas;  ///< Empty: all.
};

/// Answered after a round that has started since its arrival, with what remained of each limit in that round.
struct AllowanceRequest {
  using Reply = std::vector<QuotaAmount>;
  QuotaIds quotas;
};

// Every shard answers these.

/// Identifies the latest AllowanceRecall that a shard has answered.
struct RecallToken {
  Term term{};
  std::uint64_t number = 0;
  bool operator==(const RecallToken&) const = default;
};

struct AllowanceReport {
  Usage usage;
  Usage held;                ///< Allowance and reservations, by which `usage` can still grow.
  Usage demand;              ///< The recent growth.
  std::vector<Usage> needs;  ///< Of the oldest mutations that wait for allowance.
};

struct RecallReply {
  RecallToken token;
  std::vector<AllowanceReport> reports;  ///< One for each item.
};

/// The first half of a round. The shard gives up half of each allowance, and answers with committed usage.
struct AllowanceRecall {
  using Reply = RecallReply;
  struct Item {
    QuotaId quota{};
    bool is_total = false;  ///< The shard gives up the whole allowance.
  };
  std::vector<Item> items;
};

/// The second half. It applies at most once, and only while `token` is the latest. Answered with whether it
/// has applied, after the commit.
struct AllowanceGrant {
  using Reply = bool;
  struct Item {
    QuotaId quota{};
    std::optional<Usage> increase;  ///< Absent: the quota is removed. Otherwise the shard counts it from now.
  };
  RecallToken token;
  std::vector<Item> items;
};

/// Includes every change that was acknowledged before it.
struct QuotaUsageRead {
  using Reply = std::vector<Usage>;
  QuotaIds quotas;
};

struct OwnerUsagePage {
  struct Row {
    Owner owner;
    Usage usage;
  };
  std::vector<Row> rows;
  std::optional<Owner> next;
  bool is_counting = false;
};

/// Includes every change that was acknowledged before it.
struct OwnerUsageRead {
  using Reply = OwnerUsagePage;
  Owner first;
};

struct InodePlacement {
  Status status = Status::ok;
  FileType type = FileType::file;
  InodeId parent{};
  std::string name;  ///< Of a directory.
  QuotaIds quotas;   ///< Of a directory.
};

/// For the home shard of `inode`.
struct PlacementRead {
  using Reply = InodePlacement;
  InodeId inode{};
};

struct ShardQuotaResult {
  std::variant<Status, std::vector<QuotaDefinition>, std::vector<QuotaAmount>, RecallReply, bool,
               std::vector<Usage>, OwnerUsagePage, InodePlacement>
      reply;
};

struct ShardQuotaCall {
  using Result = ShardQuotaResult;
  std::variant<QuotaChange, DefinitionsRead, AllowanceRequest, AllowanceRecall, AllowanceGrant,
               QuotaUsageRead, OwnerUsageRead, PlacementRead>
      request;
};

}  // namespace fieldlock
