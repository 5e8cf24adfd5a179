package coblob;

import java.time.Duration;

/** The options of Client.openDataset. Each method changes this object and returns it. */
public final class DatasetOptions {
  long retainedGenerationCount = Conversions.UNSET;
  long collectionInterval = Conversions.UNSET;
  boolean isSubscribed;

  /** No garbage collection deletes this many last generations. A new dataset has 2. */
  public DatasetOptions retainedGenerationCount(int count) {
    retainedGenerationCount = Conversions.requireNonNegative(count, "count");
    return this;
  }

  /** Commits start a garbage collection this often. A new dataset has 10 s. */
  public DatasetOptions collectionInterval(Duration interval) {
    collectionInterval = Conversions.convertDuration(interval, "interval");
    return this;
  }

  /** Loads all values into this node's cache, and has later ones pushed there. */
  public DatasetOptions subscribe() {
    isSubscribed = true;
    return this;
  }
}
