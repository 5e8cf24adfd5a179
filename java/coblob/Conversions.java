package coblob;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** Converts the arguments and results of the methods of Native. */
final class Conversions {
  static final long UNSET = -1;

  // As in Python's surrogateescape, this plus a byte from 0x80 on stands for that byte where it is not valid UTF-8.
  private static final int ESCAPE_BASE = 0xDC00;
  private static final Duration MAX_DURATION = Duration.ofNanos(Long.MAX_VALUE);

  private Conversions() {}

  static byte[] encodeKey(String key) {
    // getBytes would replace an unpaired surrogate with '?', so that two keys would name one blob.
    for (int index = 0; index < key.length(); ++index) {
      if (Character.isSurrogate(key.charAt(index))) return encodeWithEscapes(key);
    }
    return key.getBytes(StandardCharsets.UTF_8);
  }

  private static byte[] encodeWithEscapes(String key) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    key.codePoints().forEachOrdered(codePoint -> {
      if (Character.getType(codePoint) != Character.SURROGATE) {
        bytes.writeBytes(Character.toString(codePoint).getBytes(StandardCharsets.UTF_8));
      } else if (codePoint >= ESCAPE_BASE + 0x80 && codePoint <= ESCAPE_BASE + 0xFF) {
        bytes.write(codePoint - ESCAPE_BASE);
      } else {
        throw createArgumentError(String.format("key has the unpaired surrogate U+%04X", codePoint));
      }
    });
    return bytes.toByteArray();
  }

  static Object[] encodeKeys(List<String> keys) {
    return keys.stream().map(Conversions::encodeKey).toArray();
  }

  static String decodeKey(byte[] key) {
    CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
    ByteBuffer input = ByteBuffer.wrap(key);
    CharBuffer output = CharBuffer.allocate(key.length);
    while (decoder.decode(input, output, true).isError()) output.put((char) (ESCAPE_BASE + (input.get() & 0xFF)));
    return output.flip().toString();
  }

  /** Returns the remaining bytes of value as a byte[] or a direct buffer, and does not change its position. */
  static Object convertValue(ByteBuffer value) {
    if (value.isDirect()) return value.slice();
    if (value.hasArray() && value.remaining() == value.array().length) return value.array();
    byte[] bytes = new byte[value.remaining()];
    value.get(value.position(), bytes);
    return bytes;
  }

  static long convertDuration(Duration duration, String parameterName) {
    if (duration.isNegative()) throw createArgumentError(parameterName + " must not be negative, but is " + duration);
    return duration.compareTo(MAX_DURATION) >= 0 ? Long.MAX_VALUE : duration.toNanos();
  }

  static long convertTtl(Duration ttl) {
    if (ttl.isZero()) throw createArgumentError("ttl must be above 0");
    return convertDuration(ttl, "ttl");
  }

  static long requireNonNegative(long number, String parameterName) {
    if (number < 0) throw createArgumentError(parameterName + " must not be negative, but is " + number);
    return number;
  }

  /** rows has a key and its numbers for each element. */
  static <T> List<T> convertRows(Object[] rows, BiFunction<String, long[], T> createElement) {
    List<T> elements = new ArrayList<>(rows.length / 2);
    for (int index = 0; index < rows.length; index += 2) {
      elements.add(createElement.apply(decodeKey((byte[]) rows[index]), (long[]) rows[index + 1]));
    }
    return elements;
  }

  static CoblobException createArgumentError(String message) {
    return new CoblobException(Status.INVALID_ARGUMENT, message, 0);
  }
}
