#include "mount/caller/shared_descriptor.h"

#include <linux/kcmp.h>

#include "mount/caller/thread_file.h"

namespace fieldlock::mount {
namespace {

bool is_same_description(pid_t thread_id, SharedDescriptor descriptor) {
  return ::syscall(SYS_kcmp, thread_id, descriptor.process_id, KCMP_FILE, descriptor.number,
                   descriptor.number) == 0;
}

bool is_description_lock(const SystemCall& call) {
  const auto command = static_cast<int>(call.arguments[1]);
  return call.number == SYS_flock ||
         (call.number == SYS_fcntl && (command == F_OFD_SETLK || command == F_OFD_SETLKW));
}

}  // namespace

std::optional<SharedDescriptor> find_locked_descriptor(pid_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || !call->has_native_number() || !is_description_lock(*call)) return std::nullopt;
  const auto number = static_cast<int>(call->arguments[0]);
  const SharedDescriptor parent{read_parent_id(thread_id), number};
  return is_same_description(thread_id, parent) ? parent
                                                : SharedDescriptor{read_process_id(thread_id), number};
}

bool has_shared_descriptor(pid_t thread_id, SharedDescriptor descriptor, InodeId inode) {
  return is_same_description(thread_id, descriptor) && is_descriptor_of(thread_id, descriptor.number, inode);
}

}  // namespace fieldlock::mount
