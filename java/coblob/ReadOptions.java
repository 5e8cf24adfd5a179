package coblob;

import java.time.Duration;

/** The options of a read. Each method changes this object and returns it. */
public final class ReadOptions {
  final long[] fields = {0, 0, Conversions.UNSET};

  /** Returns a version only once no node can return an older one. */
  public ReadOptions linearizable() {
    fields[0] = 1;
    return this;
  }

  /** Waits until the value or the absence has at least this version. */
  public ReadOptions minVersion(long version) {
    fields[1] = Conversions.requireNonNegative(version, "version");
    return this;
  }

  public ReadOptions timeout(Duration timeout) {
    fields[2] = Conversions.convertDuration(timeout, "timeout");
    return this;
  }
}
