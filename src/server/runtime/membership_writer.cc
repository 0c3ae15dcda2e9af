#include "server/runtime/membership_writer.h"

#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "common/base/thread_placement.h"
#include "common/config/membership_file.h"
#include "server/runtime/log.h"
#include "server/storage/failure_handler.h"

namespace fieldlock {

void MembershipWriter::write_membership(const Membership& membership, Action on_durable) {
  log_info(fmt::format("learned membership version {}: {} servers, failure_tolerance {}{}",
                       membership.version, membership.target.servers.size(),
                       membership.target.failure_tolerance,
                       membership.phase == MembershipPhase::stable ? "" : ", in progress"));
  thread_ = std::jthread{[this, membership, on_durable = std::move(on_durable)]() mutable {
    place_thread(ThreadRole::worker);
    OrError<> written;
    retry_while_disk_is_full([&] {
      written = write_membership_file(directory_, name_hash_seed_, membership);
      // Each attempt writes a new file, so one whose sync has failed can be repeated too.
      if (!written && (errno == ENOSPC || errno == EDQUOT))
        throw std::system_error{errno, std::generic_category(), "cannot write the membership file"};
    });
    if (!written) {
      log_warning(written.error() + "; exiting");
      std::_Exit(EXIT_FAILURE);
    }
    loop_.post(std::move(on_durable));
  }};
}

}  // namespace fieldlock
