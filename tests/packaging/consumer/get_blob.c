#include <coblob/coblob.h>
#include <stdio.h>
#include <string.h>

int main(void) {
  const char* key = "consumer";
  coblob_client* client;
  coblob_view view;
  if (coblob_connect(NULL, &client) != COBLOB_OK) return 1;
  if (coblob_get(client, key, strlen(key), NULL, &view) != COBLOB_OK) return 1;
  fwrite(view.data, 1, view.size, stdout);
  coblob_release_view(&view);
  coblob_close(client);
  return 0;
}
