import static org.junit.jupiter.api.Assertions.*;

import coblob.*;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientTest extends ClientFixture {
  @Test
  void readsEachSizeFromAnotherNode() {
    for (int size : new int[] {0, 1, 512, 40_000, 3 << 20}) {
      byte[] value = createValue(size, size + 1);
      long version = remoteClient.put(key, value);
      assertArrayEquals(value, client.getBytes(key));
      byte[] destination = new byte[size];
      assertEquals(new CopyResult(size, version), client.getInto(key, destination));
      assertArrayEquals(value, destination);
      try (View view = client.get(key, new ReadOptions().linearizable().minVersion(version))) {
        assertEquals(ByteBuffer.wrap(value), view.asByteBuffer());
      }
    }
    assertTrue(remoteClient.delete(key));
    assertFalse(remoteClient.delete(key));
    assertNull(client.get(key));
    assertNull(client.getBytes(key));
    assertNull(client.getInto(key, new byte[1]));
    assertNull(client.stat(key));
  }

  @Test
  void usesTheRemainingBytesOfEachKindOfBuffer() {
    ByteBuffer array = ByteBuffer.wrap(encodeText("..abc.."));
    ByteBuffer direct = ByteBuffer.allocateDirect(7).put(0, array.array());
    for (ByteBuffer value : List.of(array, array.asReadOnlyBuffer(), direct, direct.asReadOnlyBuffer())) {
      client.put(key, value.position(2).limit(5));
      assertEquals(2, value.position());
      assertArrayEquals(encodeText("abc"), remoteClient.getBytes(key));
    }
    for (ByteBuffer destination : List.of(ByteBuffer.allocate(6).slice(1, 5), ByteBuffer.allocateDirect(5))) {
      client.getInto(key, destination.position(1));
      assertEquals(ByteBuffer.wrap(encodeText("\0abc")), destination.flip());
      String message =
          assertFails(Status.INVALID_ARGUMENT, () -> client.getInto(key, destination.limit(2))).getMessage();
      assertTrue(message.contains("3 bytes"), message);
    }
    client.put(key, ByteBuffer.allocateDirect(0));
    assertEquals(0, client.stat(key).size());
  }

  @Test
  void appliesTheOptionsOfAWrite() {
    long version = client.put(key, new byte[1], new WriteOptions().ifAbsent().ttl(TIMEOUT).evictable(true));
    for (WriteOptions options : List.of(new WriteOptions().ifAbsent(), new WriteOptions().ifVersion(version + 1))) {
      assertEquals(
          version, assertFails(Status.VERSION_MISMATCH, () -> client.put(key, new byte[2], options)).getVersion());
    }
    assertTrue(client.stat(key).isEvictable());
    client.put(key, new byte[3], new WriteOptions().ifVersion(version).keepTtl());
    assertTrue(client.stat(key).ttl().compareTo(TIMEOUT.dividedBy(10)) > 0);
    assertEquals(new BlobInfo(key, client.setTtl(key, null), 3, null, false), remoteClient.stat(key));
    assertEquals(0, client.setTtl(key + "absent", TIMEOUT));
    String message =
        assertFails(Status.INVALID_ARGUMENT, () -> client.delete(key, new WriteOptions().durable())).getMessage();
    assertTrue(message.contains("persistence"), message);
    assertFails(Status.INVALID_ARGUMENT, client::syncWrites);
  }

  @Test
  void listsKeysThatAreNotAscii() {
    List<String> keys =
        List.of(key + "\0", key + "?", key + "\u00e9", key + "\ud83d\ude00", key + "\udcff".repeat(200));
    for (String name : keys) client.put(name, new byte[name.length()]);
    assertEquals(keys, remoteClient.list(key).stream().map(BlobInfo::key).toList());
    assertEquals(keys.subList(1, 3), client.list(key, keys.get(0), 2).stream().map(BlobInfo::key).toList());
    for (String name : keys) assertEquals(name.length(), remoteClient.getBytes(name).length);
    assertEquals(keys.size(), client.deletePrefix(key));
  }

  @Test
  void refusesInvalidArguments() {
    for (String name : List.of("", "k".repeat(1025), "k".repeat(1 << 20), key + "\ud800")) {
      assertFails(Status.INVALID_ARGUMENT, () -> client.get(name));
      assertFails(Status.INVALID_ARGUMENT, () -> client.put(name, new byte[1]));
      assertFails(Status.INVALID_ARGUMENT, () -> client.getMany(List.of(key, name)));
    }
    assertFails(Status.INVALID_ARGUMENT, () -> client.put(key, new byte[(256 << 20) + 1]));
    assertFails(Status.INVALID_ARGUMENT, () -> new WriteOptions().ttl(Duration.ofSeconds(-1)));
    assertFails(Status.INVALID_ARGUMENT, () -> new WriteOptions().ifVersion(-1));
    assertFails(Status.UNAVAILABLE, () -> Client.connect(Path.of("absent.sock"), new ClientOptions().prefault(false)));
    assertThrows(NullPointerException.class, () -> client.put(key, (byte[]) null));
    assertThrows(NullPointerException.class, () -> client.get(null));
  }

  @Test
  void writesAsynchronouslyAndReadsABatch() {
    List<String> keys = IntStream.range(0, 1000).mapToObj(index -> key + index).toList();
    List<CompletableFuture<Long>> futures = keys.stream().map(name -> client.putAsync(name, encodeText(name))).toList();
    List<Long> versions = futures.stream().map(CompletableFuture::join).toList();
    // A dependent action may block.
    assertFalse(client.deleteAsync(keys.get(0)).thenApply(isDeleted -> client.delete(keys.get(0))).join());
    assertFalse(client.deleteAsync(keys.get(0)).join());
    remoteClient.prefetch(keys);
    try (ViewList views = remoteClient.getMany(keys); ViewList snapshot = client.getSnapshot(keys.subList(0, 2))) {
      assertNull(views.get(0));
      for (int index = 1; index < keys.size(); ++index) {
        assertArrayEquals(encodeText(keys.get(index)), views.get(index).toByteArray());
        assertEquals(versions.get(index), views.get(index).getVersion());
      }
      assertNull(snapshot.get(0));
      assertEquals(versions.get(1), snapshot.get(1).getVersion());
    }
    CompletableFuture<Long> refused =
        client.putAsync(keys.get(1), ByteBuffer.allocate(1), new WriteOptions().ifAbsent());
    Throwable cause = assertThrows(CompletionException.class, refused::join).getCause();
    assertEquals(Status.VERSION_MISMATCH, ((CoblobException) cause).getStatus());
  }

  @Test
  void waitsForChangesAndEvents() {
    assertFails(Status.TIMEOUT, () -> client.waitForChange(key, 0, Duration.ofMillis(10)));
    try (Subscription subscription = client.subscribe(key)) {
      CompletableFuture<Long> version = remoteClient.putAsync(key, encodeText("value"));
      try (View view = client.waitForChange(key, 0, TIMEOUT)) {
        assertEquals(version.join(), view.getVersion());
      }
      // A rebalancing can replace the event with a gap.
      SubscriptionEvent event = subscription.waitForEvent(TIMEOUT);
      if (!event.isGap()) assertEquals(new SubscriptionEvent(key, version.join(), false, false), event);
      remoteClient.deleteAsync(key);
      assertNull(client.waitForChange(key, version.join()));
    }
  }

  @Test
  void interruptEndsABlockedCallThatAllowsGarbageCollection() throws Exception {
    FutureTask<Boolean> wait = new FutureTask<>(() -> {
      assertFails(Status.TIMEOUT, () -> client.waitForChange(key, 0, Duration.ofDays(1)));
      return Thread.interrupted();
    });
    Thread thread = new Thread(wait);
    thread.start();
    waitUntil(() -> client.getMissCount() > 0);
    System.gc();
    thread.interrupt();
    assertTrue(wait.get());
  }

  @Test
  void closeEndsTheCallsOfOtherThreads() throws Exception {
    FutureTask<CoblobException> wait =
        new FutureTask<>(() -> assertFails(Status.UNAVAILABLE, () -> client.waitForChange(key, 0, Duration.ofDays(1))));
    new Thread(wait).start();
    waitUntil(() -> client.getMissCount() > 0);
    client.putAsync(key + "last", encodeText("value"));
    client.close();
    wait.get();
    assertFails(Status.UNAVAILABLE, () -> client.get(key));
    assertArrayEquals(encodeText("value"), remoteClient.getBytes(key + "last"));
  }
}
