package coblob;

import static coblob.Conversions.encodeKey;

import java.util.List;

/**
 * One generation of a dataset. Threads may share it. Its reads fail with SNAPSHOT_EXPIRED once the generation is
 * neither retained nor pinned. Closing it frees its table of entries, and leaves its views and its pin valid.
 */
public final class DatasetSnapshot implements AutoCloseable {
  private final NativeHandle handle;
  private final long generation;

  DatasetSnapshot(NativeHandle handle) {
    this.handle = handle;
    generation = Native.getGeneration(handle);
  }

  /** Returns the number of commits. */
  public long getGeneration() {
    return generation;
  }

  /** Returns the value that key has in this generation, or null. A cached read makes no system call. */
  public View get(String key) {
    ReadFrame frame = ReadFrame.getFrame();
    int keySize = frame.storeKey(key);
    return handle.callIfOpen(snapshot -> Native.getEntry(snapshot, frame.address, keySize)) ? frame.takeView() : null;
  }

  public byte[] getBytes(String key) {
    try (View view = get(key)) {
      return view == null ? null : view.toByteArray();
    }
  }

  public ViewList getMany(List<String> keys) {
    return handle.callIfOpen(snapshot
        -> ViewList.readViews(keys, (encodedKeys, fields) -> Native.getEntries(snapshot, encodedKeys, fields)));
  }

  /** Returns the entries whose keys start with prefix, in byte order. */
  public List<DatasetEntry> list(String prefix) {
    Object[] rows = handle.callIfOpen(snapshot -> Native.listEntries(snapshot, encodeKey(prefix)));
    return Conversions.convertRows(rows, (key, numbers) -> new DatasetEntry(key, (int) numbers[0]));
  }

  @Override
  public void close() {
    handle.close();
  }
}
