// Lists a path with the C API, and prints the status and the entry count. See the .py file.
#include <cstdio>

#include "fieldlock/fieldlock.h"

int main(int /*argument_count*/, char** arguments) {
  fieldlock_cluster* cluster = nullptr;
  fieldlock_client* client = nullptr;
  if (fieldlock_open_cluster(arguments[1], &cluster) || fieldlock_open_session(cluster, &client)) return 1;
  int entry_count = 0;
  const auto count_entry = [](void* context, const char* /*name*/,
                              const fieldlock_attributes* /*attributes*/) {
    // The first entry waits for a byte of input.
    if (++*static_cast<int*>(context) != 1) return true;
    std::puts("started");
    std::fflush(stdout);
    return std::getchar() != EOF;
  };
  const fieldlock_status status =
      fieldlock_list(client, {.path = arguments[2]}, 0, count_entry, &entry_count, nullptr);
  if (status == FIELDLOCK_OK) return std::printf("%d", entry_count) < 0;
  std::printf("%s", fieldlock_get_status_name(status));
}
