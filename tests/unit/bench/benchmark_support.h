#pragma once

#include <algorithm>
#include <filesystem>

#include "bench/workload.h"
#include "common/config/files.h"
#include "common/json/call_json.h"
#include "unit/bench/fake_service.h"

namespace fieldlock::bench {

using Apply = FakeService::Apply;

inline Workload load_small_workload(const std::string& name) {
  const Overrides overrides{.rate = 2000,
                            .duration_seconds = 0.3,
                            .warmup_seconds = 0,
                            .preload_count = 50,
                            .session_count = 4,
                            .seed = 1};
  Workload workload =
      parse_workload(read_file(std::string{WORKLOAD_DIRECTORY} + "/" + name + ".toml").value(), overrides)
          .value();
  for (DirectorySpec& directory : workload.directories) {
    directory.copy_count = std::min(directory.copy_count, 256U);
    directory.preload_count = std::min<std::uint64_t>(directory.preload_count, 50);
  }
  if (workload.initial_burst) workload.initial_burst = {.duration = 100ms, .rate_factor = 2};
  return workload;
}

inline std::vector<std::string> list_workload_names() {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator{WORKLOAD_DIRECTORY})
    names.push_back(entry.path().stem());
  std::ranges::sort(names);
  return names;
}

/// Returns nothing unless the last name of `path` follows the default name_template.
inline std::optional<FileName> parse_file_name(const std::string& path) {
  constexpr std::string_view prefix = "/bench-";
  const NameTemplate names{std::string{default_name_template}, path.substr(prefix.size(), 8)};
  return names.parse_name(path.substr(path.rfind('/') + 1));
}

inline std::optional<std::uint64_t> parse_file_index(const std::string& path) {
  const std::optional<FileName> name = parse_file_name(path);
  return name ? std::optional{name->index} : std::nullopt;
}

/// Returns whether the set-up has no call like `request`.
inline bool is_job_mutation(const AnyRequest& request) {
  if (const auto* xattr = std::get_if<SetXattr>(&request))
    return !xattr->location.path.starts_with("/bench-run-");
  if (const auto* rename = std::get_if<Rename>(&request)) return !rename->location.path.contains("/inodes/");
  if (const auto* create = std::get_if<Create>(&request)) {
    return parse_file_name(create->location.path).value_or(FileName{}).form == NameForm::temporary;
  }
  return !is_read_request(request) && !std::holds_alternative<Mkdir>(request);
}

/// Acknowledges each Request without applying it.
template <class Request>
Result<AnyReply> drop_request(const AnyRequest& request, const Apply& apply) {
  return std::holds_alternative<Request>(request) && is_job_mutation(request) ? typename Request::Reply{}
                                                                              : apply(request);
}

/// Applies each Request, but says that nothing happened.
template <class Request>
Result<AnyReply> deny_request(const AnyRequest& request, const Apply& apply) {
  Result<AnyReply> result = apply(request);
  return std::holds_alternative<Request>(request) && is_job_mutation(request)
             ? std::unexpected(Error{Status::retry})
             : result;
}

template <class Reply>
FakeService::Interceptor alter_replies(std::function<void(Reply&)> alter) {
  return [alter](const AnyRequest& request, const Apply& apply) {
    Result<AnyReply> result = apply(request);
    if (Reply* reply = result ? std::get_if<Reply>(&*result) : nullptr) alter(*reply);
    return result;
  };
}

}  // namespace fieldlock::bench
