package coblob;

import static coblob.Conversions.encodeKey;

import java.nio.ByteBuffer;

/** Changes to one dataset that take effect together. Closing it without a commit discards them. Thread-safe. */
public final class Transaction implements AutoCloseable {
  private final NativeHandle handle;

  Transaction(NativeHandle handle) {
    this.handle = handle;
  }

  /** Copies value. The last change of a key counts. */
  public void put(String key, byte[] value) {
    put(key, ByteBuffer.wrap(value));
  }

  public void put(String key, ByteBuffer value) {
    handle.runIfOpen(transaction -> Native.putEntry(transaction, encodeKey(key), Conversions.convertValue(value)));
  }

  public void delete(String key) {
    handle.runIfOpen(transaction -> Native.deleteEntry(transaction, encodeKey(key)));
  }

  /** Deletes all entries that the dataset has at the time of the commit, and discards the changes so far. */
  public void clear() {
    handle.runIfOpen(Native::clearEntries);
  }

  /** Stores the values so far, still invisibly. A transaction needs it only for more than 4 GiB. */
  public void uploadValues() {
    handle.runIfOpen(Native::uploadValues);
  }

  /** Returns the new generation, once no node can return an older one. */
  public long commit() {
    return commit(new CommitOptions());
  }

  public long commit(CommitOptions options) {
    return handle.callIfOpen(
        transaction -> Native.commitTransaction(transaction, options.ifGeneration, options.timeout, options.isDurable));
  }

  @Override
  public void close() {
    handle.close();
  }
}
