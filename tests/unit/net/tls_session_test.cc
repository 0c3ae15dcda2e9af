#include "common/net/tls_session.h"

#include <sys/socket.h>

#include <array>

#include "common/net/descriptor.h"
#include "unit/net/loop_fixture.h"

namespace fieldlock {
namespace {

/// A TlsSession whose peer is a plain OpenSSL client.
class TlsSessionTest : public LoopFixture {
 protected:
  void SetUp() override {
    std::array<int, 2> sockets{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    const Descriptor session_socket{sockets[0]};
    const Descriptor peer_socket{sockets[1]};
    SSL_set_bio(peer.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_connect_state(peer.get());
    for (bool is_complete = false; !is_complete;) {
      SSL_do_handshake(peer.get());
      std::string ciphertext = take_peer_output();
      ASSERT_EQ(::send(peer_socket.get(), ciphertext.data(), ciphertext.size(), 0), std::ssize(ciphertext));
      ciphertext.clear();
      is_complete = session.advance_handshake(session_socket.get(), ciphertext).value();
      deliver_to_peer(ciphertext);
    }
  }

  std::string take_peer_output() {
    std::string ciphertext(BIO_ctrl_pending(SSL_get_wbio(peer.get())), '\0');
    BIO_read(SSL_get_wbio(peer.get()), ciphertext.data(), static_cast<int>(ciphertext.size()));
    return ciphertext;
  }
  void deliver_to_peer(std::string_view ciphertext) {
    BIO_write(SSL_get_rbio(peer.get()), ciphertext.data(), static_cast<int>(ciphertext.size()));
  }
  /// Returns the peer's records: `count` requests for a key update, each followed by one byte.
  std::string request_key_updates(int count) {
    for (int index = 0; index < count; ++index) {
      EXPECT_EQ(SSL_key_update(peer.get(), SSL_KEY_UPDATE_REQUESTED), 1);
      EXPECT_EQ(SSL_write(peer.get(), "x", 1), 1);
    }
    return take_peer_output();
  }
  std::expected<std::size_t, CloseReason> decrypt(std::string_view ciphertext) {
    return session.decrypt(ciphertext, buffer);
  }

  TlsSession session{create_server_tls(0), TlsRole::accepting};
  OpensslPointer<SSL> peer{SSL_new(create_admin_tls().get_handle().get())};
  std::array<char, 16'384> buffer{};
};

TEST_F(TlsSessionTest, AStaleEntryInTheErrorQueueDoesNotFailAnIncompleteRecord) {
  ASSERT_EQ(SSL_write(peer.get(), "abc", 3), 3);
  const std::string record = take_peer_output();
  ERR_raise(ERR_LIB_USER, ERR_R_INTERNAL_ERROR);
  EXPECT_EQ(decrypt(record.substr(0, 10)).value_or(1), 0);
  EXPECT_EQ(decrypt(record.substr(10)).value_or(0), 3);
}

TEST_F(TlsSessionTest, ThePeerDecryptsTheRecordsThatFollowItsKeyUpdates) {
  ASSERT_EQ(decrypt(request_key_updates(10)).value_or(0), 10);
  std::string ciphertext;
  ASSERT_TRUE(session.encrypt("reply", ciphertext));
  deliver_to_peer(ciphertext);
  ASSERT_EQ(SSL_read(peer.get(), buffer.data(), static_cast<int>(buffer.size())), 5);
  EXPECT_EQ(std::string_view(buffer.data(), 5), "reply");
}

TEST_F(TlsSessionTest, TheAnswersToKeyUpdatesAreBounded) {
  const auto result = decrypt(request_key_updates(3000));
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().cause, CloseCause::protocol);
}

}  // namespace
}  // namespace fieldlock
