#pragma once

#include <deque>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/overloaded.h"
#include "common/protocol/client_messages.h"
#include "common/protocol/cluster_map.h"
#include "common/protocol/permissions.h"

namespace fieldlock::client {

/// Answers reads from a tree that the test builds, and mutations from a script. It records what it receives.
class ScriptedServer {
 public:
  static constexpr std::uint64_t name_hash_seed = 77;
  static constexpr Duration lease_duration = 1500ms;

  ScriptedServer() { inodes[root_inode] = make_value(root_inode, root_inode, FileType::directory, 0755); }

  InodeId add_inode(InodeId parent, const std::string& name, FileType type, std::uint16_t mode = 0755) {
    const InodeId inode{++last_inode_};
    inodes[inode] = make_value(inode, parent, type, mode);
    names[{parent, name}] = inode;
    return inode;
  }

  InodeId add_symlink(InodeId parent, const std::string& name, std::string target) {
    const InodeId inode = add_inode(parent, name, FileType::symlink, 0777);
    inodes[inode].link_target = std::move(target);
    return inode;
  }

  static GrantKey get_name_key(InodeId directory, std::string_view name) {
    return GrantKey::for_name(directory, hash_name(name_hash_seed, directory, name));
  }

  /// Returns the frame that answers `frame`, which may be empty.
  std::string answer_frame(std::string_view frame, bool is_connected = true) {
    std::string output;
    const auto reply = [&](const ServerMessage& message) { append_encoded(output, message); };
    for (Decoder decoder{frame}; !decoder.is_at_end();) {
      ClientMessage message;
      check(decoder.read(message), "the client's frame is well-formed");
      std::visit(Overloaded{
                     [&](const Hello&) { reply(Welcome{name_hash_seed, lease_duration, request_epoch}); },
                     [&](const RenewLease& renewal) {
                       ++renewal_count;
                       reply(LeaseUpdate{renewal.sent_time, lease_duration, lease_epoch, request_epoch,
                                         is_connected});
                     },
                     [&](const Call& call) {
                       calls.push_back(call);
                       if (!is_withholding_results) reply(answer_call(call));
                     },
                     [&](const RevokeAcknowledgement& acknowledgement) {
                       acknowledged_sequence = acknowledgement.revoke_sequence;
                     },
                     [&](const ResultRelease& release) { releases.push_back(release); },
                     [&](const GrantReturn& grant_return) {
                       std::ranges::copy(grant_return.keys, std::back_inserter(returned_keys));
                     },
                     [&](const Goodbye&) { ++goodbye_count; },
                     [](const ReleaseName&) {},
                     [](const Receipt&) {},
                     [](const SelectVersion&) {},
                     [](const JobName&) {},
                 },
                 message);
    }
    return output;
  }

  CallResult answer_call(const Call& call) {
    if (const auto* read = std::get_if<ReadCall>(&call.body)) return {call.call_id, answer_read(*read)};
    if (const auto* list = std::get_if<ListCall>(&call.body)) {
      return {call.call_id, ListPage{.next = {{list->cursor.front().name_hash + 1, "\xff name"}}}};
    }
    if (!std::holds_alternative<Mutation>(call.body)) return {call.call_id, status};
    MutationResult result;
    if (!mutation_results.empty()) {
      result = mutation_results.front();
      mutation_results.pop_front();
    }
    return {call.call_id, result};
  }

  [[nodiscard]] std::vector<Mutation> get_mutations() const {
    std::vector<Mutation> mutations;
    for (const Call& call : calls) {
      if (const auto* mutation = std::get_if<Mutation>(&call.body)) mutations.push_back(*mutation);
    }
    return mutations;
  }

  std::map<InodeId, InodeValue> inodes;
  std::map<std::pair<InodeId, std::string>, InodeId> names;
  std::deque<MutationResult> mutation_results;  ///< When it is empty, a mutation succeeds.
  StatusResult status{.is_up = true, .lease_ms = 1500};
  bool is_granting = true;
  bool is_withholding_results = false;
  std::uint32_t request_epoch = 1;
  std::uint64_t lease_epoch = 0;

  std::vector<Call> calls;
  std::size_t renewal_count = 0;
  std::vector<ResultRelease> releases;
  std::vector<GrantKey> returned_keys;
  std::size_t goodbye_count = 0;
  std::uint64_t acknowledged_sequence = 0;

 private:
  static InodeValue make_value(InodeId inode, InodeId parent, FileType type, std::uint16_t mode) {
    InodeValue value{{inode, type, OwnershipGroup{.mode = mode}, LinkGroup{1, parent}, XattrGroup{},
                      SizeGroup{}, DirstatGroup{}}};
    value.xattrs.emplace();
    return value;
  }

  [[nodiscard]] InodeValue select_groups(InodeId inode, Selection selection) const {
    const InodeValue& stored = inodes.at(inode);
    InodeValue value{{inode, stored.attributes.type}, stored.link_target};
    const Groups groups = selection.groups & get_applicable_groups(stored.attributes.type);
    value.attributes.copy_groups(stored.attributes, groups);
    if (selection.with_xattrs) value.xattrs = stored.xattrs;
    if (is_granting) value.granted = groups & Groups::simple;
    return value;
  }

  [[nodiscard]] ReadResult answer_read(const ReadCall& read) const {
    ReadResult result = answer_first_step(read);
    std::optional<InodeValue> previous = result.value;
    for (const PathStep& step : read.further_steps) {
      if (!previous || previous->attributes.type != FileType::directory) break;
      const ReadResult next =
          answer_first_step({read.credentials, {previous->attributes.inode, step.name}, step.selection});
      result.further_results.push_back({next.status, next.is_name_granted, next.value});
      previous = next.value;
    }
    return result;
  }

  [[nodiscard]] ReadResult answer_first_step(const ReadCall& read) const {
    const auto& [inode, name] = read.target;
    if (!inodes.contains(inode)) return {Status::stale};
    if (name.empty()) return {.value = select_groups(inode, read.selection)};
    const Attributes& directory = inodes.at(inode).attributes;
    if (directory.type != FileType::directory) return {Status::not_directory};
    if (!has_access(read.credentials, directory.type, *directory.ownership, execute_access)) {
      return {Status::access_denied};
    }
    ReadResult result{.status = Status::not_found, .is_name_granted = is_granting};
    if (read.with_directory_ownership) result.directory = select_groups(inode, {Groups::ownership});
    if (const auto binding = names.find({inode, name}); binding != names.end()) {
      result.status = Status::ok;
      result.value = select_groups(binding->second, read.selection);
    }
    return result;
  }

  std::uint64_t last_inode_ = 1;
};

}  // namespace fieldlock::client
