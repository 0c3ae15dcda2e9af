// An S3 service that answers wrongly, as a scripted server on loopback.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <future>
#include <thread>

#include "cluster/support/take_value.h"
#include "common/net/listener.h"
#include "contents/store/backends/endpoint_selector.h"
#include "contents/store/backends/http_client.h"
#include "contents/store/backends/request_window.h"
#include "contents/store/backends/s3_signature.h"
#include "contents/store/backends/store_backend.h"

namespace fieldlock {
namespace {

using ::testing::HasSubstr;

/// Answers the head of each request with `response`, and then ends its output.
class ScriptedServer {
 public:
  explicit ScriptedServer(std::string response) : response_(std::move(response)) {}

  [[nodiscard]] std::string get_endpoint() const {
    SocketAddress address;
    getsockname(listener_.get(), address.get(), &address.length);
    return format_address(get_numeric_address(address));
  }
  [[nodiscard]] int get_request_count() const { return request_count_; }

 private:
  void serve_requests(const std::stop_token& stop) {
    std::vector<Descriptor> connections;
    for (pollfd event{listener_.get(), POLLIN, 0}; !stop.stop_requested();) {
      if (poll(&event, 1, 10) != 1) continue;
      const int connection =
          connections.emplace_back(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)).get();
      std::array<char, 4096> buffer{};
      if (read(connection, buffer.data(), buffer.size()) <= 0) continue;
      ++request_count_;
      if (response_ == "silence") continue;
      send(connection, response_.data(), response_.size(), MSG_NOSIGNAL);
      shutdown(connection, SHUT_WR);
    }
  }

