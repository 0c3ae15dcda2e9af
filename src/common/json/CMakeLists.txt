add_component(json fieldlock_base)
