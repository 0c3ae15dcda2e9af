// Publishes an empty file in /example under the name given, through the C API.

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

#include "fieldlock/fieldlock.h"

static void exit_on_failure(fieldlock_status status) {
  if (status == FIELDLOCK_OK) return;
  fprintf(stderr, "%s %s\n", fieldlock_get_status_name(status), fieldlock_get_error_message());
  exit(EXIT_FAILURE);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    fputs("Usage: publish_file_c CLIENT_TOML NAME\n", stderr);
    return EXIT_FAILURE;
  }
  fieldlock_cluster* cluster = NULL;
  fieldlock_client* client = NULL;
  exit_on_failure(fieldlock_open_cluster(arguments[1], &cluster));
  exit_on_failure(fieldlock_open_session(cluster, &client));

  const fieldlock_location directory_path = {.path = "/example"};
  const fieldlock_status status = fieldlock_mkdir(client, directory_path, 0755, 0, 0, NULL, NULL);
  if (status != FIELDLOCK_EEXIST) exit_on_failure(status);
  fieldlock_attributes directory;
  exit_on_failure(fieldlock_stat(client, directory_path, 0, 0, &directory, NULL));

  uint64_t inode = 0;
  const fieldlock_location file = {.base = directory.inode, .path = arguments[2]};
  exit_on_failure(fieldlock_create(client, file, 0640, &inode, NULL));
  printf("Published /example/%s as inode %" PRIu64 "\n", arguments[2], inode);

  fieldlock_close_session(client);
  fieldlock_close_cluster(cluster);
  return EXIT_SUCCESS;
}
