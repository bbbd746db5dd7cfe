package io.weir.codec.json;

import io.weir.api.io.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** A document is a sample if this many bits of its hash are zero. */
  private static final int FIRST_SAMPLING_BITS = 7;

  private static final int LATER_SAMPLING_BITS = 13;
  private static final int SAMPLE_COUNT = 256;

  /** With fewer equal widths, reading the others twice would cost what the constant gains. */
  private static final int MIN_EQUAL_COUNT = 208;

  /** The gap to {@link #MIN_EQUAL_COUNT} makes changes rare, since each discards compiled code. */
  private static final int MIN_NEW_EQUAL_COUNT = 240;

  private static final int MAX_DECODER_COUNT = 8;

  private final RecordDecoder general;
  private final List<Integer> order;
  private final int paddingBytes;
  private final CompactDecoder anyWidths;
  private final Map<List<Integer>, CompactDecoder> decodersByWidths = new HashMap<>();
  private final List<List<Integer>> samples = new ArrayList<>();

  private List<Integer> usualWidths;
  private volatile CompactDecoder usual;
  private volatile int samplingBits = FIRST_SAMPLING_BITS;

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
    // A hash of the position and the last value costs less than a random number.
    long hash =
        (Bytes.getLong(array, Math.max(start, end - Long.BYTES)) + documentStart) * MULTIPLIER;
    if (value != null && hash >>> (Long.SIZE - samplingBits) == 0) {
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
    List<Integer> widths = IntStream.range(0, order.size()).mapToObj(this::findUsualWidth).toList();
    usualWidths =
        decodersByWidths.size() < MAX_DECODER_COUNT || decodersByWidths.containsKey(widths)
            ? widths
            : Collections.nCopies(order.size(), CompactCompiler.ANY_WIDTH);
    usual =
        decodersByWidths.computeIfAbsent(
            usualWidths, selected -> CompactCompiler.compileOrder(general, order, selected));
    samples.clear();
    samplingBits = LATER_SAMPLING_BITS;
  }

  /** Returns the width of each field that the first decoder expects. */
  synchronized List<Integer> getUsualWidths() {
    return usualWidths;
  }

  private int findUsualWidth(int position) {
    Map<Integer, Long> countByWidth =
        samples.stream()
            .collect(Collectors.groupingBy(widths -> widths.get(position), Collectors.counting()));
    return countByWidth.entrySet().stream()
        .filter(
            entry ->
                entry.getKey() <= CompactCompiler.MAX_WIDTH
                    && entry.getValue()
                        >= (entry.getKey().equals(usualWidths.get(position))
                            ? MIN_EQUAL_COUNT
                            : MIN_NEW_EQUAL_COUNT))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(CompactCompiler.ANY_WIDTH);
  }
}
