add_component(lock fieldlock_mesh)
