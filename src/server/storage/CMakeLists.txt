add_component(storage fieldlock_base external::rocksdb external::lz4)
