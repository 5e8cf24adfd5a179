#include <coblob/client.h>

int main() {
  const coblob::Result<coblob::Client> client = coblob::Client::connect();
  return client && client->put("consumer", "written in C++") ? 0 : 1;
}
