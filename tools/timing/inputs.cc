#include "timing/inputs.h"

#include <fmt/format.h>

#include <numeric>

namespace fieldlock::timing {
namespace {

constexpr std::uint32_t user_id = 1000;
constexpr std::size_t deep_path_depth = 200;
constexpr std::size_t max_page_count = 256;

/// Yields `prefix`, followed by the index with at least `digit_count` digits.
struct Names {
  std::string prefix;
  std::size_t digit_count = 1;
  std::string operator()(std::size_t index) const {
    return fmt::format("{}{:0{}}", prefix, index, digit_count);
  }
};

/// Returns a factory of `Request{names(index), arguments...}`.
template <class Request>
RequestFactory address_each(const Names& names, const auto&... arguments) {
  return [=](std::size_t index) { return Request{names(index), arguments...}; };
}

template <class Request>
RequestFactory address_pairs(const Names& names, const Names& new_names) {
  return [=](std::size_t index) { return Request{names(index), new_names(index)}; };
}

RequestFactory repeat_request(const AnyRequest& request) {
  return [=](std::size_t /*index*/) { return request; };
}

Calls make_setup(RequestFactory make_request, std::size_t count = 1) {
  return {std::move(make_request), count, {user_id, user_id}};
}

Input make_input(std::vector<Calls> setup, std::vector<Step> steps) {
  return {.setup = std::move(setup), .steps = std::move(steps), .credentials = {user_id, user_id}};
}

Step make_list_step(std::string name, const std::string& directory, Groups groups) {
  return {std::move(name), repeat_request(List{.location = directory, .groups = groups}), Status::ok,
          max_page_count};
}

/// The life of a file. `middle_steps` run between its first stat and its rename.
std::vector<Step> make_file_steps(const Names& files, const std::vector<Step>& middle_steps = {}) {
  const Names renamed{files.prefix.substr(0, files.prefix.size() - 1) + 'r', files.digit_count};
  std::vector<Step> steps{{"create", address_each<Create>(files)},
                          {"chmod", address_each<Chmod>(files, 0640U)},
                          {"stat", address_each<Stat>(files)},
                          {"stat, repeated", repeat_request(Stat{files(0)})}};
  steps.insert(steps.end(), middle_steps.begin(), middle_steps.end());
  steps.push_back({"rename", address_pairs<Rename>(files, renamed)});
  steps.push_back({"unlink", address_each<Unlink>(renamed)});
  return steps;
}

std::vector<Step> make_xattr_steps(const Names& files, const std::string& value) {
  const std::string name = "user.checksum";
  return {{"set_xattr", address_each<SetXattr>(files, name, value)},
          {"get_xattr", address_each<GetXattr>(files, name)},
          {"list_xattr", address_each<ListXattr>(files)},
          {"remove_xattr", address_each<RemoveXattr>(files, name)}};
}

/// Directories are created in `directory`, and removed in `other_directory`.
std::vector<Step> make_directory_steps(const std::string& directory, const std::string& other_directory) {
  const Names created{directory + "/m"};
  const Names renamed{directory + "/n"};
  const Names moved{other_directory + "/o"};
  return {{"mkdir", address_each<Mkdir>(created)},
          {"rename directory", address_pairs<Rename>(created, renamed)},
          {"move directory", address_pairs<Rename>(renamed, moved)},
          {"rmdir", address_each<Rmdir>(moved)},
          {"stat directory", repeat_request(Stat{directory})},
          {"totals", repeat_request(Totals{directory})},
          {"locate", repeat_request(Locate{directory})},
          make_list_step("list", directory, Groups::none),
          make_list_step("list with attributes", directory, Groups::all)};
}

Input make_flat_input(const std::string& top, std::size_t entry_count) {
  const std::string directory = top + "/d";
  const Names files{directory + "/f"};
  const Names links{directory + "/l"};
  const Names symlinks{directory + "/s"};
  std::vector<Step> steps = make_xattr_steps(files, "0123456789abcdef");
  steps.insert(steps.end(),
               {{"chown", address_each<Chown>(files, std::nullopt, user_id)},
                {"set_size", address_each<SetSize>(files, 4096U)},
                {"set_times", address_each<SetTimes>(files, TimeUpdate{}, TimeUpdate{TimeUpdate::Kind::now})},
                {"access", address_each<Access>(files, 4U)},
                {"lock", address_each<Lock>(files)},
                {"unlock", address_each<Unlock>(files)},
                {"link", address_pairs<Link>(files, links)},
                {"unlink second link", address_each<Unlink>(links)},
                {"stat absent name", address_each<Stat>(Names{directory + "/a"}), Status::not_found},
                {"symlink", address_each<Symlink>(symlinks, std::string{"e0"})},
                {"readlink", address_each<Readlink>(symlinks)},
                {"unlink symlink", address_each<Unlink>(symlinks)}});
  steps = make_file_steps(files, steps);
  std::ranges::move(make_directory_steps(directory, top), std::back_inserter(steps));
  Input input = make_input({make_setup(repeat_request(Mkdir{directory})),
                            make_setup(address_each<Create>(Names{directory + "/e"}), entry_count)},
                           std::move(steps));
  input.commands = {{"ls", directory}, {"ls", "-l", directory}};
  return input;
}

Input make_deep_input(const std::string& top) {
  std::vector<Calls> setup;
  std::string directory = top;
  while (setup.size() < deep_path_depth)
    setup.push_back(make_setup(repeat_request(Mkdir{directory += "/d"})));
  Input input = make_input(std::move(setup), make_file_steps({directory + "/f"}));
  std::ranges::move(make_directory_steps(top, directory), std::back_inserter(input.steps));
  return input;
}

/// Only the last supplementary group gives access to the directory.
Input make_groups_input(const std::string& top) {
  const std::string directory = top + "/d";
  std::vector<std::uint32_t> gids(max_supplementary_gid_count);
  std::iota(gids.rbegin(), gids.rend(), user_id);
  Input input =
      make_input({make_setup(repeat_request(Mkdir{directory, 0770}))}, make_file_steps({directory + "/f"}));
  input.credentials = {2 * user_id, 0, std::move(gids)};
  return input;
}

Input make_symlink_input(const std::string& top) {
  const auto make_symlink = [top](std::size_t index) {
    return Symlink{Names{top + "/s"}(index), index == 0 ? "." : Names{"s"}(index - 1)};
  };
  return make_input({make_setup(make_symlink, max_symlink_follow_count)},
                    make_file_steps({Names{top + "/s"}(max_symlink_follow_count - 1) + "/f"}));
}

Input make_large_xattr_input(const std::string& top) {
  const Names files{top + "/f"};
  Input input = make_input(
      {}, make_file_steps(files, make_xattr_steps(files, std::string(max_xattr_value_bytes, 'v'))));
  input.max_call_count = 256;
  return input;
}

Input make_many_xattrs_input(const std::string& top, std::size_t xattr_count) {
  const std::string file = top + "/f";
  const Names names{"user.n"};
  const auto set_xattrs = [file](const Names& xattr_names) {
    return [=](std::size_t index) { return SetXattr{file, xattr_names(index), std::string(32, 'v')}; };
  };
  Input input =
      make_input({make_setup(repeat_request(Create{file})), make_setup(set_xattrs({"user.e"}), xattr_count)},
                 {{"set_xattr", set_xattrs(names)},
                  {"get_xattr", [=](std::size_t index) { return GetXattr{file, names(index)}; }},
                  {"list_xattr", repeat_request(ListXattr{file})},
                  {"remove_xattr", [=](std::size_t index) { return RemoveXattr{file, names(index)}; }}});
  input.max_call_count = 256;
  return input;
}

Input make_links_input(const std::string& top, std::size_t link_count) {
  const std::string file = top + "/f";
  const auto link_to = [file](const Names& links) {
    return [=](std::size_t index) { return Link{file, links(index)}; };
  };
  const Names links{top + "/l"};
  const Names renamed{top + "/r"};
  return make_input({make_setup(repeat_request(Create{file})), make_setup(link_to({top + "/e"}), link_count)},
                    {{"link", link_to(links)},
                     {"stat", address_each<Stat>(links)},
                     {"rename", address_pairs<Rename>(links, renamed)},
                     {"unlink", address_each<Unlink>(renamed)}});
}

/// The tree has `file_count` files, spread over `directory_count` subdirectories of one directory.
Input make_tree_input(const std::string& top, std::size_t directory_count, std::size_t file_count) {
  const std::string directory = top + "/d";
  const Names directories{directory + "/d"};
  const auto create_file = [=](std::size_t index) {
    return Create{Names{directories(index % directory_count) + "/f"}(index)};
  };
  Input input = make_input(
      {make_setup(repeat_request(Mkdir{directory})),
       make_setup(address_each<Mkdir>(directories), directory_count), make_setup(create_file, file_count)},
      file_count == 0 ? make_directory_steps(directory, top) : std::vector<Step>{});
  input.commands = {{"ls", "-R", directory},
                    {"ls", "-lR", directory},
                    {"du", directory},
                    {"chmod", "-R", "750", directory},
                    {"rm", "-r", top}};
  return input;
}

}  // namespace

std::vector<Input> make_inputs(const std::string& root, std::size_t entry_count) {
  std::vector<Input> inputs;
  const auto add_input = [&](const std::string& name, auto make, auto... arguments) {
    inputs.emplace_back(make(root + '/' + name, arguments...)).name = name;
  };
  add_input("small", make_flat_input, 10);
  add_input("large", make_flat_input, entry_count);
  add_input("deep", make_deep_input);
  add_input("long-names", [](const std::string& top) {
    return make_input({}, make_file_steps({top + "/f", max_name_bytes - 1}));
  });
  add_input("groups", make_groups_input);
  add_input("symlinks", make_symlink_input);
  add_input("large-xattr", make_large_xattr_input);
  add_input("many-xattrs", make_many_xattrs_input, std::min<std::size_t>(entry_count, 3000));
  add_input("links", make_links_input, entry_count / 100);
  add_input("subdirectories", make_tree_input, entry_count / 10, 0);
  add_input("tree", make_tree_input, entry_count / 1000, entry_count / 10);
  return inputs;
}

}  // namespace fieldlock::timing
