#include "client/handle_signatures.h"

#include <algorithm>

#include "client/saved_session.h"
#include "common/protocol/addressed_inodes.h"
#include "common/protocol/permissions.h"

namespace fieldlock::client {

auto HandleSignatures::find_macs(InodeId inode, bool should_add) -> Macs* {
  if (const auto retained = retained_.find(inode); retained != retained_.end()) return &retained->second.macs;
  if (const auto recent = recent_.find(inode); recent != recent_.end()) return &recent->second;
  const auto older = older_.find(inode);
  if (older == older_.end() && !should_add) return nullptr;
  const Macs macs = older != older_.end() ? older->second : Macs{};
  if (recent_.size() >= min_kept_count_) older_ = std::exchange(recent_, {});
  return &(recent_[inode] = macs);
}

void HandleSignatures::record_handles(const std::vector<SignedHandle>& handles) {
  if (handles.empty()) return;
  const std::scoped_lock lock{mutex_};
  has_signatures_ = true;
  for (const SignedHandle& handle : handles) {
    find_macs(handle.inode, /*should_add=*/true)
        ->at((handle.access_mask & (read_access | write_access)) / write_access) = handle.mac;
  }
}

void HandleSignatures::attach_handles(Call& call) {
  if (!has_signatures_) return;
  call.handles.clear();
  const std::scoped_lock lock{mutex_};
  for (const InodeId inode : list_addressed_inodes(call.body)) {
    const Macs* macs = find_macs(inode, /*should_add=*/false);
    if (macs == nullptr) continue;
    const bool is_open = retained_.contains(inode);
    // Any one proves the lookup. Only an open file needs its access too, which two may hold together.
    std::size_t attached_bits = 0;
    for (std::size_t index = macs->size(); index-- != 0;) {
      const bool has_handle = !call.handles.empty() && call.handles.back().inode == inode;
      if (macs->at(index) == 0 || (has_handle && (!is_open || (index & ~attached_bits) == 0))) continue;
      call.handles.push_back(
          {inode, static_cast<std::uint8_t>(index * write_access), macs->at(index), is_open});
      attached_bits |= index;
    }
  }
}

void HandleSignatures::retain_handle(InodeId inode) {
  const std::scoped_lock lock{mutex_};
  const Macs* found = find_macs(inode, /*should_add=*/false);
  const Macs macs = found != nullptr ? *found : Macs{};
  ++retained_.try_emplace(inode, RetainedHandle{macs}).first->second.reference_count;
}

void HandleSignatures::release_handle(InodeId inode) {
  const std::scoped_lock lock{mutex_};
  const auto retained = retained_.find(inode);
  if (--retained->second.reference_count != 0) return;
  const Macs macs = retained->second.macs;
  retained_.erase(retained);
  if (macs != Macs{}) *find_macs(inode, /*should_add=*/true) = macs;
}

std::vector<SavedSignatures> HandleSignatures::save_state() {
  std::vector<SavedSignatures> saved;
  const auto add_entry = [&](InodeId inode, const Macs& macs) {
    saved.push_back({inode, {macs.begin(), macs.end()}});
  };
  // Later entries replace earlier ones.
  const std::scoped_lock lock{mutex_};
  for (const auto& [inode, macs] : older_) add_entry(inode, macs);
  for (const auto& [inode, macs] : recent_) add_entry(inode, macs);
  for (const auto& [inode, handle] : retained_) add_entry(inode, handle.macs);
  return saved;
}

void HandleSignatures::restore_state(const std::vector<SavedSignatures>& saved) {
  const std::scoped_lock lock{mutex_};
  if (!saved.empty()) has_signatures_ = true;
  for (const auto& [inode, saved_macs] : saved) {
    Macs& macs = *find_macs(inode, /*should_add=*/true);
    std::copy_n(saved_macs.begin(), std::min(saved_macs.size(), macs.size()), macs.begin());
  }
}

}  // namespace fieldlock::client
