// The C API. Each function is a blocking call of the C++ library; requests.h defines its semantics.
//
// All functions are thread-safe. An output pointer may be NULL, and is written only on success unless a
// comment says otherwise. A NULL handle, name or target gives FIELDLOCK_EINVAL.

#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

// NOLINTBEGIN(modernize-use-using,modernize-redundant-void-arg,readability-identifier-naming)

typedef enum fieldlock_status {
  FIELDLOCK_OK,
  FIELDLOCK_ENOENT,
  FIELDLOCK_EEXIST,
  FIELDLOCK_EACCES,
  FIELDLOCK_EPERM,
  FIELDLOCK_ENOTDIR,
  FIELDLOCK_EISDIR,
  FIELDLOCK_ENOTEMPTY,
  FIELDLOCK_EINVAL,
  FIELDLOCK_ENAMETOOLONG,
  FIELDLOCK_ELOOP,
  FIELDLOCK_ENODATA,
  FIELDLOCK_EMLINK,
  FIELDLOCK_ESTALE,
  FIELDLOCK_EBUSY,
  FIELDLOCK_ENOSPC,
  FIELDLOCK_E2BIG,
  FIELDLOCK_ERANGE,
  FIELDLOCK_EOPNOTSUPP,
  FIELDLOCK_EFBIG,
  FIELDLOCK_ENOLCK,
  FIELDLOCK_RETRY,      ///< Nothing happened and nothing will.
  FIELDLOCK_UNKNOWN,    ///< The mutation applies wholly or not at all. See fieldlock_take_pending.
  FIELDLOCK_LOCK_LOST,  ///< A file lock, or an explicit lock that fences this write, is gone.
  FIELDLOCK_EDEADLK,
  FIELDLOCK_EDQUOT,
  FIELDLOCK_EXDEV,
} fieldlock_status;

/// The bits of a `groups` parameter.
enum {
  FIELDLOCK_GROUP_LINK = 1,
  FIELDLOCK_GROUP_OWNERSHIP = 2,
  FIELDLOCK_GROUP_XATTR = 4,
  FIELDLOCK_GROUP_SIZE = 8,
  FIELDLOCK_GROUP_DIRSTAT = 16,
  FIELDLOCK_GROUPS_SIMPLE = 15,
  FIELDLOCK_GROUPS_ALL = 31,
};

/// The bits of a `flags` parameter. A bit that the function does not list gives FIELDLOCK_EINVAL.
enum {
  FIELDLOCK_NO_FOLLOW = 1,
  FIELDLOCK_NO_REPLACE = 2,
  FIELDLOCK_MUST_REPLACE = 4,
  FIELDLOCK_SHARED = 8,
  FIELDLOCK_EXCHANGE = 16,
  FIELDLOCK_DEFAULT_ACL = 32,
};

#define FIELDLOCK_KEEP_ID UINT32_MAX
#define FIELDLOCK_KEEP_TIME INT64_MIN
#define FIELDLOCK_CURRENT_TIME (INT64_MIN + 1)

typedef enum fieldlock_file_type {
  FIELDLOCK_FILE,
  FIELDLOCK_DIRECTORY,
  FIELDLOCK_SYMLINK,
  FIELDLOCK_FIFO,
  FIELDLOCK_SOCKET,
  FIELDLOCK_CHARACTER_DEVICE,
  FIELDLOCK_BLOCK_DEVICE
} fieldlock_file_type;

typedef struct fieldlock_cluster fieldlock_cluster;
typedef struct fieldlock_client fieldlock_client;
typedef struct fieldlock_pending fieldlock_pending;

typedef struct fieldlock_location {
  uint64_t base;     ///< An inode number, or 0 if `path` is absolute.
  const char* path;  ///< NULL or empty: `base` itself.
} fieldlock_location;

/// NULL options mean root and the default timeout.
typedef struct fieldlock_options {
  uint32_t uid;
  uint32_t gid;
  const uint32_t* supplementary_gids;
  size_t supplementary_gid_count;
  uint32_t timeout_ms;  ///< 0: the default, 30,000.
} fieldlock_options;

/// The fields of a group that is not in `groups` are 0.
typedef struct fieldlock_attributes {
  uint64_t inode;
  fieldlock_file_type type;
  uint32_t groups;  ///< Those that were requested and apply to `type`.
  uint32_t uid;
  uint32_t gid;
  uint32_t mode;  ///< The 12 permission bits.
  uint32_t link_count;
  uint32_t xattr_count;
  uint64_t size;
  uint64_t file_count;
  uint64_t subdirectory_count;
  uint64_t byte_count;
  int64_t atime_ns;
  int64_t mtime_ns;
  int64_t ctime_ns;  ///< The latest change of any group in `groups`.
} fieldlock_attributes;

