#include "server/session/handle_signer.h"

#include <openssl/evp.h>

#include <bit>

#include "common/base/check.h"
#include "common/protocol/permissions.h"
#include "server/session/authorization.h"

namespace fieldlock {
namespace {

constexpr int block_bytes = 16;
using Block = std::array<unsigned char, block_bytes>;

std::uint32_t get_open_access(const Principal& principal, const Attributes& attributes) {
  if (!attributes.ownership) return 0;
  std::uint32_t access_mask = 0;
  for (const std::uint32_t access : {read_access, write_access}) {
    const auto is_permitted = [&](const Credentials& credentials) {
      return has_access(credentials, attributes.type, *attributes.ownership, access);
    };
    if (can_pass_check(principal, *attributes.ownership, is_permitted)) access_mask |= access;
  }
  return access_mask;
}

}  // namespace

void HandleSigner::CipherDeleter::operator()(evp_cipher_ctx_st* cipher) const { EVP_CIPHER_CTX_free(cipher); }

void HandleSigner::set_key(const HandleKey& key) {
  check(key.bytes.size() == ciphers_.size() * block_bytes,
        "the handle key has one part for each access mask");
  for (std::size_t index = 0; index < ciphers_.size(); ++index) {
    auto& cipher = ciphers_.at(index);
    cipher.reset(EVP_CIPHER_CTX_new());
    const auto* part = reinterpret_cast<const unsigned char*>(&key.bytes[index * block_bytes]);
    check(cipher && EVP_EncryptInit_ex(cipher.get(), EVP_aes_128_ecb(), nullptr, part, nullptr) == 1,
          "AES-128 is available");
  }
}

// For messages of exactly one block, the block cipher is itself a MAC.
SignedHandle HandleSigner::sign_handle(CertificateSerial serial, InodeId inode,
                                       std::uint32_t access_mask) const {
  access_mask &= read_access | write_access;
  auto block = std::bit_cast<Block>(std::array{std::to_underlying(inode), std::to_underlying(serial)});
  int byte_count = 0;
  check(EVP_EncryptUpdate(ciphers_.at(access_mask / write_access).get(), block.data(), &byte_count,
                          block.data(), block_bytes) == 1 &&
            byte_count == block_bytes,
        "AES encrypts one block");
  // The library stores 0 for a missing MAC.
  return {inode, static_cast<std::uint8_t>(access_mask),
          std::bit_cast<std::array<std::uint64_t, 2>>(block)[0] | 1U};
}

void HandleSigner::erase_invalid_handles(CertificateSerial serial, std::vector<SignedHandle>& handles) const {
  std::erase_if(handles, [&](const SignedHandle& handle) {
    return handle.mac != sign_handle(serial, handle.inode, handle.access_mask).mac;
  });
}

std::vector<SignedHandle> HandleSigner::sign_result(const Principal& principal,
                                                    const ResultBody& result) const {
  std::vector<SignedHandle> handles;
  const auto add_handle = [&](InodeId inode, std::uint32_t access_mask) {
    if (inode != root_inode) handles.push_back(sign_handle(principal.serial, inode, access_mask));
  };
  const auto add_value = [&](const std::optional<InodeValue>& value) {
    if (!value) return;
    const Attributes& attributes = value->attributes;
    add_handle(attributes.inode, get_open_access(principal, attributes));
    // The name ".." leads to the parent.
    if (attributes.type == FileType::directory && attributes.link && attributes.ownership &&
        can_search(principal, *attributes.ownership))
      add_handle(attributes.link->parent, 0);
  };
  if (const auto* read = std::get_if<ReadResult>(&result)) {
    add_value(read->directory);
    add_value(read->value);
    for (const PathStepResult& step : read->further_results) add_value(step.value);
  } else if (const auto* page = std::get_if<ListPage>(&result)) {
    // A listing with groups has needed search permission. The ancestors of a file with one link are certain
    // to include this directory, so only the others need a signature.
    for (const DirectoryEntry& entry : page->entries) {
      const Attributes& attributes = entry.attributes;
      if (attributes.link && attributes.link->link_count > 1) add_handle(attributes.inode, 0);
    }
  } else if (const auto* mutation = std::get_if<MutationResult>(&result)) {
    if (mutation->outcome == MutationOutcome::redirected) add_handle(mutation->inode, 0);
  }
  return handles;
}

}  // namespace fieldlock
