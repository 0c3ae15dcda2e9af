#include <CLI/CLI.hpp>
#include <csignal>

#include "common/json/terminal_escape.h"
#include "common/net/descriptor.h"
#include "server/runtime/build_version.h"
#include "server/runtime/log.h"
#include "server/runtime/run_server.h"

/// jemalloc's settings. The event loop is bound by cache and TLB misses, and a page fault in a virtual
/// machine stalls it for long, so the heap uses huge pages and keeps freed ones for a while.
extern "C" const char* malloc_conf;
// Each arena keeps the pages of its own peak, so the background threads share one.
// Thread caches hold the coroutine frames of a burst of requests, and are trimmed rarely.
// NOLINTNEXTLINE(*-non-const-global-variables)
const char* malloc_conf =
    "thp:always,narenas:1,dirty_decay_ms:120000,lg_extent_max_active_fit:16,"
    "tcache_nslots_small_min:512,tcache_nslots_small_max:1024,tcache_gc_incr_bytes:8388608";

int main(int argument_count, char** arguments) {
  CLI::App app{
      "Runs one Fieldlock server in the foreground, until SIGTERM or SIGINT. It logs to standard error, and "
      "reloads its certificate on SIGHUP.",
      "fieldlockd"};
  std::string config_path;
  app.add_option("--config", config_path, "A server.toml that `fieldlock cluster init` or `start` wrote")
      ->type_name("FILE")
      ->required();
  app.set_version_flag("--version", fieldlock::get_build_version());
  app.failure_message(fieldlock::format_parse_error);
  CLI11_PARSE(app, argument_count, arguments);

  // A closed log pipe must not stop the server.
  std::signal(SIGPIPE, SIG_IGN);
  fieldlock::raise_descriptor_limit();
  fieldlock::configure_log();
  const auto result = fieldlock::run_server(config_path);
  if (!result) fieldlock::log_error(result.error());
  return result ? EXIT_SUCCESS : EXIT_FAILURE;
}