typedef struct fieldlock_totals {
  uint64_t file_count;
  uint64_t subdirectory_count;
  uint64_t byte_count;
} fieldlock_totals;

typedef enum fieldlock_file_lock_mode {
  FIELDLOCK_MODE_UNLOCKED,
  FIELDLOCK_MODE_SHARED,
  FIELDLOCK_MODE_EXCLUSIVE
} fieldlock_file_lock_mode;

/// A lock of fcntl or flock on the mounts. file_locks.h defines its semantics.
typedef struct fieldlock_file_lock {
  uint64_t inode;
  uint32_t mode;  ///< A fieldlock_file_lock_mode.
  uint64_t start;
  uint64_t length;  ///< 0: every offset from `start` on.
  bool is_flock;    ///< Needs a `start` and a `length` of 0.
  uint64_t owner;   ///< Locks conflict unless they have the same session and owner.
  uint32_t pid;     ///< For reports. 0: this process.
} fieldlock_file_lock;

/// Receives bytes, without a terminating NUL. If they exceed `capacity`, the call sets only `size` and gives
/// FIELDLOCK_ERANGE.
typedef struct fieldlock_buffer {
  char* data;
  size_t capacity;
  size_t size;
} fieldlock_buffer;

typedef struct fieldlock_xattr {
  const char* name;
  const char* value;
  size_t value_size;
} fieldlock_xattr;

/// The attributes of a published file. Start from FIELDLOCK_DEFAULT_ATTRIBUTES, which NULL also means.
typedef struct fieldlock_new_attributes {
  uint32_t mode;
  uint32_t uid;      ///< FIELDLOCK_KEEP_ID: as after a create.
  uint32_t gid;      ///< Likewise.
  int64_t mtime_ns;  ///< FIELDLOCK_KEEP_TIME: the time of the write.
  const fieldlock_xattr* xattrs;
  size_t xattr_count;
} fieldlock_new_attributes;
#define FIELDLOCK_DEFAULT_ATTRIBUTES \
  {0644, FIELDLOCK_KEEP_ID, FIELDLOCK_KEEP_ID, FIELDLOCK_KEEP_TIME, NULL, 0}

#define FIELDLOCK_NO_LIMIT UINT64_MAX
#define FIELDLOCK_KEEP_LIMIT (UINT64_MAX - 1)

/// quota_types.h describes the fields of these two.
typedef struct fieldlock_quota {
  uint64_t directory;
  const char* path;
  uint64_t file_limit;  ///< Or FIELDLOCK_NO_LIMIT.
  uint64_t byte_limit;  ///< Likewise.
  uint64_t file_count;
  uint64_t byte_count;
  bool is_counting;
} fieldlock_quota;

typedef struct fieldlock_usage {
  uint32_t id;
  bool is_group;
  bool is_counting;
  uint64_t file_count;
  uint64_t byte_count;
} fieldlock_usage;

/// A visitor runs on the calling thread, and may make calls. It returns false to end the listing.
typedef bool fieldlock_quota_visitor(void* context, const fieldlock_quota* quota);
typedef bool fieldlock_usage_visitor(void* context, const fieldlock_usage* usage);
typedef bool fieldlock_entry_visitor(void* context, const char* name, const fieldlock_attributes* attributes);

/// Returns NULL if `status` is not an enumerator.
const char* fieldlock_get_status_name(fieldlock_status status);
/// Returns the closest errno value.
int fieldlock_get_errno(fieldlock_status status);
/// Returns the detail of this thread's latest failure, or "". Valid until its next failure.
const char* fieldlock_get_error_message(void);

/// Reads a client.toml, and contacts no server. `cluster` must not be NULL.
fieldlock_status fieldlock_open_cluster(const char* config_path, fieldlock_cluster** cluster);
/// Sessions may outlive their cluster. Ignores NULL.
void fieldlock_close_cluster(fieldlock_cluster* cluster);
/// `client` must not be NULL.
fieldlock_status fieldlock_open_session(const fieldlock_cluster* cluster, fieldlock_client** client);
/// Releases the session's locks and grants. No other thread may be using `client`. Ignores NULL.
void fieldlock_close_session(fieldlock_client* client);

/// Returns the mutation of this thread's latest failure if that was FIELDLOCK_UNKNOWN, else NULL. The caller
/// owns it.
fieldlock_pending* fieldlock_take_pending(void);
/// Applies `pending` once and returns its first result. `value` receives the inode or the token, or 0.
fieldlock_status fieldlock_resend(fieldlock_client* client, const fieldlock_pending* pending, uint64_t* value,
                                  const fieldlock_options* options);
void fieldlock_free_pending(fieldlock_pending* pending);

