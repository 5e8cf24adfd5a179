package coblob;

import java.nio.ByteBuffer;

/** Releases the views that have become ByteBuffers, which Java cannot revoke. */
final class ExportedViews {
  // The garbage collector does not see the memory of views. So this requests a collection when that memory has doubled
  // and grown by this much, as the JDK does for its own direct buffers.
  private static final long MIN_GROWTH_BYTES = 256L << 20;

  private static long exportedBytes;
  private static long minBytesSinceCollection;

  private ExportedViews() {}

  /** Returns a buffer whose collection releases owner. Each slice, duplicate and typed buffer refers to it. */
  static ByteBuffer exportView(long address, int size, long owner) {
    ByteBuffer buffer = (ByteBuffer) Native.wrapMemory(address, size);
    NativeHandle.CLEANER.register(buffer, () -> {
      Native.releaseView(owner);
      addBytes(-size);
    });
    if (addBytes(size)) System.gc();
    return buffer;
  }

  /** Returns true if a collection is due. */
  private static synchronized boolean addBytes(long byteCount) {
    exportedBytes += byteCount;
    boolean isDue = exportedBytes > 2 * minBytesSinceCollection + MIN_GROWTH_BYTES;
    minBytesSinceCollection = isDue ? exportedBytes : Math.min(minBytesSinceCollection, exportedBytes);
    return isDue;
  }
}
