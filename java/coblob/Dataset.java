package coblob;

import static coblob.Conversions.convertTtl;
import static coblob.Conversions.encodeKey;
import static coblob.Conversions.requireNonNegative;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** A map whose entries change together, and whose past states can be pinned. Thread-safe. */
public final class Dataset implements AutoCloseable {
  private final NativeHandle handle;

  Dataset(NativeHandle handle) {
    this.handle = handle;
  }

  public Transaction beginTransaction() {
    return new Transaction(createChildHandle(Native::beginTransaction));
  }

  /** Returns the current generation: that of each commit that has returned, or a newer one. */
  public DatasetSnapshot getSnapshot() {
    return getSnapshot(new SnapshotOptions());
  }

  /** Returns the generation of pin, or fails with SNAPSHOT_EXPIRED. */
  public DatasetSnapshot getSnapshot(String pin) {
    return getSnapshot(new SnapshotOptions().pin(pin));
  }

  public DatasetSnapshot getSnapshot(SnapshotOptions options) {
    return new DatasetSnapshot(createChildHandle(dataset
        -> Native.getDatasetSnapshot(dataset, encodeKey(options.pin), options.generation, options.isLinearizable)));
  }

  /** Returns the current generation once it exceeds generation, or fails with TIMEOUT. */
  public DatasetSnapshot waitForChange(long generation, Duration timeout) {
    requireNonNegative(generation, "generation");
    long nanoseconds = Conversions.convertDuration(timeout, "timeout");
    return new DatasetSnapshot(
        createChildHandle(dataset -> Native.waitForGeneration(dataset, generation, nanoseconds)));
  }

  /** Retains the current generation for ttl, and returns it. Fails with VERSION_MISMATCH if pin exists. */
  public DatasetSnapshot pinSnapshot(String pin, Duration ttl) {
    return createPin(pin, ttl, Conversions.UNSET);
  }

  public DatasetSnapshot pinSnapshot(String pin, Duration ttl, long generation) {
    return createPin(pin, ttl, requireNonNegative(generation, "generation"));
  }

  /** Restarts the time to live of pin, or fails with SNAPSHOT_EXPIRED. */
  public void renewPin(String pin, Duration ttl) {
    handle.runIfOpen(dataset -> Native.renewPin(dataset, encodeKey(pin), convertTtl(ttl)));
  }

  /** Returns false if pin does not exist. */
  public boolean deletePin(String pin) {
    return handle.callIfOpen(dataset -> Native.deletePin(dataset, encodeKey(pin)));
  }

  public List<PinInfo> listPins() {
    Object[] rows = handle.callIfOpen(Native::listPins);
    return Conversions.convertRows(
        rows, (name, numbers) -> new PinInfo(name, numbers[0], Duration.ofNanos(numbers[1])));
  }

  /** Deletes all that neither a pin nor the retained generations need, and returns the number of blobs. */
  public long collectGarbage() {
    return handle.callIfOpen(Native::collectGarbage);
  }

  /** Ends the pushes of DatasetOptions.subscribe. Snapshots and transactions stay valid. */
  @Override
  public void close() {
    handle.close();
  }

  private DatasetSnapshot createPin(String pin, Duration ttl, long generation) {
    return new DatasetSnapshot(
        createChildHandle(dataset -> Native.pinSnapshot(dataset, encodeKey(pin), convertTtl(ttl), generation)));
  }

  private NativeHandle createChildHandle(Function<NativeHandle, Long> createAddress) {
    return new NativeHandle(handle.callIfOpen(createAddress), handle);
  }
}
