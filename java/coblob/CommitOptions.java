package coblob;

import java.time.Duration;

/** The options of Transaction.commit. Each method changes this object and returns it. */
public final class CommitOptions {
  long ifGeneration = Conversions.UNSET;
  long timeout = Conversions.UNSET;
  boolean isDurable;

  /** The commit fails with VERSION_MISMATCH unless this generation is current. */
  public CommitOptions ifGeneration(long generation) {
    ifGeneration = Conversions.requireNonNegative(generation, "generation");
    return this;
  }

  public CommitOptions timeout(Duration timeout) {
    this.timeout = Conversions.convertDuration(timeout, "timeout");
    return this;
  }

  /** The commit returns once it survives a power loss. It needs persistence.enabled. */
  public CommitOptions durable() {
    isDurable = true;
    return this;
  }
}
