package coblob;

import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.ReadOnlyBufferException;
import java.util.Objects;

/**
 * The bytes of one version of a blob, without a copy. They do not change, whatever happens to the key, the client or
 * the daemon. Close each view, because it holds memory of the node. Only the thread that has read it may use or close
 * it. Numbers are little-endian.
 */
public final class View implements AutoCloseable {
  static final int FIELD_COUNT = 4;
  private static final int MAX_COPIED_SIZE = 16 << 10; // Such a copy costs less than a Cleaner.

  private final Thread thread = Thread.currentThread();
  private final long address;
  private final int size;
  private final long version;
  private final long owner;
  private boolean isClosed;
  private ByteBuffer exportedBuffer; // If set, it owns the bytes.

  View(long address, long size, long version, long owner) {
    this.address = address;
    this.size = (int) size;
    this.version = version;
    this.owner = owner;
  }

  View(long[] fields, int offset) {
    this(fields[offset], fields[offset + 1], fields[offset + 2], fields[offset + 3]);
  }

  public int size() {
    return size;
  }

  public long getVersion() {
    return version;
  }

  public byte getByte(int offset) {
    return (byte) readNumber(offset, Byte.BYTES);
  }

  public int getInt(int offset) {
    return (int) readNumber(offset, Integer.BYTES);
  }

  public long getLong(int offset) {
    return readNumber(offset, Long.BYTES);
  }

  public float getFloat(int offset) {
    return Float.intBitsToFloat(getInt(offset));
  }

  public double getDouble(int offset) {
    return Double.longBitsToDouble(getLong(offset));
  }

  /** Copies length bytes from offset on. */
  public void copyTo(int offset, byte[] destination, int destinationOffset, int length) {
    Objects.checkFromIndexSize(destinationOffset, length, destination.length);
    Native.copyToBytes(getAddress(offset, length), destination, destinationOffset, length);
    Reference.reachabilityFence(this);
  }

  /** Copies count doubles from the byte at offset on. */
  public void copyTo(int offset, double[] destination, int destinationOffset, int count) {
    Objects.checkFromIndexSize(destinationOffset, count, destination.length);
    Native.copyToDoubles(getAddress(offset, (long) count * Double.BYTES), destination, destinationOffset, count);
    Reference.reachabilityFence(this);
  }

  /** Copies all bytes to destination, and advances its position. */
  public void copyTo(ByteBuffer destination) {
    if (destination.isReadOnly()) throw new ReadOnlyBufferException();
    // The bounds of a private slice cannot change between their check and the copy.
    ByteBuffer range = destination.slice();
    if (size > range.capacity()) {
      throw Conversions.createArgumentError(
          "the value has " + size + " bytes, but destination has room for " + range.capacity());
    }
    if (range.isDirect()) {
      Native.copyToDirectBuffer(getAddress(0, size), range, size);
    } else {
      copyTo(0, range.array(), range.arrayOffset(), size);
    }
    Reference.reachabilityFence(this);
    destination.position(destination.position() + size);
  }

  public byte[] toByteArray() {
    byte[] bytes = new byte[size];
    copyTo(0, bytes, 0, size);
    return bytes;
  }

  /**
   * Returns a read-only buffer of the bytes, which any thread may use, also after close. Up to 16 KiB are copied. More
   * are released only when the garbage collector frees the buffer and all that are derived from it.
   */
  public ByteBuffer asByteBuffer() {
    checkAccess();
    if (size > MAX_COPIED_SIZE && exportedBuffer == null)
      exportedBuffer = ExportedViews.exportView(address, size, owner);
    ByteBuffer buffer = exportedBuffer != null ? exportedBuffer : ByteBuffer.wrap(toByteArray());
    return buffer.asReadOnlyBuffer().order(ByteOrder.LITTLE_ENDIAN);
  }

  @Override
  public void close() {
    checkThread();
    if (!isClosed && exportedBuffer == null) Native.releaseView(owner);
    isClosed = true;
    exportedBuffer = null;
  }

  private long readNumber(int offset, int length) {
    long number = Native.readNumber(getAddress(offset, length), length);
    Reference.reachabilityFence(this);
    return number;
  }

  private long getAddress(int offset, long length) {
    checkAccess();
    return address + Objects.checkFromIndexSize(offset, length, (long) size);
  }

  private void checkAccess() {
    checkThread();
    if (isClosed) throw new IllegalStateException("the view is closed");
  }

  private void checkThread() {
    if (Thread.currentThread() != thread) {
      throw new IllegalStateException(
          "the view belongs to the thread " + thread.getName() + "; pass its asByteBuffer() to another thread");
    }
  }
}
