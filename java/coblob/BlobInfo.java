package coblob;

import java.time.Duration;

/** A blob without its value. ttl is the remaining time to live, or null if it is unlimited. */
public record BlobInfo(String key, long version, int size, Duration ttl, boolean isEvictable) {}
