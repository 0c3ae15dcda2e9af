#pragma once

#include <unistd.h>

#include <filesystem>
#include <future>
#include <list>
#include <thread>

#include "common/config/client_config.h"
#include "common/net/certificate_authority.h"
#include "common/net/connection.h"
#include "common/net/listener.h"
#include "support/local_address.h"
#include "unit/client/scripted_server.h"

namespace fieldlock::client {

/// A ScriptedServer on a loopback socket and a thread of its own. Its configuration file lists it as server
/// 0, and as server 1 a socket that listens but never accepts.
class TlsServer {
 public:
  TlsServer() {
    Descriptor socket = open_listening_socket({"127.0.0.1", 0}).value();
    const ClientConfig config{{get_local_address(socket), get_local_address(silent_socket_)},
                              authority_.issue_admin_credentials()};
    check(write_client_config(config_path_, config).has_value(), "the configuration is written");
    listener_.emplace(loop_, std::move(socket), [this](OrError<Descriptor> accepted, const SocketAddress&) {
      accept_connection(std::move(accepted).value());
    });
    thread_ = std::thread{[this] { loop_.run(); }};
  }
  TlsServer(const TlsServer&) = delete;
  TlsServer& operator=(const TlsServer&) = delete;
  ~TlsServer() {
    loop_.stop();
    thread_.join();
    std::filesystem::remove(config_path_);
  }

  [[nodiscard]] const std::filesystem::path& get_config_path() const { return config_path_; }

  /// Returns `function(script)`, which runs on the server's thread.
  template <class Function>
  auto access_script(Function function) {
    std::packaged_task<decltype(function(script_))()> task{[&] { return function(script_); }};
    auto result = task.get_future();
    loop_.post(std::move(task));
    return result.get();
  }

  /// Server 1 then refuses connections.
  void close_silent_socket() { silent_socket_ = Descriptor{}; }

  void broadcast(const ServerMessage& message) {
    access_script([&](ScriptedServer&) {
      for (Connection& connection : connections_) connection.send(encode(message));
    });
  }

 private:
  void accept_connection(Descriptor socket) {
    const auto position = connections_.emplace(connections_.end());
    const auto answer = [this, position](std::string_view frame) {
      if (const std::string reply = script_.answer_frame(frame); !reply.empty()) position->send(reply);
    };
    *position = Connection::accept(loop_, tls_, std::move(socket), {},
                                   {.on_frame = answer, .on_close = [this, position](const CloseReason&) {
                                      connections_.erase(position);
                                    }});
  }

  std::filesystem::path config_path_ = std::filesystem::temp_directory_path() /
                                       ("fieldlock-client-test-" + std::to_string(getpid()) + ".toml");
  CertificateAuthority authority_{"test"};
  TlsContext tls_ = TlsContext::create(authority_.issue_server_credentials(ServerId{0})).value();
  Descriptor silent_socket_ = open_listening_socket({"127.0.0.1", 0}).value();
  ScriptedServer script_;
  EventLoop loop_;
  std::list<Connection> connections_;
  std::optional<Listener> listener_;
  std::thread thread_;
};

}  // namespace fieldlock::client
