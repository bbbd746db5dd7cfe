package io.weir.codec.json;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes compact documents of one field order with code for the usual width of each value, as ids
 * and timestamps have one. The position of a field then need not wait for the scan of the previous
 * one. Other documents are read again with any widths, so the samples affect only speed. See
 * journal/json.md.
 */
final class WidthSpecializingDecoder implements CompactDecoder {
  private static final int FIRST_SAMPLING_INTERVAL = 128;
  private static final int LATER_SAMPLING_INTERVAL = 8192;
  private static final int SAMPLE_COUNT = 256;

  /** With fewer equal widths, reading the others twice would cost what the constant gains. */
  private static final int MIN_EQUAL_COUNT = 224;

  /** A decoder stays while it matches this many samples, since a change discards compiled code. */
  private static final int MIN_MATCH_COUNT = 176;

  private static final int MAX_DECODER_COUNT = 8;

  private final RecordDecoder general;
  private final List<Integer> order;
  private final int paddingBytes;
  private final CompactDecoder anyWidths;
  private final Map<List<Integer>, CompactDecoder> decodersByWidths = new HashMap<>();
  private final List<List<Integer>> samples = new ArrayList<>();

  private List<Integer> usualWidths;
  private volatile CompactDecoder usual;
  private volatile int samplingInterval = FIRST_SAMPLING_INTERVAL;

  /** {@link CompactCompiler#canCompile} must accept {@code order}. */
  WidthSpecializingDecoder(RecordDecoder general, List<Integer> order) {
    this.general = general;
    this.order = order;
    paddingBytes = CompactCompiler.computePadding(general, order);
    usualWidths = Collections.nCopies(order.size(), CompactCompiler.ANY_WIDTH);
    anyWidths = CompactCompiler.compileOrder(general, order, usualWidths);
    usual = anyWidths;
    decodersByWidths.put(usualWidths, anyWidths);
  }

  @Override
  public @Nullable Object decodeDocument(byte[] buffer, int documentStart, int documentEnd) {
    boolean isPadded = buffer.length - documentEnd >= paddingBytes;
    byte[] array =
        isPadded ? buffer : Arrays.copyOfRange(buffer, documentStart, documentEnd + paddingBytes);
    int start = isPadded ? documentStart : 0;
    int end = start + documentEnd - documentStart;
    CompactDecoder first = usual;
    Object value = first.decodeDocument(array, start, end);
    if (value == null && !anyWidths.equals(first)) {
      value = anyWidths.decodeDocument(array, start, end);
    }
    if (value != null && (ThreadLocalRandom.current().nextInt() & (samplingInterval - 1)) == 0) {
      addSample(array, start, end);
    }
    return value;
  }

  /** Returns the characters of each string and the digits of each integer of a compact document. */
  private List<Integer> measureWidths(byte[] array, int start, int end) {
    var widths = new ArrayList<Integer>();
    int separator = start;
    for (int index : order) {
      FieldDecoder field = general.getFields().get(index);
      int framingEnd = separator + CompactCompiler.countFramingBytes(field);
      if (field.type() == String.class) {
        separator = Words.skipPlainBytes(array, framingEnd - 1, end) + 1;
        widths.add(separator - framingEnd);
      } else {
        int digitsStart = CompactSteps.skipSign(array, framingEnd);
        separator = CompactSteps.skipDigits(array, digitsStart, Words.loadWord(array, digitsStart));
        widths.add(separator - digitsStart);
      }
    }
    return widths;
  }

  private synchronized void addSample(byte[] array, int start, int end) {
    samples.add(measureWidths(array, start, end));
    if (samples.size() < SAMPLE_COUNT) {
      return;
    }
    if (anyWidths.equals(usual)
        || samples.stream().filter(this::isUsual).count() < MIN_MATCH_COUNT) {
      List<Integer> widths =
          IntStream.range(0, order.size()).mapToObj(this::findUsualWidth).toList();
      usualWidths =
          decodersByWidths.size() < MAX_DECODER_COUNT || decodersByWidths.containsKey(widths)
              ? widths
              : Collections.nCopies(order.size(), CompactCompiler.ANY_WIDTH);
      usual =
          decodersByWidths.computeIfAbsent(
              usualWidths, selected -> CompactCompiler.compileOrder(general, order, selected));
    }
    samples.clear();
    samplingInterval = LATER_SAMPLING_INTERVAL;
  }

  /** Returns the width of each field that the first decoder expects. */
  synchronized List<Integer> getUsualWidths() {
    return usualWidths;
  }

  private boolean isUsual(List<Integer> widths) {
    return IntStream.range(0, widths.size())
        .allMatch(
            position ->
                usualWidths.get(position) == CompactCompiler.ANY_WIDTH
                    || usualWidths.get(position).equals(widths.get(position)));
  }

  private int findUsualWidth(int position) {
    Map<Integer, Long> countByWidth =
        samples.stream()
            .collect(Collectors.groupingBy(widths -> widths.get(position), Collectors.counting()));
    return countByWidth.entrySet().stream()
        .filter(
            entry ->
                entry.getValue() >= MIN_EQUAL_COUNT && entry.getKey() <= CompactCompiler.MAX_WIDTH)
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(CompactCompiler.ANY_WIDTH);
  }
}
