package coblob;

/** The options of Dataset.getSnapshot. Each method changes this object and returns it. */
public final class SnapshotOptions {
  String pin = "";
  long generation = Conversions.UNSET;
  boolean isLinearizable;

  /** Selects the generation of this pin. */
  public SnapshotOptions pin(String pin) {
    if (pin.isEmpty()) throw Conversions.createArgumentError("pin is empty");
    this.pin = pin;
    return this;
  }

  /** Selects this generation, which the dataset or the pin must retain. */
  public SnapshotOptions generation(long generation) {
    this.generation = Conversions.requireNonNegative(generation, "generation");
    return this;
  }

  /** Returns the current generation only once no node can return an older one. */
  public SnapshotOptions linearizable() {
    isLinearizable = true;
    return this;
  }
}
