#pragma once

#include <filesystem>
#include <memory>

#include "contents/store/backends/store_backend.h"

namespace fieldlock {

/// Returns the directory that has the objects of a directory store. No request creates it, so a store whose
/// file system is not mounted is unavailable, and not empty.
[[nodiscard]] inline std::filesystem::path get_object_directory(
    const std::filesystem::path& store_directory) {
  return store_directory / "objects";
}

/// Returns a store whose objects are the files below `directory`.
[[nodiscard]] std::shared_ptr<StoreBackend> open_directory_backend(const std::filesystem::path& directory);

}  // namespace fieldlock
