package io.weir.nexmark.flink;

import java.io.Serializable;
import java.util.Comparator;

/** Keeps the highest record of the current pane. */
final class LocalMaximum<T> extends LocalAggregator<T, T> {
  private static final long serialVersionUID = 1;

  interface Order<T> extends Comparator<T>, Serializable {}

  private final Order<T> order;
  private transient T highest;
  private long highestPaneStart;

  LocalMaximum(long paneMillis, Order<T> order) {
    super(paneMillis);
    this.order = order;
  }

  @Override
  void addRecord(T record, long timestamp, long paneStart) {
    if (paneStart != highestPaneStart) {
      flushAggregates();
      highestPaneStart = paneStart;
    }
    if (highest == null || order.compare(record, highest) > 0) {
      highest = record;
    }
  }

  @Override
  void flushAggregates() {
    if (highest != null) {
      emitAggregate(highest, highestPaneStart);
      highest = null;
    }
  }
}