fieldlock_status fieldlock_create(fieldlock_client* client, fieldlock_location location, uint32_t mode,
                                  uint64_t* inode, const fieldlock_options* options);
/// Creates a FIFO, a socket, a device or an empty file. `device_number` is 0 except for a device.
fieldlock_status fieldlock_mknod(fieldlock_client* client, fieldlock_location location,
                                 fieldlock_file_type type, uint32_t mode, uint64_t device_number,
                                 uint64_t* inode, const fieldlock_options* options);
/// `fragment_count` and `server_count` may be 0 for the default layout.
fieldlock_status fieldlock_mkdir(fieldlock_client* client, fieldlock_location location, uint32_t mode,
                                 uint32_t fragment_count, uint32_t server_count, uint64_t* inode,
                                 const fieldlock_options* options);
fieldlock_status fieldlock_symlink(fieldlock_client* client, fieldlock_location location, const char* target,
                                   uint64_t* inode, const fieldlock_options* options);
fieldlock_status fieldlock_link(fieldlock_client* client, fieldlock_location location,
                                fieldlock_location new_location, const fieldlock_options* options);
/// Flags: FIELDLOCK_NO_REPLACE or FIELDLOCK_EXCHANGE.
fieldlock_status fieldlock_rename(fieldlock_client* client, fieldlock_location location,
                                  fieldlock_location new_location, uint32_t flags,
                                  const fieldlock_options* options);
fieldlock_status fieldlock_unlink(fieldlock_client* client, fieldlock_location location,
                                  const fieldlock_options* options);
fieldlock_status fieldlock_rmdir(fieldlock_client* client, fieldlock_location location,
                                 const fieldlock_options* options);

/// Flags: FIELDLOCK_NO_FOLLOW.
fieldlock_status fieldlock_stat(fieldlock_client* client, fieldlock_location location, uint32_t groups,
                                uint32_t flags, fieldlock_attributes* attributes,
                                const fieldlock_options* options);
fieldlock_status fieldlock_access(fieldlock_client* client, fieldlock_location location, uint32_t mask,
                                  const fieldlock_options* options);
/* Returns once the path exists, or FIELDLOCK_ENOENT at the timeout. `flags` may have FIELDLOCK_NO_FOLLOW. */
fieldlock_status fieldlock_wait(fieldlock_client* client, fieldlock_location location, uint32_t flags,
                                const fieldlock_options* options);
fieldlock_status fieldlock_readlink(fieldlock_client* client, fieldlock_location location,
                                    fieldlock_buffer* target, const fieldlock_options* options);
/// Reads all pages. The timeout applies to each.
fieldlock_status fieldlock_list(fieldlock_client* client, fieldlock_location location, uint32_t groups,
                                fieldlock_entry_visitor* visit, void* context,
                                const fieldlock_options* options);
fieldlock_status fieldlock_get_totals(fieldlock_client* client, fieldlock_location location,
                                      fieldlock_totals* totals, const fieldlock_options* options);

fieldlock_status fieldlock_chmod(fieldlock_client* client, fieldlock_location location, uint32_t mode,
                                 const fieldlock_options* options);
/// Replaces a POSIX ACL. `acl` is like "u::rw,u:1000:r,g::r,o::-", with numeric ids; "" removes the ACL.
/// Flags: FIELDLOCK_DEFAULT_ACL.
fieldlock_status fieldlock_set_acl(fieldlock_client* client, fieldlock_location location, const char* acl,
                                   uint32_t flags, const fieldlock_options* options);
/// `acl` receives no bytes if there is no such ACL. Flags: FIELDLOCK_DEFAULT_ACL.
fieldlock_status fieldlock_get_acl(fieldlock_client* client, fieldlock_location location, uint32_t flags,
                                   fieldlock_buffer* acl, const fieldlock_options* options);
/// `uid` and `gid` may be FIELDLOCK_KEEP_ID. Flags: FIELDLOCK_NO_FOLLOW.
fieldlock_status fieldlock_chown(fieldlock_client* client, fieldlock_location location, uint32_t uid,
                                 uint32_t gid, uint32_t flags, const fieldlock_options* options);
fieldlock_status fieldlock_set_size(fieldlock_client* client, fieldlock_location location, uint64_t size,
                                    const fieldlock_options* options);
/// A time may be FIELDLOCK_KEEP_TIME or FIELDLOCK_CURRENT_TIME. Flags: FIELDLOCK_NO_FOLLOW.
fieldlock_status fieldlock_set_times(fieldlock_client* client, fieldlock_location location, int64_t atime_ns,
                                     int64_t mtime_ns, uint32_t flags, const fieldlock_options* options);

/// Flags: FIELDLOCK_NO_REPLACE or FIELDLOCK_MUST_REPLACE.
fieldlock_status fieldlock_set_xattr(fieldlock_client* client, fieldlock_location location, const char* name,
                                     const char* value, size_t value_size, uint32_t flags,
                                     const fieldlock_options* options);
