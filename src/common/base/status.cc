#include "fieldlock/status.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

namespace fieldlock {
namespace {

struct StatusRow {
  std::string_view name;
  int error_number;
};

// Indexed by Status.
constexpr auto status_rows = std::to_array<StatusRow>({
    {"ok", 0},
    {"ENOENT", ENOENT},
    {"EEXIST", EEXIST},
    {"EACCES", EACCES},
    {"EPERM", EPERM},
    {"ENOTDIR", ENOTDIR},
    {"EISDIR", EISDIR},
    {"ENOTEMPTY", ENOTEMPTY},
    {"EINVAL", EINVAL},
    {"ENAMETOOLONG", ENAMETOOLONG},
    {"ELOOP", ELOOP},
    {"ENODATA", ENODATA},
    {"EMLINK", EMLINK},
    {"ESTALE", ESTALE},
    {"EBUSY", EBUSY},
    {"ENOSPC", ENOSPC},
    {"E2BIG", E2BIG},
    {"ERANGE", ERANGE},
    {"EOPNOTSUPP", EOPNOTSUPP},
    {"EFBIG", EFBIG},
    {"ENOLCK", ENOLCK},
    {"retry", EAGAIN},
    {"unknown", ETIMEDOUT},
    {"lock_lost", ENOLCK},
    {"EDEADLK", EDEADLK},
    {"EDQUOT", EDQUOT},
    {"EXDEV", EXDEV},
});
static_assert(status_rows.size() == std::to_underlying(Status::last) + 1);

}  // namespace

std::string_view get_status_name(Status status) { return status_rows.at(std::to_underlying(status)).name; }

std::optional<Status> parse_status_name(std::string_view name) {
  const auto* row = std::ranges::find(status_rows, name, &StatusRow::name);
  if (row == status_rows.end()) return std::nullopt;
  return static_cast<Status>(row - status_rows.begin());
}

int get_errno(Status status) { return status_rows.at(std::to_underlying(status)).error_number; }

}  // namespace fieldlock
