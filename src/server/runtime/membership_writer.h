#pragma once

#include <filesystem>
#include <thread>

#include "common/net/event_loop.h"
#include "server/replication/membership_store.h"

namespace fieldlock {

/// Writes the membership file on a thread of its own, so that a slow sync delays no heartbeat.
class MembershipWriter final : public MembershipStore {
 public:
  MembershipWriter(EventLoop& loop, std::filesystem::path directory, std::uint64_t name_hash_seed)
      : loop_(loop), directory_(std::move(directory)), name_hash_seed_(name_hash_seed) {}

  void write_membership(const Membership& membership, Action on_durable) override;

 private:
  EventLoop& loop_;
  std::filesystem::path directory_;
  std::uint64_t name_hash_seed_;
  std::jthread thread_;
};

}  // namespace fieldlock
