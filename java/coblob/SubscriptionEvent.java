package coblob;

/** A write under the prefix of a Subscription. A gap has no key, and says that events may be missing. */
public record SubscriptionEvent(String key, long version, boolean isDeleted, boolean isGap) {}
