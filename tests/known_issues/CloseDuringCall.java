import coblob.Client;
import coblob.CoblobException;
import coblob.Dataset;
import coblob.DatasetOptions;
import java.lang.ref.Reference;
import java.time.Duration;
import java.util.Arrays;

/** Closes a subscribed dataset during a call, ends that call, prints a line, and runs until standard input ends. */
public class CloseDuringCall {
  private static boolean isInNativeWait(Thread thread) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> frame.isNativeMethod() && frame.getClassName().equals("coblob.Native"));
  }

  public static void main(String[] arguments) throws Exception {
    try (Client client = Client.connect()) {
      Dataset dataset = client.openDataset("market", new DatasetOptions().subscribe());
      Thread watcher = new Thread(() -> {
        try {
          dataset.waitForChange(0, Duration.ofMinutes(5)).close();
        } catch (CoblobException error) {
          // The interrupt has ended the wait.
        }
      });
      watcher.start();
      while (watcher.isAlive() && !isInNativeWait(watcher)) Thread.sleep(10);
      dataset.close();
      watcher.interrupt();
      watcher.join();
      System.out.println("closed");
      System.in.read();
      Reference.reachabilityFence(dataset);
    }
  }
}
