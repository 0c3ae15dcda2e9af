#include "contents/store/backends/s3_response.h"

#include <absl/strings/ascii.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/property_tree/xml_parser.hpp>
#include <sstream>

#include "common/base/overloaded.h"

namespace fieldlock {
namespace {

using boost::property_tree::ptree;

/// Returns an empty tree if `text` is not XML.
ptree parse_xml(const std::string& text) {
  std::istringstream stream{text};
  ptree tree;
  try {
    read_xml(stream, tree);
  } catch (const boost::property_tree::ptree_error&) {
    tree.clear();
  }
  return tree;
}

std::unexpected<StoreError> make_protocol_error(std::string reason) {
  return std::unexpected(StoreError{StoreErrorKind::unavailable, std::move(reason)});
}

std::string keep_printable_text(std::string text) {
  constexpr std::size_t max_text_bytes = 200;
  std::erase_if(text,
                [](char character) { return !absl::ascii_isprint(static_cast<unsigned char>(character)); });
  return text.substr(0, max_text_bytes);
}

StoreError convert_error(const StoreLocation& location, const HttpResponse& response) {
  const ptree tree = parse_xml(response.body);
  const std::string code = keep_printable_text(tree.get("Error.Code", ""));
  const std::string summary =
      fmt::format("HTTP status {}{}{}", response.status, code.empty() ? "" : " ", code);
  const auto make_denial = [&](std::string_view reason) {
    return StoreError{StoreErrorKind::denied, fmt::format("{} ({})", reason, summary)};
  };
  // A 404 without this code can come from a proxy, and says nothing about the object.
  if (code == "NoSuchKey") return {StoreErrorKind::not_found, "no such object"};
  if (response.status == 412 && !response.is_repeated)
    return {StoreErrorKind::already_exists, "the object exists"};
  if (response.status == 507 || code.contains("QuotaExceeded") || code.contains("StorageFull"))
    return {StoreErrorKind::no_space, fmt::format("the service is full ({})", summary)};
  if (code == "NoSuchBucket")
    return make_denial(fmt::format("the bucket {} does not exist", location.bucket));
  if (code == "InvalidAccessKeyId") return make_denial("the service does not know the access key id");
  if (code == "SignatureDoesNotMatch") return make_denial("the secret access key is wrong");
  if (response.status == 301 || code.starts_with("Authorization"))
    return make_denial(fmt::format("the bucket may not be in the region {}", location.region));
  if (response.status == 403) {
    // An expired signature, and one from the future, have the same code as a missing permission.
    return make_denial(
        fmt::format("the key lacks the permission, the signature has expired, or a clock is wrong: this host "
                    "has {:%a, %d %b "
                    "%Y %T} GMT, and the service {}",
                    fmt::gmtime(std::time(nullptr)), keep_printable_text(response.date)));
  }
  // The service's own message is omitted, because it can quote the request and its key id.
  return {StoreErrorKind::unavailable, summary};
}

StoreResult<StoreReply> parse_object(const GetRequest& request, HttpResponse& response) {
  if (request.length == 0) {
    if (response.status != 200) return make_protocol_error("the service answered with a part of the object");
    return StoreReply{.bytes = std::move(response.body)};
  }
  // HTTP permits a server to ignore the range.
  if (response.status == 200) {
    return StoreReply{.bytes = response.body.substr(
                          std::min<std::uint64_t>(request.offset, response.body.size()), request.length)};
  }
  const std::uint64_t end = request.offset + response.body.size();
  const std::string range = fmt::format("bytes {}-{}/", request.offset, end - 1);
  const bool is_expected =
      response.body.size() == request.length
          ? response.content_range.starts_with(range)
          : response.body.size() < request.length && response.content_range == range + std::to_string(end);
  if (!is_expected) {
    return make_protocol_error(fmt::format(
        "the service sent {} bytes of the range {:?}, for {} bytes at offset {}", response.body.size(),
        keep_printable_text(response.content_range), request.length, request.offset));
  }
  return StoreReply{.bytes = std::move(response.body)};
}

StoreResult<StoreReply> parse_listing(const std::string& prefix, const ListRequest& request,
                                      const std::string& body) {
  const ptree tree = parse_xml(body);
  const auto truncation = tree.get_optional<bool>("ListBucketResult.IsTruncated");
  if (!truncation) return make_protocol_error("the listing is malformed");
  ObjectPage page{.has_more = *truncation};
  for (const auto& [tag, element] : tree.get_child("ListBucketResult")) {
    if (tag != "Contents") continue;
    const std::string key = element.get("Key", "");
    const auto size = element.get_optional<std::uint64_t>("Size");
    if (!size || !key.starts_with(prefix + request.prefix))
      return make_protocol_error("the listing is malformed");
    std::string name = key.substr(prefix.size());
    if (name <= (page.objects.empty() ? request.start_after : page.objects.back().name) && !name.empty())
      return make_protocol_error("the listing is not sorted");
    // Consoles create an empty object with the name of the prefix.
    if (!name.empty()) page.objects.push_back({std::move(name), *size});
  }
  if (page.has_more && page.objects.empty()) return make_protocol_error("the listing has an empty page");
  return StoreReply{.page = std::move(page)};
}

}  // namespace

StoreResult<StoreReply> parse_s3_response(const StoreLocation& location, const StoreRequest& request,
                                          HttpResponse response) {
  // The range starts at or beyond the end of the object.
  if (response.status == 416 && std::holds_alternative<GetRequest>(request)) return {};
  if (response.status / 100 != 2) {
    StoreError error = convert_error(location, response);
    if (error.kind == StoreErrorKind::not_found && std::holds_alternative<DeleteRequest>(request)) return {};
    return std::unexpected(std::move(error));
  }
  return std::visit(
      Overloaded{[&](const GetRequest& get) { return parse_object(get, response); },
                 [&](const ListRequest& list) { return parse_listing(location.prefix, list, response.body); },
                 [](const auto& /*other*/) { return StoreResult<StoreReply>{}; }},
      request);
}

}  // namespace fieldlock
