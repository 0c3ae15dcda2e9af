#pragma once

#include <string>

#include "common/net/openssl.h"

namespace fieldlock {

/// Returns null if `text` is malformed or encrypted.
template <class Object>
OpensslPointer<Object> parse_pem(const std::string& text,
                                 Object* (*read)(BIO*, Object**, pem_password_cb*, void*)) {
  const OpensslPointer<BIO> input{BIO_new_mem_buf(text.data(), static_cast<int>(text.size()))};
  // The default callback would prompt on the terminal for the password of an encrypted key.
  OpensslPointer<Object> object{
      read(input.get(), nullptr, [](char*, int, int, void*) { return -1; }, nullptr)};
  ERR_clear_error();
  return object;
}

}  // namespace fieldlock
