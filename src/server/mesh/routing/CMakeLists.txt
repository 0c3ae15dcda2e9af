add_component(routing fieldlock_mesh)
