add_component(mount fieldlock_client external::fuse)
target_compile_definitions(fieldlock_mount PRIVATE FUSE_USE_VERSION=312)