fieldlock_status fieldlock_get_xattr(fieldlock_client* client, fieldlock_location location, const char* name,
                                     fieldlock_buffer* value, const fieldlock_options* options);
/// Each name in `names` ends with a NUL.
fieldlock_status fieldlock_list_xattr(fieldlock_client* client, fieldlock_location location,
                                      fieldlock_buffer* names, const fieldlock_options* options);
fieldlock_status fieldlock_remove_xattr(fieldlock_client* client, fieldlock_location location,
                                        const char* name, const fieldlock_options* options);

/// A limit may be FIELDLOCK_NO_LIMIT or FIELDLOCK_KEEP_LIMIT.
fieldlock_status fieldlock_set_quota(fieldlock_client* client, fieldlock_location location,
                                     uint64_t file_limit, uint64_t byte_limit,
                                     const fieldlock_options* options);
fieldlock_status fieldlock_remove_quota(fieldlock_client* client, fieldlock_location location,
                                        const fieldlock_options* options);
/// Visits the quotas that apply to `location`, from the innermost on.
fieldlock_status fieldlock_get_quotas(fieldlock_client* client, fieldlock_location location,
                                      fieldlock_quota_visitor* visit, void* context,
                                      const fieldlock_options* options);
/// Visits the quotas of a directory and of all beneath it.
fieldlock_status fieldlock_list_quotas(fieldlock_client* client, fieldlock_location location,
                                       fieldlock_quota_visitor* visit, void* context,
                                       const fieldlock_options* options);
/// Visits the users, and then the groups.
fieldlock_status fieldlock_get_usage(fieldlock_client* client, fieldlock_usage_visitor* visit, void* context,
                                     const fieldlock_options* options);

// These four need a cluster with a content store. file_contents.h defines their semantics.

/// Reads up to the buffer's capacity. It gives fewer bytes only at the end of the file.
fieldlock_status fieldlock_read(fieldlock_client* client, fieldlock_location location, uint64_t offset,
                                fieldlock_buffer* bytes, const fieldlock_options* options);
/// Writes up to `length` bytes to `descriptor`.
fieldlock_status fieldlock_read_to(fieldlock_client* client, int descriptor, fieldlock_location location,
                                   uint64_t offset, uint64_t length, uint64_t* byte_count,
                                   const fieldlock_options* options);
/// Flags: FIELDLOCK_NO_REPLACE.
fieldlock_status fieldlock_publish(fieldlock_client* client, fieldlock_location location, const char* bytes,
                                   size_t size, const fieldlock_new_attributes* attributes, uint32_t flags,
                                   uint64_t* inode, const fieldlock_options* options);
/// Publishes the bytes of `descriptor`, from its position on. Flags: FIELDLOCK_NO_REPLACE.
fieldlock_status fieldlock_publish_from(fieldlock_client* client, int descriptor, fieldlock_location location,
                                        const fieldlock_new_attributes* attributes, uint32_t flags,
                                        uint64_t* inode, const fieldlock_options* options);
/// Makes a random name for a file that will be renamed to `final_path`, on the shard of that name. It makes
/// no call.
fieldlock_status fieldlock_make_temporary_path(const char* final_path, fieldlock_buffer* path);

/// Flags: FIELDLOCK_SHARED.
fieldlock_status fieldlock_lock(fieldlock_client* client, fieldlock_location location, uint32_t groups,
                                uint32_t flags, uint64_t* token, const fieldlock_options* options);
fieldlock_status fieldlock_unlock(fieldlock_client* client, fieldlock_location location, uint32_t groups,
                                  const fieldlock_options* options);

/// Locks, converts or unlocks a range. A conflict gives FIELDLOCK_EBUSY; with `should_wait`, at the timeout.
fieldlock_status fieldlock_set_file_lock(fieldlock_client* client, fieldlock_file_lock lock, bool should_wait,
                                         const fieldlock_options* options);
/// `conflict` receives a lock of another owner, or FIELDLOCK_MODE_UNLOCKED.
fieldlock_status fieldlock_find_file_lock_conflict(fieldlock_client* client, fieldlock_file_lock lock,
                                                   fieldlock_file_lock* conflict,
                                                   const fieldlock_options* options);
/// `duration_ms` receives how long the owner's locks in the file are certain to last, from the start of the
/// call.
fieldlock_status fieldlock_confirm_file_locks(fieldlock_client* client, fieldlock_file_lock lock,
                                              uint64_t* duration_ms, const fieldlock_options* options);

// NOLINTEND(modernize-use-using,modernize-redundant-void-arg,readability-identifier-naming)

#ifdef __cplusplus
}
#endif
