#include "common/protocol/addressed_inodes.h"

#include "common/base/overloaded.h"

namespace fieldlock {
namespace {

AddressedInodes list_inodes(const Mutation& mutation) {
  if (mutation.target.name.empty()) {
    // A client must be able to release its lock on an inode that it can no longer reach.
    if (std::holds_alternative<UnlockOperation>(mutation.operation)) return {};
    // A write lease is the permission for its publications and its release.
    const auto* content = std::get_if<ContentOperation>(&mutation.operation);
    if (content != nullptr && is_holder_step(content->step)) return {};
  }
  if (const auto* link = std::get_if<LinkOperation>(&mutation.operation))
    return {mutation.target.inode, link->inode};
  if (const auto* rename = std::get_if<RenameOperation>(&mutation.operation))
    return {mutation.target.inode, rename->destination.inode};
  return {mutation.target.inode};
}

AddressedInodes list_inodes(const FileLockCall& call) {
  if (const auto* query = std::get_if<FileLockQuery>(&call.request)) return {query->file.inode};
  AddressedInodes inodes;
  if (const auto* batch = std::get_if<FileLockBatch>(&call.request)) {
    for (const FileLockChange& change : batch->changes) {
      if (change.access) inodes.push_back(change.file.inode);
    }
  }
  return inodes;
}

/// The other requests need the write lease, or concern no single file.
AddressedInodes list_inodes(const FileCall& call) {
  if (const auto* read = std::get_if<MapRead>(&call.request)) return {read->inode};
  if (const auto* flush = std::get_if<FlushRequest>(&call.request)) return {flush->inode};
  return {};
}

}  // namespace

AddressedInodes list_addressed_inodes(const CallBody& body) {
  return std::visit(Overloaded{[](const Mutation& mutation) { return list_inodes(mutation); },
                               [](const FileLockCall& call) { return list_inodes(call); },
                               [](const FileCall& call) { return list_inodes(call); },
                               [](const ReadCall& call) { return AddressedInodes{call.target.inode}; },
                               [](const ListCall& call) { return AddressedInodes{call.directory}; },
                               [](const TotalsCall& call) { return AddressedInodes{call.directory}; },
                               [](const QuotaCall& call) { return AddressedInodes{call.inode}; },
                               [](const LocateCall& call) { return AddressedInodes{call.inode}; },
                               [](const auto& /*call*/) { return AddressedInodes{}; }},
                    body);
}

}  // namespace fieldlock
