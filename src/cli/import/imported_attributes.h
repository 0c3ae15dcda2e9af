#pragma once

#include <functional>

#include "cli/import/source_tree.h"

namespace fieldlock::cli {

/// Returns the attributes of `source`, without those that `credentials` cannot give to the copy or that the
/// cluster cannot store. It passes each omission to `report_error`. The result permits nobody more than the
/// source does.
[[nodiscard]] Result<ImportedAttributes> read_imported_attributes(
    const SourceInode& source, const Credentials& credentials,
    const std::function<void(const Error&)>& report_error);

}  // namespace fieldlock::cli
