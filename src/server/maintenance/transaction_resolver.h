#pragma once

#include <vector>

#include "server/maintenance/image_queries.h"
#include "server/storage/store_view.h"

namespace fieldlock {

/// Returns the change batches that apply the transactions which `rows` hold as prepared and the notes list as
/// committed. The others have no effect in the cut. Blocks.
[[nodiscard]] std::vector<SharedBytes> resolve_transactions(const PairSource& rows,
                                                            const ImageContext& context);

}  // namespace fieldlock
