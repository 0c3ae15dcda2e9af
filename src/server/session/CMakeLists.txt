add_component(session fieldlock_routing external::openssl)
