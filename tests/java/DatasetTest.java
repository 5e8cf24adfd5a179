import static org.junit.jupiter.api.Assertions.*;

import coblob.*;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DatasetTest extends ClientFixture {
  private final Dataset market = client.openDataset(key + "market", new DatasetOptions().retainedGenerationCount(1));
  private final Dataset remoteMarket = remoteClient.openDataset(key + "market", new DatasetOptions().subscribe());

  private long commitTick(int tick) {
    try (Transaction transaction = market.beginTransaction()) {
      transaction.put("eur", createValue(100, tick));
      transaction.put("usd", createValue(100_000, tick));
      return transaction.commit();
    }
  }

  @Test
  void pinnedSnapshotKeepsItsGeneration() {
    assertEquals(1, commitTick(1));
    market.pinSnapshot("run", TIMEOUT).close();
    try (Transaction transaction = market.beginTransaction()) {
      transaction.delete("eur");
      transaction.put("usd", encodeText("new"));
      transaction.uploadValues();
      assertEquals(2, transaction.commit(new CommitOptions().ifGeneration(1)));
    }
    market.collectGarbage();
    market.renewPin("run", TIMEOUT);
    try (DatasetSnapshot pinned = remoteMarket.getSnapshot("run");
         DatasetSnapshot current = remoteMarket.waitForChange(1, TIMEOUT)) {
      assertArrayEquals(createValue(100, 1), pinned.getBytes("eur"));
      assertNull(current.get("eur"));
      assertEquals(List.of(new DatasetEntry("usd", 3)), current.list(""));
    }
    assertEquals(List.of("run 1"), market.listPins().stream().map(pin -> pin.name() + " " + pin.generation()).toList());
    assertTrue(market.deletePin("run"));
    assertFalse(market.deletePin("run"));
    assertFails(Status.SNAPSHOT_EXPIRED, () -> remoteMarket.getSnapshot("run"));
  }

  @Test
  void failedAndClosedTransactionsHaveNoEffect() {
    commitTick(1);
    Transaction transaction = market.beginTransaction();
    transaction.clear();
    assertEquals(1,
        assertFails(Status.VERSION_MISMATCH, () -> transaction.commit(new CommitOptions().ifGeneration(0)))
            .getVersion());
    transaction.close();
    assertThrows(IllegalStateException.class, transaction::commit);
    try (DatasetSnapshot snapshot = market.getSnapshot(new SnapshotOptions().linearizable())) {
      assertEquals(2, snapshot.list("").size());
    }
  }

  @Test
  void snapshotsShowWholeCommits() throws Exception {
    FutureTask<Void> publisher = new FutureTask<>(() -> {
      for (int tick = 1; tick <= 100; ++tick) commitTick(tick);
      return null;
    });
    new Thread(publisher).start();
    for (long generation = 0; generation < 100;) {
      try (DatasetSnapshot snapshot = remoteMarket.waitForChange(generation, TIMEOUT);
           ViewList views = snapshot.getMany(List.of("eur", "usd"))) {
        generation = snapshot.getGeneration();
        for (View view : views) assertEquals(generation, view.getByte(99));
      }
    }
    publisher.get();
  }

  @Test
  void snapshotCanCloseDuringTheReadsOfAnotherThread() throws Exception {
    commitTick(1);
    for (int round = 0; round < 200; ++round) {
      DatasetSnapshot snapshot = market.getSnapshot();
      AtomicLong readCount = new AtomicLong();
      FutureTask<IllegalStateException> reader =
          new FutureTask<>(() -> assertThrows(IllegalStateException.class, () -> {
            for (;; readCount.incrementAndGet()) assertEquals(1, snapshot.getBytes("eur")[0]);
          }));
      new Thread(reader).start();
      while (readCount.get() == 0 && !reader.isDone()) Thread.yield();
      snapshot.close();
      reader.get();
    }
  }
}
