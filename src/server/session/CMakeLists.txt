add_component(session fieldlock_holder external::openssl)
