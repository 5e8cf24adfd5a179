package coblob;

/** One result of DatasetSnapshot.list. */
public record DatasetEntry(String key, int size) {}
