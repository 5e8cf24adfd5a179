package coblob;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/** The methods of the JNI library, and those that it calls. A number that can be unset is then -1. */
final class Native {
  static {
    // The JVM loads a library only from a file.
    try (InputStream library = Native.class.getResourceAsStream("libcoblob_jni.so")) {
      Path path = Files.createTempFile("libcoblob_jni", ".so");
      try (OutputStream file = Files.newOutputStream(path)) {
        library.transferTo(file);
        file.flush();
        System.load(path.toAbsolutePath().toString());
      } finally {
        Files.delete(path);
      }
    } catch (IOException error) {
      throw new UncheckedIOException("cannot extract libcoblob_jni.so to the directory java.io.tmpdir", error);
    }
  }

  private Native() {}

  private static Status parseStatus(byte[] name) {
    return Status.valueOf(new String(name, StandardCharsets.US_ASCII).toUpperCase(Locale.ROOT));
  }

  private static CoblobException createException(byte[] status, byte[] message, long version) {
    return new CoblobException(parseStatus(status), new String(message, StandardCharsets.UTF_8), version);
  }

  private static void throwFailure(byte[] status, byte[] message, long version) {
    throw createException(status, message, version);
  }

  // The dependent actions of future must not block the client's background thread, which calls this.
  private static void completeWrite(Object future, byte[] status, byte[] message, long version) {
    @SuppressWarnings("unchecked") CompletableFuture<Long> result = (CompletableFuture<Long>) future;
    result.defaultExecutor().execute(() -> {
      String name = new String(status, StandardCharsets.US_ASCII);
      if (name.equals("ok") || name.equals("not_found")) {
        result.complete(name.equals("ok") ? version : 0);
      } else {
        result.completeExceptionally(createException(status, message, version));
      }
    });
  }

  private static boolean isInterrupted() {
    return Thread.currentThread().isInterrupted();
  }

  static native void destroyObject(long address);

  static native void releaseView(long owner);
  static native long readNumber(long address, int size);
  static native void copyToBytes(long address, byte[] destination, int offset, int count);
  static native void copyToDoubles(long address, Object destination, int offset, int count);
  static native void copyToDirectBuffer(long address, Object destination, int count);
  static native long getBufferAddress(Object buffer);
  static native Object wrapMemory(long address, int size);

  static native long connectClient(byte[] socketPath, long timeout, long prefault);
  static native void closeClient(Object client);
  static native long getMissCount(Object client);
  static native boolean getView(Object client, long frame, int keySize);
  static native boolean getWithOptions(Object client, byte[] key, long[] options, long[] output);
  static native void getMany(Object client, Object[] keys, long[] options, long[] output);
  static native void getSnapshot(Object client, Object[] keys, long[] output);
  static native void prefetchKeys(Object client, Object[] keys);
  static native boolean waitForChange(Object client, byte[] key, long version, long timeout, long[] output);
  static native Object[] getBlobInfo(Object client, byte[] key);
  static native Object[] listBlobs(Object client, byte[] prefix, byte[] startAfter, int limit);
  static native long putValue(Object client, byte[] key, Object value, long[] options);
  static native boolean deleteKey(Object client, byte[] key, long[] options);
  static native long setTtl(Object client, byte[] key, long ttl, long[] options);
  static native long deletePrefix(Object client, byte[] prefix);
  static native void startPut(Object client, byte[] key, Object value, long[] options, Object future);
  static native void startDelete(Object client, byte[] key, long[] options, Object future);
  static native void syncWrites(Object client);
  static native long subscribeToPrefix(Object client, byte[] prefix);
  static native Object[] waitForEvent(Object subscription, long timeout);
  static native void closeSubscription(Object subscription);

  static native long openDataset(
      Object client, byte[] name, long retainedGenerationCount, long collectionInterval, boolean subscribe);
  static native long getDatasetSnapshot(Object dataset, byte[] pin, long generation, boolean linearizable);
  static native long waitForGeneration(Object dataset, long generation, long timeout);
  static native long pinSnapshot(Object dataset, byte[] pin, long ttl, long generation);
  static native void renewPin(Object dataset, byte[] pin, long ttl);
  static native boolean deletePin(Object dataset, byte[] pin);
  static native Object[] listPins(Object dataset);
  static native long collectGarbage(Object dataset);
  static native long getGeneration(Object snapshot);
  static native boolean getEntry(Object snapshot, long frame, int keySize);
  static native void getEntries(Object snapshot, Object[] keys, long[] output);
  static native Object[] listEntries(Object snapshot, byte[] prefix);
  static native long beginTransaction(Object dataset);
  static native void putEntry(Object transaction, byte[] key, Object value);
  static native void deleteEntry(Object transaction, byte[] key);
  static native void clearEntries(Object transaction);
  static native void uploadValues(Object transaction);
  static native long commitTransaction(Object transaction, long ifGeneration, long timeout, boolean durable);
}
