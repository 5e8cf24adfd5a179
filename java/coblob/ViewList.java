package coblob;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.BiConsumer;

/** One View for each key, or null for an absent one. close closes them all. */
public final class ViewList extends AbstractList<View> implements AutoCloseable, RandomAccess {
  private final View[] views;

  /** read gets the encoded keys, and fills the fields of their views. */
  static ViewList readViews(List<String> keys, BiConsumer<Object[], long[]> read) {
    Object[] encodedKeys = Conversions.encodeKeys(keys);
    long[] fields = new long[Math.multiplyExact(encodedKeys.length, View.FIELD_COUNT)];
    read.accept(encodedKeys, fields);
    return new ViewList(fields);
  }

  private ViewList(long[] fields) {
    views = new View[fields.length / View.FIELD_COUNT];
    for (int index = 0; index < views.length; ++index) {
      View view = new View(fields, index * View.FIELD_COUNT);
      if (view.getVersion() != 0) views[index] = view;
    }
  }

  @Override
  public View get(int index) {
    return views[index];
  }

  @Override
  public int size() {
    return views.length;
  }

  @Override
  public void close() {
    for (View view : views) {
      if (view != null) view.close();
    }
  }
}
