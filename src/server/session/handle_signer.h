#pragma once

#include <array>
#include <memory>

#include "common/base/principal.h"
#include "common/protocol/client_messages.h"
#include "common/protocol/shard_messages.h"

struct evp_cipher_ctx_st;

namespace fieldlock {

/// Issues and verifies signed handles. docs/design/handles.md has the rules.
class HandleSigner {
 public:
  [[nodiscard]] bool has_key() const { return ciphers_.front() != nullptr; }
  void set_key(const HandleKey& key);

  // The rest needs the key.

  [[nodiscard]] SignedHandle sign_handle(CertificateSerial serial, InodeId inode,
                                         std::uint32_t access_mask) const;
  void erase_invalid_handles(CertificateSerial serial, std::vector<SignedHandle>& handles) const;
  /// Returns the handles of the inodes that `result` reveals to the restricted `principal`, except a new one.
  [[nodiscard]] std::vector<SignedHandle> sign_result(const Principal& principal,
                                                      const ResultBody& result) const;

 private:
  struct CipherDeleter {
    void operator()(evp_cipher_ctx_st* cipher) const;
  };

  /// Each access mask has its own key, because the inode and the serial number fill the block.
  std::array<std::unique_ptr<evp_cipher_ctx_st, CipherDeleter>, 4> ciphers_;
};

}  // namespace fieldlock
