package coblob;

import java.time.Duration;

/** While it is open, the blobs that are written under its prefix are pushed to this node. Thread-safe. */
public final class Subscription implements AutoCloseable {
  private final NativeHandle handle;

  Subscription(NativeHandle handle) {
    this.handle = handle;
  }

  /** Returns the next event. Fails with TIMEOUT, or with UNAVAILABLE after close. */
  public SubscriptionEvent waitForEvent(Duration timeout) {
    Object[] rows = Native.waitForEvent(handle, Conversions.convertDuration(timeout, "timeout"));
    return Conversions.convertRows(rows, Subscription::createEvent).get(0);
  }

  /** Also ends the waits of other threads. */
  @Override
  public void close() {
    Native.closeSubscription(handle);
  }

  private static SubscriptionEvent createEvent(String key, long[] numbers) {
    return new SubscriptionEvent(key, numbers[0], numbers[1] != 0, numbers[2] != 0);
  }
}
