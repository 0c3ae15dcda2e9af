#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

namespace fieldlock {

/// An inode number. It is never reused until a restore, so it also serves as a handle.
enum class InodeId : std::uint64_t {};
inline constexpr InodeId root_inode{1};

enum class FileType : std::uint8_t {
  file,
  directory,
  symlink,
  fifo,
  socket,
  character_device,
  block_device,
  last = block_device
};

constexpr bool is_device(FileType type) {
  return type == FileType::character_device || type == FileType::block_device;
}

/// How a rename waits for other clients' grants and explicit locks. The last two let a caller wait without
/// holding locks of its own.
enum class RecallPolicy : std::uint8_t {
  wait,
  fail_if_slow,  ///< May fail with Status::busy after 100 ms, having changed nothing.
  recall_only,   ///< Waits as the rename would, and then fails with Status::busy.
  last = recall_only,
};

/// A set of field groups. Each group has its own lock.
enum class Groups : std::uint8_t {
  none = 0,
  link = 1,
  ownership = 2,
  xattr = 4,
  size = 8,
  dirstat = 16,
  simple = link | ownership | xattr | size,
  all = simple | dirstat,
  last = all,
};

constexpr Groups operator|(Groups left, Groups right) {
  return static_cast<Groups>(std::to_underlying(left) | std::to_underlying(right));
}
constexpr Groups operator&(Groups left, Groups right) {
  return static_cast<Groups>(std::to_underlying(left) & std::to_underlying(right));
}
/// Set difference.
constexpr Groups operator-(Groups left, Groups right) {
  return static_cast<Groups>(std::to_underlying(left) ^ std::to_underlying(left & right));
}
constexpr bool has_any(Groups set, Groups groups) { return (set & groups) != Groups::none; }

/// Returns the groups that an inode of `type` has.
constexpr Groups get_applicable_groups(FileType type) {
  return Groups::all - (type == FileType::directory ? Groups::size : Groups::dirstat);
}

struct Credentials {
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::vector<std::uint32_t> supplementary_gids;
};

/// In the order of an ACL's entries.
enum class AclTag : std::uint8_t { owner, user, owning_group, group, mask, other, last = other };

struct AclEntry {
  AclTag tag = AclTag::owner;
  std::uint8_t permissions = 0;  ///< Sum of 4 (read), 2 (write) and 1 (execute).
  std::uint32_t id = 0;          ///< The uid of AclTag::user, or the gid of AclTag::group; otherwise 0.
  auto operator<=>(const AclEntry&) const = default;
};

/// A POSIX ACL. fieldlock/acl.h converts it from and to text.
using Acl = std::vector<AclEntry>;

/// An access ACL governs its inode. The new inodes of a directory inherit its default ACL.
enum class AclKind : std::uint8_t { access, default_acl, last = default_acl };

/// What `fieldlock import` records in an inode. Only its creation sets the first two fields.
struct ImportRecord {
  std::uint64_t source_tag = 0;  ///< Identifies the source. It is never 0.
  std::uint32_t importer_uid = 0;
  bool is_pending = false;     ///< The inode awaits FinishImport.
  bool has_omissions = false;  ///< It was finished without some attributes of its source.
  bool operator==(const ImportRecord&) const = default;
};

/// The fields of the ownership group that most inodes lack.
struct OwnershipExtension {
  /// The access ACL without the entries that the mode holds: the owner, the mask and the others.
  Acl group_class_entries;
  Acl default_acl;
  std::optional<ImportRecord> import_record{};
  bool operator==(const OwnershipExtension&) const = default;
};

struct OwnershipGroup {
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::uint16_t mode = 0;  ///< The 12 permission bits. With an access ACL, the group bits are its mask.
  std::int64_t ctime_ns = 0;
  std::shared_ptr<const OwnershipExtension> extension{};  ///< Null if it would have its default value.

  [[nodiscard]] bool has_acl(AclKind kind) const {
    return extension &&
           !(kind == AclKind::access ? extension->group_class_entries : extension->default_acl).empty();
  }
  [[nodiscard]] bool has_any_acl() const { return has_acl(AclKind::access) || has_acl(AclKind::default_acl); }
  /// Returns no entries if the inode has no such ACL. An access ACL that equals a mode is not stored.
  [[nodiscard]] Acl get_acl(AclKind kind) const;

  [[nodiscard]] OwnershipExtension copy_extension() const {
    return extension ? *extension : OwnershipExtension{};
  }
  void set_extension(OwnershipExtension value);

