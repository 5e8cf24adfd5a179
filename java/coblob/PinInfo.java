package coblob;

import java.time.Duration;

/** One result of Dataset.listPins. ttl is the remaining time to live. */
public record PinInfo(String name, long generation, Duration ttl) {}
