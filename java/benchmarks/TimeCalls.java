import coblob.Client;
import coblob.Dataset;
import coblob.DatasetSnapshot;
import coblob.Transaction;
import coblob.View;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Times the calls of the Java client. The optional argument is the duration of each round in milliseconds. */
public final class TimeCalls {
  private static final int KEY_COUNT = 256;
  private static final int ROUND_COUNT = 5;

  private static long roundNanoseconds = 300_000_000;
  private static long checksum;

  private static void timeCall(String name, IntToLongFunction call) {
    double[] times = new double[ROUND_COUNT];
    for (int round = -2; round < ROUND_COUNT; ++round) { // The first two are for the JIT compiler.
      long start = System.nanoTime();
      long callCount = 0;
      for (int batchSize = 1; System.nanoTime() - start < roundNanoseconds; batchSize = Math.min(2 * batchSize, 4096)) {
        for (int index = 0; index < batchSize; ++index) checksum += call.applyAsLong(index % KEY_COUNT);
        callCount += batchSize;
      }
      times[Math.max(round, 0)] = (double) (System.nanoTime() - start) / callCount;
    }
    Arrays.sort(times);
    System.out.printf(
        "%-40s %,14.0f ns (%,.0f-%,.0f)%n", name, times[ROUND_COUNT / 2], times[0], times[ROUND_COUNT - 1]);
  }

  private static long readFirstNumber(View view) {
    try (view) {
      return view.getLong(0);
    }
  }

  public static void main(String[] arguments) {
    if (arguments.length > 0) roundNanoseconds = Long.parseLong(arguments[0]) * 1_000_000;
    String prefix = "benchmark/" + UUID.randomUUID().toString().substring(0, 4) + "/";
    String[] keys = IntStream.range(0, KEY_COUNT).mapToObj(index -> prefix + index).toArray(String[] ::new);
    byte[] value = new byte[512];
    try (Client client = Client.connect(); Dataset dataset = client.openDataset(prefix + "market");
         Transaction transaction = dataset.beginTransaction()) {
      for (String key : keys) {
        client.put(key, value);
        transaction.put(key, value);
      }
      transaction.commit();
      timeCall("512 B: get, getLong and close", index -> readFirstNumber(client.get(keys[index])));
      timeCall("512 B: getInto", index -> client.getInto(keys[index], value).size());
      timeCall("512 B: getBytes", index -> client.getBytes(keys[index])[0]);
      try (DatasetSnapshot snapshot = dataset.getSnapshot()) {
        timeCall("512 B: the same get from a snapshot", index -> readFirstNumber(snapshot.get(keys[index])));
      }
      timeCall("512 B: get, asByteBuffer and close", index -> {
        try (View view = client.get(keys[index])) {
          return view.asByteBuffer().getLong(0);
        }
      });
      timeCall("512 B: put", index -> client.put(keys[index], value));
      timeCall("512 B: " + KEY_COUNT + " putAsync", index -> {
        CompletableFuture
            .allOf(Arrays.stream(keys).map(key -> client.putAsync(key, value)).toArray(CompletableFuture<?>[] ::new))
            .join();
        return 0;
      });

      byte[] largeArray = new byte[16 << 20];
      ByteBuffer largeBuffer = ByteBuffer.allocateDirect(largeArray.length);
      timeCall("16 MiB: put of an array", index -> client.put(keys[0], largeArray));
      timeCall("16 MiB: put of a direct buffer", index -> client.put(keys[0], largeBuffer));
      timeCall("16 MiB: get, getLong and close", index -> readFirstNumber(client.get(keys[0])));
      timeCall("16 MiB: getInto", index -> client.getInto(keys[0], largeArray).size());
      client.deletePrefix(prefix);
    }
  }
}
