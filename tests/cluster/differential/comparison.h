#pragma once

#include <cstdint>
#include <filesystem>

#include "fieldlock/client.h"

namespace fieldlock::differential {

inline constexpr std::uint32_t server_count = 3;

enum class CallMix : std::uint8_t { standard, with_acls };

/// A way to reach an empty cluster of `server_count` servers.
class Subject {
 public:
  virtual ~Subject() = default;

  /// A listing is complete.
  [[nodiscard]] virtual Result<AnyReply> execute(const AnyRequest& request,
                                                 const Credentials& credentials) = 0;

  /// Returns whether a request can name an inode by its number.
  [[nodiscard]] virtual bool has_handles() const { return true; }
};

/// Applies seeded random calls to `subject` and to the new local directory `root`, and fails the test for
/// each result that differs. DIFFERENTIAL_SEED=N adds N to `seed_index`.
void compare_with_kernel(Subject& subject, const std::filesystem::path& root, int seed_index,
                         CallMix mix = CallMix::standard);

}  // namespace fieldlock::differential
