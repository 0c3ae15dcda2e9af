#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <latch>
#include <thread>

#include "fieldlock/client.h"
#include "fieldlock/scoped_lock.h"
#include "unit/client/tls_server.h"

namespace fieldlock::client {
namespace {

class RuntimeTest : public testing::Test {
 protected:
  Client open_session(std::uint32_t session_server = 0) {
    return cluster.open_session({session_server}).value();
  }

  template <class Predicate>
  void wait_until(Predicate predicate) {
    const TimePoint deadline = BootClock::now() + 30s;
    while (!server.access_script(predicate)) ASSERT_LT(BootClock::now(), deadline);
  }

  TlsServer server;
  InodeId file = server.access_script(
      [](ScriptedServer& script) { return script.add_inode(root_inode, "file", FileType::file); });
  Cluster cluster = Cluster::open(server.get_config_path(), {.io_thread_count = 2}).value();
};

TEST_F(RuntimeTest, AnswersCacheHitsOnCallingThread) {
  Client client = open_session();
  EXPECT_FALSE(client.stat("/file").value().is_cached);
  EXPECT_TRUE(client.stat("/file").value().is_cached);
  std::thread::id callback_thread;
  client.call_async(Stat{file}, {},
                    [&](const Result<StatReply>&) { callback_thread = std::this_thread::get_id(); });
  EXPECT_EQ(callback_thread, std::this_thread::get_id());
}

TEST_F(RuntimeTest, ReadersNeverSeeValueOlderThanAcknowledgedRevoke) {
  Client client = open_session();
  std::atomic<std::uint64_t> acknowledged_size = 0;
  std::vector<std::jthread> readers;
  for (int index = 0; index < 4; ++index) {
    readers.emplace_back([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const std::uint64_t least_size = acknowledged_size;
        ASSERT_GE(client.stat("/file").value().attributes.size->size, least_size);
      }
    });
  }
  for (std::uint64_t size = 1; size <= 200; ++size) {
    ASSERT_TRUE(client.stat(file));
    server.access_script([&](ScriptedServer& script) { script.inodes[file].attributes.size->size = size; });
    server.broadcast(Revoke{size, {GrantKey::for_group(file, Groups::size)}});
    wait_until([&](ScriptedServer& script) { return script.acknowledged_sequence == size; });
    acknowledged_size = size;
  }
}

TEST_F(RuntimeTest, ManySessionsConnectAtOnceAndSayGoodbye) {
  constexpr std::size_t session_count = 100;
  std::vector<Client> clients;
  std::latch remaining_calls{session_count};
  for (std::size_t index = 0; index < session_count; ++index) {
    // Half of the sessions start at the silent server.
    clients.push_back(open_session(index % 2));
    clients.back().call_async(Create{"/new"}, {}, [&](const Result<InodeReply>& result) {
      EXPECT_TRUE(result);
      remaining_calls.count_down();
    });
  }
  remaining_calls.wait();
  clients.clear();
  wait_until([&](ScriptedServer& script) { return script.goodbye_count >= session_count; });
}

TEST_F(RuntimeTest, SaysGoodbyeBehindMoreOutputThanTheSocketHolds) {
  Client client = open_session();
  ASSERT_TRUE(client.stat("/file"));
  server.access_script([](ScriptedServer& script) { script.is_withholding_results = true; });
  // The I/O thread waits in this callback, so it sends all calls before it reads the server's next frame.
  std::latch is_frame_sent{1};
  client.call_async(Stat{"/absent"}, {}, [&](const Result<StatReply>&) {
    for (int index = 0; index < 400; ++index) {
      client.call_async(SetXattr{file, "user.name", std::string(60'000, 'x')}, {}, [](const auto&) {});
    }
    is_frame_sent.wait();
  });
  wait_until([](ScriptedServer& script) { return script.calls.size() == 2; });
  server.broadcast(
      server.access_script([](ScriptedServer& script) { return script.answer_call(script.calls.back()); }));
  // A second Welcome makes the session leave its server.
  server.broadcast(Welcome{});
  is_frame_sent.count_down();
  wait_until([](ScriptedServer& script) { return script.goodbye_count >= 1; });
}

TEST_F(RuntimeTest, ClosingASessionWithABacklogCompletesEveryCall) {
  constexpr std::size_t call_count = 20'000;
  const CallOptions options;
  std::atomic<std::size_t> completed_count = 0;
  {
    Client client = open_session();
    ASSERT_TRUE(client.stat("/file"));
    server.broadcast(OverloadNotice{{options.credentials.uid}});
    // Its result follows the notice.
    ASSERT_FALSE(client.stat("/absent"));
    server.access_script([](ScriptedServer& script) { script.is_withholding_results = true; });
    for (std::size_t index = 0; index < call_count; ++index)
      client.call_async(Create{"/new"}, options, [&](const Result<InodeReply>&) { ++completed_count; });
  }
  EXPECT_EQ(completed_count, call_count);
}

TEST_F(RuntimeTest, CallbackCanCallAsynchronouslyButNotBlock) {
  Client client = open_session();
  std::promise<bool> is_successful;
  client.call_async(Create{"/first"}, {}, [&](const Result<InodeReply>&) {
    EXPECT_EQ(client.call(Create{"/blocking"}).error().status, Status::invalid_argument);
    client.call_async(Create{"/second"}, {},
                      [&](const Result<InodeReply>& result) { is_successful.set_value(result.has_value()); });
  });
  EXPECT_TRUE(is_successful.get_future().get());
}

TEST_F(RuntimeTest, SendsNoCallWhoseTimeoutEndedDuringAPauseOfTheIoThread) {
  std::latch is_paused{1};
  std::latch is_resumed{1};
  std::promise<Status> status;
  Client client = open_session();
  client.call_async(Stat{"/absent"}, {}, [&](const Result<StatReply>&) {
    is_paused.count_down();
    is_resumed.wait();
  });
  is_paused.wait();
  client.call_async(Create{"/new"}, {.timeout = 1s}, [&](const Result<InodeReply>& result) {
    status.set_value(result ? Status::ok : result.error().status);
  });
  std::this_thread::sleep_for(1s);
  is_resumed.count_down();
  EXPECT_EQ(status.get_future().get(), Status::retry);
}

TEST_F(RuntimeTest, CallbackCanDestroyLastClient) {
  std::optional<Client> client = Cluster::open(server.get_config_path())->open_session({0}).value();
  std::latch is_started{1};
  client->call_async(Create{"/new"}, {}, [&](const Result<InodeReply>&) {
    is_started.wait();
    client.reset();
  });
  is_started.count_down();
  wait_until([](ScriptedServer& script) { return script.goodbye_count == 1; });
}

TEST_F(RuntimeTest, DestructorCompletesUnfinishedCalls) {
  server.access_script([](ScriptedServer& script) { script.is_withholding_results = true; });
  std::optional<Client> client = open_session();
  Status status = Status::ok;
  client->call_async(Create{"/new"}, {},
                     [&](const Result<InodeReply>& result) { status = result.error().status; });
  wait_until([](ScriptedServer& script) { return !script.calls.empty(); });
  client.reset();
  EXPECT_EQ(status, Status::unknown);
}

TEST_F(RuntimeTest, ScopedLockUnlocksOnce) {
  server.access_script(
      [&](ScriptedServer& script) { script.mutation_results = {{.inode = file, .token = FencingToken{7}}}; });
  Client client = open_session();
  EXPECT_EQ(ScopedLock::acquire(client, Lock{"/file", Groups::xattr}).value().get_token(), FencingToken{7});
  const auto mutations = server.access_script([](ScriptedServer& script) { return script.get_mutations(); });
  ASSERT_EQ(mutations.size(), 2U);
  EXPECT_EQ(std::get<UnlockOperation>(mutations[1].operation).groups, Groups::xattr);
}

TEST_F(RuntimeTest, ReportsStatusOfReachableAndSilentServers) {
  const ClusterStatus status = cluster.get_status().value();
  EXPECT_EQ(status.lease_ms, 1500U);
  EXPECT_EQ(status.servers.at(0).state, ServerState::up);
  EXPECT_EQ(status.servers.at(1).state, ServerState::down);
}

TEST_F(RuntimeTest, DeclaresOnlyUnreachableServersLost) {
  EXPECT_EQ(cluster.declare_lost({0}).error().status, Status::busy);
  EXPECT_EQ(cluster.declare_lost({2}).error().status, Status::invalid_argument);
  // A server that accepts connections is only stalled.
  EXPECT_EQ(cluster.declare_lost({1}).error().status, Status::busy);
  server.close_silent_socket();
  ASSERT_TRUE(cluster.declare_lost({1}));
  const Call call = server.access_script([](ScriptedServer& script) { return script.calls.back(); });
  EXPECT_EQ(std::get<DeclareLostCall>(call.body).servers, std::vector{ServerId{1}});
}

TEST_F(RuntimeTest, RejectsBadOptions) {
  EXPECT_FALSE(cluster.open_session({.session_server = 2}));
  EXPECT_FALSE(Cluster::open(server.get_config_path(), {.io_thread_count = 0}));
  EXPECT_NE(Cluster::open("/nonexistent/client.toml").error().message.find("client.toml"), std::string::npos);
}

}  // namespace
}  // namespace fieldlock::client
