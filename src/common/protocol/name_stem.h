#pragma once

#include <string_view>

namespace fieldlock {

/// With NameHashVersion::stem, this many leading bits of a name's hash come from its stem.
inline constexpr unsigned stem_hash_bit_count = 10;

/// Returns `name` without leading dots and without the markers that tools add to a file that they will
/// rename. A stem is its own stem. The rule is part of the stored format: a change needs a new
/// NameHashVersion.
[[nodiscard]] std::string_view find_stem(std::string_view name);

}  // namespace fieldlock
