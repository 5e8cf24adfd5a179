// java -cp /usr/share/java/coblob.jar PriceBook.java
import coblob.Client;
import coblob.Dataset;
import coblob.DatasetSnapshot;
import coblob.Transaction;
import coblob.View;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Commits two curves together, and prices a swap from one generation of them. */
public final class PriceBook {
  private static ByteBuffer encodeRate(double rate) {
    return ByteBuffer.allocate(Double.BYTES).order(ByteOrder.LITTLE_ENDIAN).putDouble(0, rate);
  }

  public static void main(String[] arguments) {
    try (Client client = Client.connect(); Dataset market = client.openDataset("examples/java/market")) {
      try (Transaction transaction = market.beginTransaction()) {
        transaction.put("usd", encodeRate(0.05));
        transaction.put("eur", encodeRate(0.03));
        transaction.commit();
      }
      try (DatasetSnapshot snapshot = market.getSnapshot(); View usd = snapshot.get("usd");
           View eur = snapshot.get("eur")) {
        System.out.println("spread: " + Math.round(10_000 * (usd.getDouble(0) - eur.getDouble(0))) + " basis points");
      }
    }
  }
}
