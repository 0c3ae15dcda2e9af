#pragma once

// The empty files by which a data directory shows that it has the servers' DirectoryToken. A block-level
// clone lacks the tokens that were made after it.

#include <filesystem>

#include "common/net/or_error.h"
#include "common/protocol/content_calls.h"

namespace fieldlock::mount {

class ContentCaller;

/// Returns whether `directory` is the copy in which `token` was made, or `token` is none.
[[nodiscard]] OrError<bool> has_token(const std::filesystem::path& directory, const DirectoryToken& token);

/// Makes a new token in `directory`, and gives it to the servers if they still have `previous_token`. Returns
/// the token that they have then. It fails while their disks are critical.
[[nodiscard]] OrError<DirectoryToken> replace_token(const std::filesystem::path& directory,
                                                    const DirectoryToken& previous_token,
                                                    ContentCaller& caller);

/// Gives the servers a new token of `directory`, whichever copy has made their current one.
/// `previous_token` may be out of date.
[[nodiscard]] OrError<> force_new_token(const std::filesystem::path& directory, DirectoryToken previous_token,
                                        ContentCaller& caller);

/// Fails if a change of `directory` would block.
[[nodiscard]] OrError<> check_not_frozen(const std::filesystem::path& directory);

}  // namespace fieldlock::mount