  std::string response_;
  Descriptor listener_ = take_value(open_listening_socket({"127.0.0.1", 0}));
  std::atomic<int> request_count_ = 0;
  std::jthread thread_{[this](const std::stop_token& stop) { serve_requests(stop); }};
};

std::string format_response(int status, std::string_view body, std::string_view headers = {}) {
  return fmt::format("HTTP/1.1 {} X\r\nConnection: close\r\nContent-Length: {}\r\n{}\r\n{}", status,
                     body.size(), headers, body);
}

std::shared_ptr<StoreBackend> open_store(std::vector<std::string> endpoints) {
  return open_store_backend(
      {{.endpoints = std::move(endpoints), .bucket = "b", .region = "r"}, {"id", "secret"}});
}

StoreResult<StoreReply> run_with_response(StoreRequest request, std::string response) {
  const ScriptedServer server{std::move(response)};
  return open_store({server.get_endpoint()})->run_request(std::move(request));
}

TEST(FaultyService, AWrongAnswerToAReadIsNeitherBytesNorAnAbsentObject) {
  for (const std::string& response : std::vector<std::string>{
           "", "garbage\r\n\r\n", format_response(503, "<Error><Code>SlowDown</Code></Error>"),
           format_response(404, "<html>a proxy</html>"), format_response(206, "abc"),
           format_response(206, "abc", "Content-Range: bytes 0-2/10\r\n"),
           format_response(206, "ab", "Content-Range: bytes 2-3/10\r\n"),
           format_response(206, "abcd", "Content-Range: bytes 2-5/6\r\n"),
           "HTTP/1.1 206 X\r\nContent-Length: 3\r\nContent-Range: bytes 2-4/10\r\n\r\nab",
           "HTTP/1.1 200 X\r\n\r\n012"}) {
    const auto result = run_with_response(GetRequest{"a", 2, 3}, response);
    ASSERT_FALSE(result) << response;
    EXPECT_EQ(result.error().kind, StoreErrorKind::unavailable) << response;
  }
}

TEST(FaultyService, AReadSelectsItsRangeIfTheServiceIgnoresIt) {
  EXPECT_EQ(run_with_response(GetRequest{"a", 2, 3}, format_response(200, "0123456")).value().bytes, "234");
}

TEST(FaultyService, AMalformedListingIsAnErrorAndNotAnEmptyStore) {
  const auto format_listing = [](std::string_view truncation, std::vector<std::string> keys) {
    for (std::string& key : keys) key = fmt::format("<Contents><Key>{}</Key><Size>1</Size></Contents>", key);
    return fmt::format("<ListBucketResult><IsTruncated>{}</IsTruncated>{}</ListBucketResult>", truncation,
                       fmt::join(keys, ""));
  };
  const ObjectPage page =
      run_with_response(ListRequest{"a/"}, format_response(200, format_listing("true", {"a/1", "a/2"})))
          .value()
          .page;
  EXPECT_TRUE(page.has_more);
  EXPECT_EQ(page.objects, (std::vector<ListedObject>{{"a/1", 1}, {"a/2", 1}}));
  for (const std::string& body :
       std::vector<std::string>{"", "<html/>", "<ListBucketResult>", format_listing("true", {}),
                                format_listing("false", {"a/2", "a/1"}), format_listing("false", {"b/1"})})
    EXPECT_FALSE(run_with_response(ListRequest{"a/"}, format_response(200, body))) << body;
}

TEST(FaultyService, ErrorsNameAFullServiceAndTheClocks) {
  EXPECT_EQ(run_with_response(PutRequest{"a"}, format_response(507, "")).error().kind,
            StoreErrorKind::no_space);
  const std::string denial = format_response(403, "<Error><Code>AccessDenied</Code></Error>",
                                             "Date: Mon, 01 Jan 2001 00:00:00 GMT\r\n");
  EXPECT_THAT(run_with_response(GetRequest{"a"}, denial).error().message,
              ::testing::AllOf(HasSubstr("a clock is wrong"), HasSubstr("01 Jan 2001")));
}

TEST(FaultyService, OnlyAUniqueObjectIsWrittenAgainAtAnotherEndpoint) {
  for (const auto& [mode, expected_count] : {std::pair{PutMode::create_unique, 2},
                                             std::pair{PutMode::create, 1}, std::pair{PutMode::replace, 1}}) {
    const ScriptedServer first{format_response(500, "")};
    const ScriptedServer second{format_response(500, "")};
    const auto result = open_store({first.get_endpoint(), second.get_endpoint()})
                            ->run_request(PutRequest{.name = "a", .mode = mode});
    EXPECT_EQ(result.error().kind, StoreErrorKind::unavailable);
    EXPECT_EQ(first.get_request_count() + second.get_request_count(), expected_count);
  }
}

TEST(FaultyService, AThrottledRequestReachesTwoEndpointsAtMost) {
  std::deque<ScriptedServer> servers;
  std::vector<std::string> endpoints(4);
  for (std::string& endpoint : endpoints)
    endpoint = servers.emplace_back(format_response(503, "")).get_endpoint();
  EXPECT_EQ(open_store(endpoints)->run_request(GetRequest{"a"}).error().kind, StoreErrorKind::unavailable);
  int request_count = 0;
  for (const ScriptedServer& server : servers) request_count += server.get_request_count();
  EXPECT_EQ(request_count, 2);
}

TEST(RequestWindow, HalvesOnceForEachWindowOfOverloadsAndGrowsByOneForEachOther) {
  RequestWindow window;
  TimePoint time;
  std::vector<TimePoint> start_times;
  const auto add_request = [&] { window.start_request([&] { start_times.push_back(time += 1ms); }); };
  // Each of the 20 callers sends another request after its result.
  const auto finish_window = [&](bool is_overloaded) {
    for (const TimePoint start_time : std::exchange(start_times, {})) {
      window.finish_request(start_time, time += 1ms, is_overloaded);
      add_request();
    }
    return start_times.size();
  };
  for (int index = 0; index < 20; ++index) add_request();
  EXPECT_EQ(finish_window(false), 20U);
  for (const std::size_t size : {10U, 5U, 2U, 2U}) EXPECT_EQ(finish_window(true), size);
  for (int index = 0; index < 4; ++index) std::ignore = finish_window(false);
  EXPECT_EQ(start_times.size(), 5U);
  for (int index = 0; index < 20; ++index) std::ignore = finish_window(false);
  EXPECT_EQ(start_times.size(), 20U);
}

TEST(FaultyService, ASilentEndpointTimesOut) {
  const ScriptedServer server{"silence"};
  std::promise<OrError<HttpResponse>> response;
  HttpClient client{{.endpoints = {server.get_endpoint()}, .progress_timeout = 100ms}};
  client.send_request({"GET", "/"},
                      [&](OrError<HttpResponse> result) { response.set_value(std::move(result)); });
  EXPECT_THAT(response.get_future().get().error(), HasSubstr("timeout"));
}

TEST(EndpointSelector, PrefersIdleEndpointsAndProbesAFailedOneAfterItsBackoff) {
  EndpointSelector selector{2, 0};
  const TimePoint time{};
  EXPECT_EQ(selector.start_request(time, {}), 0);
  EXPECT_EQ(selector.start_request(time, {}), 1);
  selector.finish_request(time, 0, true);
  EXPECT_EQ(selector.start_request(time, {}), 1);
  EXPECT_EQ(selector.start_request(time + 1s, {}), 0);
  EXPECT_EQ(selector.start_request(time + 1s, {}), 1);
  selector.finish_request(time + 1s, 0, true);
  EXPECT_EQ(selector.start_request(time + 2s, {}), 1);
  EXPECT_EQ(selector.start_request(time + 2s, {1}), 0);
  EXPECT_EQ(selector.start_request(time + 2s, {0, 1}), std::nullopt);
  selector.finish_request(time + 2s, 0, false);
  EXPECT_EQ(selector.start_request(time + 2s, {}), 0);
  EXPECT_EQ(selector.start_request(time + 2s, {}), 0);
}

// The example of a presigned URL in the S3 API reference.
TEST(S3Signer, ComputesTheDocumentedSignature) {
  const S3Signer signer{{"AKIAIOSFODNN7EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"}, "us-east-1"};
  const S3Request request{"GET", "/test.txt", {}, {{"host", "examplebucket.s3.amazonaws.com"}}};
  EXPECT_THAT(signer.format_target(request, signer.sign_request(request, 1'369'353'600, 86'400)),
              ::testing::EndsWith("=aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404"));
}

}  // namespace
}  // namespace fieldlock
