#pragma once

#include <cstdint>
#include <string_view>

namespace fieldlock::mount {

/// Why the kernel has sent a getattr or a lookup. The requests themselves do not show that.
enum class CallSite : std::uint8_t {
  unknown,
  other,  ///< A stat or a lookup.
  // The rest are permission checks, which use only the mode and the owner.
  other_check,
  open_check,  ///< By an open itself, after its walk.
  chdir_check,
  path_walk,     ///< Of a directory on the path of another call than a rename.
  rename_walk,   ///< Of a directory on either path of a rename.
  rename_check,  ///< In a rename, after its lookups.
};

[[nodiscard]] constexpr bool is_permission_check(CallSite site) { return site >= CallSite::other_check; }

/// `stack` is the text of /proc/TID/stack. It is no stable interface, so each result that saves a call needs
/// a positive match.
[[nodiscard]] CallSite parse_call_site(std::string_view stack);

}  // namespace fieldlock::mount
