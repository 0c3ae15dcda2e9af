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
/// the token that they have then. Without `is_required`, it fails while their disks are critical.
[[nodiscard]] OrError<DirectoryToken> replace_token(const std::filesystem::path& directory,
                                                    const DirectoryToken& previous_token,
                                                    ContentCaller& caller, bool is_required = false);

}  // namespace fieldlock::mount
