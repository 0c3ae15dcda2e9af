#pragma once

#include <map>
#include <optional>
#include <string>

#include "fieldlock/client.h"

namespace fieldlock::bench {

/// A sequential file system with the operations that the generator uses, and no permission checks.
class MemoryFileSystem {
 public:
  static constexpr std::uint32_t server_count = 16;

  MemoryFileSystem();
  Result<AnyReply> execute(const AnyRequest& request, const Credentials& credentials);
  Result<std::string> read_file(const std::string& path);

 private:
  struct Inode {
    Attributes attributes;
    std::map<std::string, InodeId> entries;
    std::optional<std::string> xattr;
    std::string bytes;
  };
  struct Name {
    Inode* parent = nullptr;
    std::string text;
    Inode* inode = nullptr;
  };

  Name resolve_path(const std::string& path);
  Attributes get_attributes(const Inode& inode, Groups groups);
  RecursiveTotals count_entries(const Inode& directory, bool is_recursive);
  Result<AnyReply> create_inode(const Name& name, FileType type, std::uint32_t mode,
                                const Credentials& credentials);
  Result<AnyReply> rename_entry(const Name& source, const Rename& request);
  Result<AnyReply> link_inode(const Name& source, const Link& request);
  ListReply list_entries(const Inode& directory, const List& request);
  static void remove_entry(const Name& name);

  std::map<InodeId, Inode> inodes_;
};

}  // namespace fieldlock::bench
