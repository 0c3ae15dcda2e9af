add_component(base external::abseil)
target_include_directories(fieldlock_base PUBLIC ${PROJECT_SOURCE_DIR}/include)
target_compile_definitions(fieldlock_base PUBLIC FMT_HEADER_ONLY XXH_INLINE_ALL)
