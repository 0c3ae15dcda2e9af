#pragma once

#include <cstdint>
#include <initializer_list>
#include <random>
#include <string>

#include "cluster/differential/kernel_tree.h"

namespace fieldlock::differential {

struct GeneratedCall {
  Credentials credentials;
  AnyRequest request;
};

/// Draws calls that are likely to hit the entries of `tree`, by plain and by awkward paths.
class CallGenerator {
 public:
  CallGenerator(std::uint64_t seed, const KernelTree& tree, std::uint32_t server_count);

  [[nodiscard]] GeneratedCall draw_call();
  /// It also sets ACLs, and gives creates a umask.
  [[nodiscard]] GeneratedCall draw_call_with_acls();

 private:
  using Drawer = AnyRequest (CallGenerator::*)();

  std::uint64_t draw_below(std::uint64_t limit) { return random_() % limit; }
  bool draw_percent(std::uint64_t percent) { return draw_below(100) < percent; }
  template <class Value>
  Value draw_from(std::initializer_list<Value> values) {
    return std::data(values)[draw_below(values.size())];
  }

  const KernelEntry& draw_entry(std::optional<FileType> preferred_type);
  FileType draw_special_type();
  FileType draw_file_type();
  std::string draw_name();
  std::string draw_existing_path(std::optional<FileType> preferred_type = std::nullopt);
  std::string draw_child_path();
  std::string vary_path(std::string path);
  std::uint32_t draw_mode(bool is_directory);
  std::string draw_xattr_name();
  Acl draw_acl();
  TimeUpdate draw_time_update();
  Credentials draw_credentials();

  AnyRequest draw_creation();
  AnyRequest draw_removal();
  AnyRequest draw_rename();
  AnyRequest draw_attribute_change();
  AnyRequest draw_xattr_call();
  AnyRequest draw_read();

  std::mt19937_64 random_;
  const KernelTree* tree_;
  std::uint32_t server_count_;
  bool has_protected_symlinks_ = false;
  std::string xattr_path_ = "/";   ///< Changes rarely, so that calls meet earlier attributes.
  std::uint32_t drawn_owner_ = 0;  ///< Of the latest entry drawn.
};

}  // namespace fieldlock::differential
