package coblob;

import static coblob.Conversions.convertDuration;
import static coblob.Conversions.convertValue;
import static coblob.Conversions.encodeKey;
import static coblob.Conversions.encodeKeys;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * A thread-safe connection to the daemon of this node. Calls retry through a failover and a restart of the daemon until
 * their timeout, and then throw a CoblobException. An interrupt ends a call as its timeout would, and stays set.
 */
public final class Client implements AutoCloseable {
  private static final ReadOptions DEFAULT_READ_OPTIONS = new ReadOptions();
  private static final WriteOptions DEFAULT_WRITE_OPTIONS = new WriteOptions();

  private final NativeHandle handle;

  private Client(String socketPath, ClientOptions options) {
    handle = new NativeHandle(Native.connectClient(encodeKey(socketPath), options.timeout, options.prefault), null);
  }

  /** Connects to the socket that the environment variable COBLOB_SOCKET names. */
  public static Client connect() {
    return connect(new ClientOptions());
  }

  public static Client connect(ClientOptions options) {
    return new Client("", options);
  }

  public static Client connect(String socketPath) {
    return new Client(socketPath, new ClientOptions());
  }

  public static Client connect(Path socketPath) {
    return connect(socketPath.toString());
  }

  public static Client connect(Path socketPath, ClientOptions options) {
    return new Client(socketPath.toString(), options);
  }

  /** Returns the value without copying it, or null if the key is absent. A cached read makes no system call. */
  public View get(String key) {
    ReadFrame frame = ReadFrame.getFrame();
    return Native.getView(handle, frame.address, frame.storeKey(key)) ? frame.takeView() : null;
  }

  public View get(String key, ReadOptions options) {
    long[] fields = new long[View.FIELD_COUNT];
    return Native.getWithOptions(handle, encodeKey(key), options.fields, fields) ? new View(fields, 0) : null;
  }

  /** Returns a copy of the value, or null if the key is absent. */
  public byte[] getBytes(String key) {
    try (View view = get(key)) {
      return view == null ? null : view.toByteArray();
    }
  }

  /** Copies the value to destination, or returns null if the key is absent. Fails if the value does not fit. */
  public CopyResult getInto(String key, byte[] destination) {
    return getInto(key, ByteBuffer.wrap(destination));
  }

  /** Also advances the position of destination. */
  public CopyResult getInto(String key, ByteBuffer destination) {
    try (View view = get(key)) {
      if (view == null) return null;
      view.copyTo(destination);
      return new CopyResult(view.size(), view.getVersion());
    }
  }

  /** Fetches the misses concurrently. */
  public ViewList getMany(List<String> keys) {
    return getMany(keys, DEFAULT_READ_OPTIONS);
  }

  public ViewList getMany(List<String> keys, ReadOptions options) {
    return ViewList.readViews(
        keys, (encodedKeys, fields) -> Native.getMany(handle, encodedKeys, options.fields, fields));
  }

  /** Like getMany, with results that were all current at one instant. */
  public ViewList getSnapshot(List<String> keys) {
    return ViewList.readViews(keys, (encodedKeys, fields) -> Native.getSnapshot(handle, encodedKeys, fields));
  }

  /** Starts to load the keys into this node's cache, and does not wait. */
  public void prefetch(List<String> keys) {
    Native.prefetchKeys(handle, encodeKeys(keys));
  }

  /**
   * Returns the value that replaces version, or null after a delete. With version 0, waits until the key is present.
   */
  public View waitForChange(String key, long version, Duration timeout) {
    return waitForChange(key, version, convertDuration(timeout, "timeout"));
  }

  public View waitForChange(String key, long version) {
    return waitForChange(key, version, Conversions.UNSET);
  }

  private View waitForChange(String key, long version, long timeout) {
    long[] fields = new long[View.FIELD_COUNT];
    Conversions.requireNonNegative(version, "version");
    return Native.waitForChange(handle, encodeKey(key), version, timeout, fields) ? new View(fields, 0) : null;
  }

  /** Has each later write under prefix pushed to this node. */
  public Subscription subscribe(String prefix) {
    return new Subscription(new NativeHandle(Native.subscribeToPrefix(handle, encodeKey(prefix)), handle));
  }

  /** Returns null if the key is absent. Does not move the value. */
  public BlobInfo stat(String key) {
    List<BlobInfo> infos = Conversions.convertRows(Native.getBlobInfo(handle, encodeKey(key)), Client::createBlobInfo);
    return infos.isEmpty() ? null : infos.get(0);
  }

