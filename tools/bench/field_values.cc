#include "bench/field_values.h"

#include <fmt/format.h>

#include <charconv>

namespace fieldlock::bench {
namespace {

constexpr std::uint32_t mode_modulus = 64;

std::uint32_t get_initial_mode(FileType type) { return type == FileType::directory ? 0777 : 0644; }
std::uint32_t get_mode_shift(FileType type) { return type == FileType::directory ? 3 : 0; }

}  // namespace

std::uint32_t encode_mode(FileType type, std::uint32_t version) {
  return get_initial_mode(type) ^ ((version % mode_modulus) << get_mode_shift(type));
}

Violation check_groups(const Attributes& observed, Groups requested) {
  const Groups missing = (requested & get_applicable_groups(observed.type)) - observed.get_groups();
  return missing == Groups::none ? Violation{} : "the reply lacks a requested group";
}

Violation check_ownership(const InodeVersions& versions, const VersionFloors& floors, FileType type,
                          Owner creator, const OwnershipGroup& observed) {
  const std::uint32_t mode_code =
      ((observed.mode ^ get_initial_mode(type)) >> get_mode_shift(type)) % mode_modulus;
  if (encode_mode(type, mode_code) != observed.mode)
    return fmt::format("mode {:o} was never written", observed.mode);
  if (observed.gid != creator.gid || (observed.uid != creator.uid && observed.uid <= first_versioned_uid)) {
    return fmt::format("owner {}:{} was never written", observed.uid, observed.gid);
  }
  if (Violation violation = versions.check_read(Field::mode, floors, mode_code, mode_modulus))
    return violation;
  const std::uint32_t owner_version = observed.uid == creator.uid ? 0 : observed.uid - first_versioned_uid;
  return versions.check_read(Field::owner, floors, owner_version, no_version_modulus);
}

Violation check_xattr(const InodeVersions& versions, const VersionFloors& floors,
                      std::optional<std::string_view> observed) {
  std::uint32_t version = 0;
  if (observed &&
      (std::from_chars(observed->begin(), observed->end(), version).ptr != observed->end() || version == 0)) {
    return fmt::format("xattr value {:?} was never written", *observed);
  }
  return versions.check_read(Field::xattr, floors, version, no_version_modulus);
}

}  // namespace fieldlock::bench
