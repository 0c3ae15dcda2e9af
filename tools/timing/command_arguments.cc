#include <fmt/format.h>

#include "common/base/overloaded.h"
#include "common/json/call_json.h"
#include "timing/drivers.h"

namespace fieldlock::timing {
namespace {

using Arguments = std::vector<std::string>;

Arguments append_groups(Arguments arguments, Groups groups) {
  if (groups == Groups::none) return arguments;
  arguments.emplace_back(groups == Groups::all ? "--groups=link,ownership,xattr,size,dirstat"
                                               : "--groups=link,ownership,xattr,size");
  return arguments;
}

}  // namespace

Arguments make_command_arguments(const AnyRequest& request) {
  const std::string name{get_operation_name(request)};
  const std::string path = std::visit([](const auto& typed) { return typed.location.path; }, request);
  return std::visit(
      Overloaded{
          [&](const Symlink& symlink) { return Arguments{name, symlink.target, path}; },
          [&](const Chmod& chmod) { return Arguments{name, fmt::format("{:o}", chmod.mode), path}; },
          [&](const Chown& chown) {
            return Arguments{name, fmt::format(":{}", chown.gid.value_or(0)), path};
          },
          [&](const SetSize& set_size) { return Arguments{name, path, std::to_string(set_size.size)}; },
          [&](const SetTimes& /*set_times*/) { return Arguments{name, path, "--mtime-ns=now"}; },
          [&](const SetXattr& set_xattr) { return Arguments{name, path, set_xattr.name, set_xattr.value}; },
          [&](const Access& access) { return Arguments{name, path, fmt::format("--mask={}", access.mask)}; },
          [&](const Stat& stat) { return append_groups({name, path}, stat.groups); },
          [&](const List& list) {
            return append_groups({name, path, fmt::format("--limit={}", list.limit)}, list.groups);
          },
          [&](const auto& other) {
            Arguments arguments{name, path};
            if constexpr (requires { other.new_location; }) arguments.push_back(other.new_location.path);
            if constexpr (requires { other.name; }) arguments.push_back(other.name);
            return arguments;
          },
      },
      request);
}

}  // namespace fieldlock::timing
