import static org.junit.jupiter.api.Assertions.*;

import coblob.*;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.ReadOnlyBufferException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class ViewTest extends ClientFixture {
  private static final int SIZE = 1 << 20;

  // Overwrites the key until the node has reused the memory of its earlier values.
  private void reuseMemory() throws InterruptedException {
    for (int count = 0; count < 60; ++count) {
      if (count % 20 == 0) System.gc();
      remoteClient.put(key, createValue(SIZE, 'x'));
      client.get(key).close();
      Thread.sleep(5);
    }
  }

  private static long getPinCount() {
    try {
      Process process = new ProcessBuilder(System.getenv("COBLOB_PROGRAM"), "status", "--json").start();
      String status = new String(process.getInputStream().readAllBytes());
      return Pattern.compile("\"pin_count\": *(\\d+)")
          .matcher(status)
          .results()
          .mapToLong(match -> Long.parseLong(match.group(1)))
          .sum();
    } catch (java.io.IOException error) {
      throw new AssertionError(error);
    }
  }

  @Test
  void readsLittleEndianNumbersWithinItsBounds() {
    client.put(key,
        ByteBuffer.allocate(21)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put((byte) -2)
            .putFloat(1.5f)
            .putDouble(0.25)
            .putDouble(-8)
            .flip());
    try (View view = client.get(key)) {
      assertEquals(-2, view.getByte(0));
      assertEquals(1.5f, view.getFloat(1));
      assertEquals(-8, view.getDouble(13));
      assertEquals(view.asByteBuffer().getLong(5), view.getLong(5));
      double[] numbers = new double[3];
      view.copyTo(5, numbers, 1, 2);
      assertArrayEquals(new double[] {0, 0.25, -8}, numbers);
      for (Executable call : List.<Executable>of(()
                                                     -> view.getByte(-1),
               ()
                   -> view.getByte(21),
               ()
                   -> view.getLong(14),
               ()
                   -> view.getInt(Integer.MAX_VALUE),
               ()
                   -> view.copyTo(0, numbers, 0, 3),
               () -> view.copyTo(0, numbers, 2, 2), () -> view.copyTo(1, new byte[21], 0, 21))) {
        assertThrows(IndexOutOfBoundsException.class, call);
      }
      assertThrows(ReadOnlyBufferException.class, () -> view.asByteBuffer().put(0, (byte) 0));
      assertThrows(ReadOnlyBufferException.class, () -> client.getInto(key, view.asByteBuffer()));
    }
  }

  @Test
  void refusesEachAccessAfterCloseAndFromAnotherThread() {
    client.put(key, new byte[8]);
    View view = client.get(key);
    List<Runnable> accesses = List.of(()
                                          -> view.getLong(0),
        view::toByteArray, view::asByteBuffer,
        () -> view.copyTo(ByteBuffer.allocateDirect(8)), () -> view.copyTo(0, new double[1], 0, 1), view::close);
    for (Runnable access : accesses) {
      CompletableFuture<Void> result = CompletableFuture.runAsync(access, task -> new Thread(task).start());
      assertTrue(assertThrows(CompletionException.class, result::join).getCause() instanceof IllegalStateException);
    }
    view.close();
    for (Runnable access : accesses.subList(0, 5)) assertThrows(IllegalStateException.class, access::run);
  }

  @Test
  void secondCloseDoesNotReleaseTheNextView() throws InterruptedException {
    client.put(key, createValue(SIZE, 'a'));
    client.get(key).close();
    View first = client.get(key);
    first.close();
    try (View second = client.get(key)) {
      first.close();
      reuseMemory();
      assertArrayEquals(createValue(SIZE, 'a'), second.toByteArray());
    }
  }

  @Test
  void sliceOfAClosedViewKeepsItsBytesUntilItIsCollected() throws InterruptedException {
    client.put(key, createValue(SIZE, 'a'));
    ByteBuffer slice;
    try (Client reader = Client.connect(Path.of(System.getenv("COBLOB_SOCKET"))); View view = reader.get(key)) {
      slice = view.asByteBuffer().slice(1, SIZE - 1);
    }
    reuseMemory();
    assertEquals(ByteBuffer.wrap(createValue(SIZE - 1, 'a')), slice);
    slice = null;
    waitUntil(() -> {
      System.gc();
      return getPinCount() == 0;
    });
  }

  @Test
  void unreachableBuffersAreReleasedWithoutOtherGarbage() throws InterruptedException {
    client.put(key, createValue(8 * SIZE, 'a'));
    for (int count = 0; count < 200; ++count) {
      try (View view = client.get(key)) {
        assertEquals('a', view.asByteBuffer().get(count));
      }
    }
    long pinCount = getPinCount();
    assertTrue(pinCount < 200, pinCount + " pins");
  }
}