  [[nodiscard]] bool equals_except_ctime(const OwnershipGroup& other) const {
    return uid == other.uid && gid == other.gid && mode == other.mode &&
           (extension == other.extension || (extension && other.extension && *extension == *other.extension));
  }
  bool operator==(const OwnershipGroup& other) const {
    return ctime_ns == other.ctime_ns && equals_except_ctime(other);
  }
};

struct LinkGroup {
  std::uint32_t link_count = 0;  ///< Always 1 for a directory.
  InodeId parent{};              ///< Directory of the oldest link. The root is its own parent.
  std::int64_t ctime_ns = 0;
  bool operator==(const LinkGroup&) const = default;
};

struct XattrGroup {
  std::uint32_t xattr_count = 0;
  std::int64_t ctime_ns = 0;
  bool operator==(const XattrGroup&) const = default;
};

/// The state of a regular file's contents, in a cluster with a content store.
struct ContentSummary {
  std::uint64_t version = 0;  ///< It grows with each change of the bytes or the size, and with nothing else.
  /// Of the latest write lease. While it stays the same, only that lease's holder changes the file.
  std::uint64_t generation = 0;
  std::uint64_t allocated_bytes = 0;  ///< The size without the holes.
  bool has_writer = false;            ///< A client holds the write lease, and may have unpublished writes.
  bool operator==(const ContentSummary&) const = default;
};

/// How a create prepares a regular file for contents. All but `plain` need a cluster with a content store,
/// and keep the inode for a while after its last name is removed.
enum class FileCreation : std::uint8_t {
  plain,
  unleased,
  leased,  ///< The session holds the write lease, with generation 1.
  /// As `leased`, but the file gets no name, as with O_TMPFILE. The name of the request may exist. It only
  /// selects the shard, so it is best the one that a Link will give the file.
  nameless,
  last = nameless,
};

struct SizeGroup {
  std::uint64_t size = 0;
  std::int64_t mtime_ns = 0;
  std::int64_t atime_ns = 0;
  std::int64_t ctime_ns = 0;
  /// The count of leading bytes that are in a data directory of release 0.4.1 or earlier, or that an import
  /// without a content store has omitted. The first change in a cluster with a store makes it 0.
  std::uint64_t written_size = 0;
  ContentSummary summary;
  bool operator==(const SizeGroup&) const = default;
};

struct DirstatGroup {
  std::uint64_t file_count = 0;  ///< Names of all non-directories.
  std::uint64_t subdirectory_count = 0;
  std::uint64_t byte_count = 0;  ///< Sizes of the regular files whose oldest link is here.
  std::int64_t mtime_ns = 0;
  std::int64_t atime_ns = 0;
  std::int64_t ctime_ns = 0;
  bool operator==(const DirstatGroup&) const = default;
};

/// The groups of one inode that a call requested and that apply to its type.
struct Attributes {
  InodeId inode{};
  FileType type = FileType::file;
  std::optional<OwnershipGroup> ownership;
  std::optional<LinkGroup> link;
  std::optional<XattrGroup> xattr;
  std::optional<SizeGroup> size;
  std::optional<DirstatGroup> dirstat;

  /// Returns the groups that are present.
  [[nodiscard]] Groups get_groups() const;
  /// Returns the latest change time of the groups that are present. With all groups, this is the ctime.
  [[nodiscard]] std::int64_t get_ctime_ns() const;
  /// Copies `groups` from `source`, where present.
  void copy_groups(const Attributes& source, Groups groups);
};

struct Xattr {
  std::string name;
  std::string value;
  bool operator==(const Xattr&) const = default;
};

/// What FinishImport gives to an inode.
struct ImportedAttributes {
  std::optional<std::uint32_t> uid;
  std::optional<std::uint32_t> gid;
  std::uint16_t mode = 0;
  Acl access_acl;
  Acl default_acl;
  std::int64_t atime_ns = 0;
  std::int64_t mtime_ns = 0;
  /// Unless it is 0, the size of a file that is still empty. Reads fail until a data directory has the
  /// contents.
  std::uint64_t size = 0;
  std::vector<Xattr> xattrs;   ///< Sorted by name.
  bool keeps_record = false;   ///< The ImportRecord stays, so that a resume can recognize the inode.
  bool has_omissions = false;  ///< For that record.
};

struct DirectoryEntry {
  std::string name;
  Attributes attributes;                                      ///< Always has the inode and the type.
  std::optional<std::uint64_t> device_number = std::nullopt;  ///< Of a device, if the listing has any group.
};

/// Totals of a subtree, its top directory excluded.
struct RecursiveTotals {
  std::uint64_t file_count = 0;
  std::uint64_t subdirectory_count = 0;
  std::uint64_t byte_count = 0;
  bool operator==(const RecursiveTotals&) const = default;
};

/// Whether set_xattr requires the attribute to be absent or present.
enum class XattrCondition : std::uint8_t { any, create, replace, last = replace };

/// For `fieldlock purge`: the state in which a scan has found a file.
struct UnlinkCondition {
  InodeId inode{};
  std::uint64_t digest = 0;   ///< Of its times and its content version. Only servers compute it.
  bool is_only_link = false;  ///< The digest also covers its links.
  auto operator<=>(const UnlinkCondition&) const = default;
};

/// A new value for a timestamp.
struct TimeUpdate {
  enum class Kind : std::uint8_t { keep, now, value, last = value };
  Kind kind = Kind::keep;
  std::int64_t time_ns = 0;  ///< Used with Kind::value.
};

/// Identifies one acquisition of an explicit lock. Later acquisitions on an inode have greater tokens.
enum class FencingToken : std::uint64_t {};

}  // namespace fieldlock
