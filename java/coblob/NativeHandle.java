package coblob;

import java.lang.ref.Cleaner;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;

/** Owns a C++ object, which is destroyed once no call can use it. */
final class NativeHandle {
  static final Cleaner CLEANER = Cleaner.create();

  private final long address; // Only the JNI library reads it.
  private final NativeHandle parent; // Keeps the client open.
  private final Cleaner.Cleanable cleanable;
  // Unlike one counter or a lock, these do not make the reads of several threads share a cache line.
  private final LongAdder startedCallCount = new LongAdder();
  private final LongAdder finishedCallCount = new LongAdder();
  private volatile boolean isClosed;

  NativeHandle(long address, NativeHandle parent) {
    this.address = address;
    this.parent = parent;
    cleanable = CLEANER.register(this, () -> Native.destroyObject(address));
  }

  /** If a handle can be closed, all native methods must be called through this. */
  <T> T callIfOpen(Function<NativeHandle, T> function) {
    startedCallCount.increment();
    try {
      if (isClosed) throw new IllegalStateException("this dataset, snapshot or transaction is closed");
      return function.apply(this);
    } finally {
      finishedCallCount.increment();
    }
  }

  void runIfOpen(Consumer<NativeHandle> action) {
    callIfOpen(handle -> {
      action.accept(handle);
      return null;
    });
  }

  /** Destroys the object at once if no call is running, and otherwise leaves that to the Cleaner. */
  void close() {
    isClosed = true;
    // In this order, each call that counts as finished also counts as started.
    long finishedCount = finishedCallCount.sum();
    if (startedCallCount.sum() == finishedCount) cleanable.clean();
  }
}
