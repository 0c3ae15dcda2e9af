add_component(raft fieldlock_base)
