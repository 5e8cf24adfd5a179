package coblob;

import java.time.Duration;

/** The options of a write. Each method changes this object and returns it. */
public final class WriteOptions {
  final long[] fields = {Conversions.UNSET, 0, 0, Conversions.UNSET, 0, Conversions.UNSET, 0};

  /** The write fails with VERSION_MISMATCH unless the key is present with this version. */
  public WriteOptions ifVersion(long version) {
    fields[0] = Conversions.requireNonNegative(version, "version");
    return this;
  }

  /** The put fails with VERSION_MISMATCH if the key is present. */
  public WriteOptions ifAbsent() {
    fields[1] = 1;
    return this;
  }

  /** Deletes this version after that time. */
  public WriteOptions ttl(Duration ttl) {
    fields[2] = Conversions.convertTtl(ttl);
    return this;
  }

  public WriteOptions timeout(Duration timeout) {
    fields[3] = Conversions.convertDuration(timeout, "timeout");
    return this;
  }

  /** The write returns once it survives a power loss. It needs persistence.enabled. */
  public WriteOptions durable() {
    fields[4] = 1;
    return this;
  }

  /** Whether the cluster may delete the blob when it needs the memory. By default, the key's policy decides. */
  public WriteOptions evictable(boolean isEvictable) {
    fields[5] = isEvictable ? 1 : 0;
    return this;
  }

  /** The put takes the remaining time to live of the blob that it replaces. */
  public WriteOptions keepTtl() {
    fields[6] = 1;
    return this;
  }
}
