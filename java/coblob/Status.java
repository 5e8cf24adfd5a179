package coblob;

/** The cause of a CoblobException. For a write, each but OUTCOME_UNKNOWN means that it never takes effect. */
public enum Status {
  VERSION_MISMATCH,
  UNAVAILABLE,
  TIMEOUT,
  OUTCOME_UNKNOWN,
  OUT_OF_MEMORY,
  RESOURCE_EXHAUSTED,
  INVALID_ARGUMENT,
  PERMISSION_DENIED,
  DATA_LOST,
  SNAPSHOT_EXPIRED,
  QUOTA_EXCEEDED,
  /** Calls report an absent key in their result instead. */
  NOT_FOUND,
}
