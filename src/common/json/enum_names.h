#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "fieldlock/client.h"

namespace fieldlock {

template <class Enum>
using EnumName = std::pair<Enum, std::string_view>;

/// The names of an enum's values in JSON and on the command line.
template <class Enum>
inline constexpr auto enum_names = nullptr;

template <>
inline constexpr auto enum_names<FileType> =
    std::to_array<EnumName<FileType>>({{FileType::file, "file"},
                                       {FileType::directory, "directory"},
                                       {FileType::symlink, "symlink"},
                                       {FileType::fifo, "fifo"},
                                       {FileType::socket, "socket"},
                                       {FileType::character_device, "character_device"},
                                       {FileType::block_device, "block_device"}});

template <>
inline constexpr auto enum_names<Groups> = std::to_array<EnumName<Groups>>({{Groups::link, "link"},
                                                                            {Groups::ownership, "ownership"},
                                                                            {Groups::xattr, "xattr"},
                                                                            {Groups::size, "size"},
                                                                            {Groups::dirstat, "dirstat"}});

template <>
inline constexpr auto enum_names<XattrCondition> = std::to_array<EnumName<XattrCondition>>(
    {{XattrCondition::any, "any"}, {XattrCondition::create, "create"}, {XattrCondition::replace, "replace"}});

template <>
inline constexpr auto enum_names<AclKind> =
    std::to_array<EnumName<AclKind>>({{AclKind::access, "access"}, {AclKind::default_acl, "default"}});

template <>
inline constexpr auto enum_names<ServerState> =
    std::to_array<EnumName<ServerState>>({{ServerState::up, "up"},
                                          {ServerState::catching_up, "catching_up"},
                                          {ServerState::down, "down"},
                                          {ServerState::drained, "drained"},
                                          {ServerState::removed, "removed"}});

template <class Enum>
concept NamedEnum = requires { enum_names<Enum>.size(); };

template <NamedEnum Enum>
constexpr std::string_view get_enum_name(Enum value) {
  for (const auto& [candidate, name] : enum_names<Enum>) {
    if (candidate == value) return name;
  }
  return {};
}

template <NamedEnum Enum>
constexpr std::optional<Enum> parse_enum_name(std::string_view name) {
  for (const auto& [value, candidate] : enum_names<Enum>) {
    if (candidate == name) return value;
  }
  return std::nullopt;
}

/// Returns the names for an error message, separated by commas.
template <NamedEnum Enum>
std::string join_enum_names() {
  std::string text;
  for (const auto& [value, name] : enum_names<Enum>) text.append(text.empty() ? "" : ", ").append(name);
  return text;
}

}  // namespace fieldlock
