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

std::uint64_t compute_checksum(const Membership& membership, std::uint32_t version,
                               const ServerConfig& config, bool has_cluster_id) {
  const std::string bytes = encode(membership, version) + (has_cluster_id ? config.cluster_id : "");
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), config.cluster_map.name_hash_seed);
}

std::optional<Membership> parse_file(std::string_view bytes, const ServerConfig& config,
                                     bool has_cluster_id) {
  for (const std::uint32_t version : stored_membership_versions) {
    const auto file = decode<MembershipFile>(bytes, version);
    if (file && file->checksum == compute_checksum(file->membership, version, config, has_cluster_id))
      return file->membership;
  }
  return std::nullopt;
}

}  // namespace

std::filesystem::path get_membership_path(const std::filesystem::path& directory) {
  return directory / "membership";
}

OrError<ClusterMap> read_current_map(const std::filesystem::path& directory, const ServerConfig& config) {
  const std::filesystem::path path = get_membership_path(directory);
  ClusterMap map = config.cluster_map;
  if (!is_present(path)) return map;
  const auto contents = read_file(path);
  if (!contents) return std::unexpected(contents.error());
  std::optional<Membership> membership = parse_file(*contents, config, true);
  if (!membership) membership = parse_file(*contents, config, false);
  if (!membership || !membership->is_valid()) {
    return make_failure(
        "{} is damaged or belongs to another cluster; replace it with that of a running server",
        path.string());
  }
  map.set_membership(std::move(*membership));
  return map;
}

bool lacks_cluster_id(const std::filesystem::path& directory, const ServerConfig& config) {
  const auto contents = read_file(get_membership_path(directory));
  return contents && parse_file(*contents, config, false);
}

OrError<> write_membership_file(const std::filesystem::path& directory, const ServerConfig& config,
                                const Membership& membership) {
  const std::uint32_t version = stored_membership_versions.front();
  const MembershipFile file{membership, compute_checksum(membership, version, config, true)};
  return replace_file(get_membership_path(directory), encode(file, version), public_file_mode);
}

}  // namespace fieldlock
