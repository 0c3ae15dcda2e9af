add_component(net fieldlock_base external::openssl)
