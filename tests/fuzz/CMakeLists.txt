# Each *_fuzzer.cc is a libFuzzer executable in builds with AddressSanitizer. Other builds only define its object
# file, so that the linter finds its compile command.
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)

# The parsers are compiled into the fuzzers again, because the libraries lack coverage instrumentation.
set(journal_fuzzer_parsers change_batch.cc change_coalescer.cc segment_format.cc)
list(TRANSFORM journal_fuzzer_parsers PREPEND ${PROJECT_SOURCE_DIR}/src/server/storage/)

foreach(source IN LISTS fuzzer_sources)
  cmake_path(GET source STEM fuzzer)
  if(FIELDLOCK_SANITIZERS MATCHES "address")
    add_executable(${fuzzer} ${source} ${${fuzzer}_parsers})
    target_compile_options(${fuzzer} PRIVATE -fsanitize=fuzzer)
    target_link_options(${fuzzer} PRIVATE -fsanitize=fuzzer)
    add_test(NAME ${fuzzer} COMMAND ${fuzzer} -seed=1 -runs=100000 -len_control=0 -max_len=1024)
    set_tests_properties(${fuzzer} PROPERTIES LABELS fuzz TIMEOUT 600)
  else()
    add_library(${fuzzer} OBJECT EXCLUDE_FROM_ALL ${source})
  endif()
  target_link_libraries(${fuzzer} PRIVATE fieldlock_replication)
endforeach()
