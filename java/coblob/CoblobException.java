package coblob;

/** The failure of a call. */
public final class CoblobException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Status status;
  private final long version;

  CoblobException(Status status, String message, long version) {
    super(status + ": " + message);
    this.status = status;
    this.version = version;
  }

  public Status getStatus() {
    return status;
  }

  /** After VERSION_MISMATCH, returns the current version or generation, or 0 if the key is absent. */
  public long getVersion() {
    return version;
  }
}
