package coblob;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A thread's native memory for the fields of one view, followed by its key. With it, a cached read calls no JNI
 * function to copy an array; see journal/java-client.md.
 */
final class ReadFrame {
  private static final int KEY_OFFSET = View.FIELD_COUNT * Long.BYTES;
  private static final int MAX_KEY_SIZE = 1024;
  private static final ThreadLocal<ReadFrame> FRAMES = ThreadLocal.withInitial(ReadFrame::new);

  private final ByteBuffer memory = ByteBuffer.allocateDirect(KEY_OFFSET + MAX_KEY_SIZE).order(ByteOrder.nativeOrder());
  final long address = Native.getBufferAddress(memory);

  static ReadFrame getFrame() {
    return FRAMES.get();
  }

  /** Returns the size of the key in bytes. */
  int storeKey(String key) {
    int size = key.length();
    int combinedBits = 0;
    for (int index = 0; index < Math.min(size, MAX_KEY_SIZE); ++index) {
      combinedBits |= key.charAt(index);
      memory.put(KEY_OFFSET + index, (byte) key.charAt(index));
    }
    if (combinedBits < 0x80 && size <= MAX_KEY_SIZE) return size;

    byte[] bytes = Conversions.encodeKey(key);
    if (bytes.length > MAX_KEY_SIZE) {
      throw Conversions.createArgumentError("key has " + bytes.length + " bytes, above the limit of " + MAX_KEY_SIZE);
    }
    memory.put(KEY_OFFSET, bytes);
    return bytes.length;
  }

  View takeView() {
    return new View(memory.getLong(0), memory.getLong(8), memory.getLong(16), memory.getLong(24));
  }
}
