package coblob;

/** The size and the version of the value that Client.getInto has copied. */
public record CopyResult(int size, long version) {}