  /** Returns the blobs whose keys start with prefix, in the byte order of the keys. */
  public List<BlobInfo> list(String prefix) {
    return list(prefix, "", Integer.MAX_VALUE);
  }

  public List<BlobInfo> list(String prefix, String startAfter, int limit) {
    Conversions.requireNonNegative(limit, "limit");
    Object[] rows = Native.listBlobs(handle, encodeKey(prefix), encodeKey(startAfter), limit);
    return Conversions.convertRows(rows, Client::createBlobInfo);
  }

  /** Returns the new version, once three nodes hold the value and no node can return an older one. */
  public long put(String key, byte[] value) {
    return put(key, value, DEFAULT_WRITE_OPTIONS);
  }

  public long put(String key, byte[] value, WriteOptions options) {
    return Native.putValue(handle, encodeKey(key), Objects.requireNonNull(value, "value"), options.fields);
  }

  /** Stores the remaining bytes of value, and does not change its position. */
  public long put(String key, ByteBuffer value) {
    return put(key, value, DEFAULT_WRITE_OPTIONS);
  }

  public long put(String key, ByteBuffer value, WriteOptions options) {
    return Native.putValue(handle, encodeKey(key), convertValue(value), options.fields);
  }

  /** Copies value and returns at once. Writes that are unfinished at the same time take effect in any order. */
  public CompletableFuture<Long> putAsync(String key, byte[] value) {
    return putAsync(key, ByteBuffer.wrap(value), DEFAULT_WRITE_OPTIONS);
  }

  public CompletableFuture<Long> putAsync(String key, ByteBuffer value, WriteOptions options) {
    CompletableFuture<Long> future = new CompletableFuture<>();
    Native.startPut(handle, encodeKey(key), convertValue(value), options.fields, future);
    return future;
  }

  /** Returns false if the key was absent. */
  public boolean delete(String key) {
    return delete(key, DEFAULT_WRITE_OPTIONS);
  }

  public boolean delete(String key, WriteOptions options) {
    return Native.deleteKey(handle, encodeKey(key), options.fields);
  }

  public CompletableFuture<Boolean> deleteAsync(String key) {
    return deleteAsync(key, DEFAULT_WRITE_OPTIONS);
  }

  public CompletableFuture<Boolean> deleteAsync(String key, WriteOptions options) {
    CompletableFuture<Long> future = new CompletableFuture<>();
    Native.startDelete(handle, encodeKey(key), options.fields, future);
    return future.thenApply(version -> version != 0);
  }

  /** Deletes the keys that start with prefix, and returns their number. It is not atomic. */
  public long deletePrefix(String prefix) {
    return Native.deletePrefix(handle, encodeKey(prefix));
  }

  /** Restarts the time to live, or removes it if ttl is null. Returns the new version, or 0 if the key is absent. */
  public long setTtl(String key, Duration ttl) {
    return setTtl(key, ttl, DEFAULT_WRITE_OPTIONS);
  }

  public long setTtl(String key, Duration ttl, WriteOptions options) {
    return Native.setTtl(handle, encodeKey(key), ttl == null ? 0 : Conversions.convertTtl(ttl), options.fields);
  }

  /** Waits until all writes that were acknowledged before this call survive a power loss. */
  public void syncWrites() {
    Native.syncWrites(handle);
  }

  public Dataset openDataset(String name) {
    return openDataset(name, new DatasetOptions());
  }

  public Dataset openDataset(String name, DatasetOptions options) {
    long address = Native.openDataset(
        handle, encodeKey(name), options.retainedGenerationCount, options.collectionInterval, options.isSubscribed);
    return new Dataset(new NativeHandle(address, handle));
  }

  /** Returns the number of reads that shared memory could not answer. */
  public long getMissCount() {
    return Native.getMissCount(handle);
  }

  /**
   * Waits for the asynchronous writes, and throws the first failure among those. Then ends the calls of other threads.
   * Later calls fail with UNAVAILABLE. Views stay valid.
   */
  @Override
  public void close() {
    Native.closeClient(handle);
  }

  private static BlobInfo createBlobInfo(String key, long[] numbers) {
    Duration ttl = numbers[2] == 0 ? null : Duration.ofNanos(numbers[2]);
    return new BlobInfo(key, numbers[0], (int) numbers[1], ttl, numbers[3] != 0);
  }
}
