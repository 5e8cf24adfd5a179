package coblob;

import java.time.Duration;

/** The options of Client.connect. Each method changes this object and returns it. */
public final class ClientOptions {
  long timeout = Conversions.UNSET;
  long prefault = Conversions.UNSET;

  /** Limits connect and each call that has no timeout of its own. The default is 10 s. */
  public ClientOptions timeout(Duration timeout) {
    this.timeout = Conversions.convertDuration(timeout, "timeout");
    return this;
  }

  /** If false, the resident size of the process omits the blobs that it does not use. */
  public ClientOptions prefault(boolean prefault) {
    this.prefault = prefault ? 1 : 0;
    return this;
  }
}
