import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coblob.Client;
import coblob.CoblobException;
import coblob.Status;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.function.Executable;

/** Clients of two nodes, and a unique key. All keys that have it as a prefix are deleted after the test. */
abstract class ClientFixture {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  final Client client = Client.connect();
  final Client remoteClient = Client.connect(Path.of(System.getenv("COBLOB_REMOTE_SOCKET")));
  final String key = "test/" + UUID.randomUUID() + "/";

  @AfterEach
  void closeClients() {
    remoteClient.deletePrefix(key);
    remoteClient.close();
    client.close();
  }

  static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  static byte[] createValue(int size, int content) {
    byte[] value = new byte[size];
    Arrays.fill(value, (byte) content);
    return value;
  }

  static CoblobException assertFails(Status status, Executable call) {
    CoblobException error = assertThrows(CoblobException.class, call);
    assertEquals(status, error.getStatus(), error.getMessage());
    return error;
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    for (long deadline = System.nanoTime() + TIMEOUT.toNanos(); !condition.getAsBoolean(); Thread.sleep(10)) {
      assertTrue(System.nanoTime() < deadline, "the condition was false for " + TIMEOUT);
    }
  }
}
