#include "common/config/membership_file.h"

#include <xxhash.h>

#include "common/base/codec.h"
#include "common/config/files.h"

namespace fieldlock {
namespace {

struct MembershipFile {
  Membership membership;
  std::uint64_t checksum = 0;
};

std::uint64_t compute_checksum(const Membership& membership, std::uint64_t name_hash_seed) {
  const std::string bytes = encode(membership);
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), name_hash_seed);
}

}  // namespace

std::filesystem::path get_membership_path(const std::filesystem::path& directory) {
  return directory / "membership";
}

OrError<ClusterMap> read_current_map(const std::filesystem::path& directory, ClusterMap initial_map) {
  const std::filesystem::path path = get_membership_path(directory);
  if (!is_present(path)) return initial_map;
  const auto contents = read_file(path);
  if (!contents) return std::unexpected(contents.error());
  auto file = decode<MembershipFile>(*contents);
  if (!file || file->checksum != compute_checksum(file->membership, initial_map.name_hash_seed) ||
      !file->membership.is_valid()) {
    return make_failure(
        "{} is damaged or belongs to another cluster; replace it with that of a running server",
        path.string());
  }
  initial_map.set_membership(std::move(file->membership));
  return initial_map;
}

OrError<> write_membership_file(const std::filesystem::path& directory, std::uint64_t name_hash_seed,
                                const Membership& membership) {
  return replace_file(get_membership_path(directory),
                      encode(MembershipFile{membership, compute_checksum(membership, name_hash_seed)}),
                      public_file_mode);
}

}  // namespace fieldlock
