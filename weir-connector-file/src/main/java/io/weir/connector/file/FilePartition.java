package io.weir.connector.file;

import static io.weir.connector.file.BlockReader.BLOCK_BYTES;
import static java.util.Objects.requireNonNull;

import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceRecord;
import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads one file, a block at a time. Offsets are byte offsets. */
final class FilePartition<T extends Record> implements Decoder<T> {
  final TextFile file;

  /** If true, no later row affects how a row is decoded. */
  boolean samplesOnlyPrefix;

  private final FileFormat<T> format;
  private final ContentValidator validator;
  private final BlockReader blockReader;
  private final long startOffset;
  private final SourceRecord record = new SourceRecord();
  private final ArrayDeque<BlockParser.Row<T>> rows = new ArrayDeque<>();
  private @Nullable BlockParser<T> parser;

  /** True if rows can still be appended to the block from which the parser infers the layout. */
  private boolean headIncomplete;

  private long headerEndOffset;
  private long sampleEndOffset;
  private long blockOffset;
  private long nextBlockOffset;
  private long sizeBytes = -1;

  /** The size at which the unread bytes were found to hold no complete record. */
  private long incompleteSizeBytes = -1;

  private boolean finished;

  FilePartition(
      int partition, TextFile file, FileFormat<T> format, long startOffset, String logIdentity) {
    this.file = file;
    this.format = format;
    this.startOffset = startOffset;
    validator = ContentValidator.restoreIdentity(partition, file, logIdentity);
    blockReader = new BlockReader(file);
    record.partition = partition;
    nextBlockOffset = Math.max(0, startOffset);
  }

  int getIndex() {
    return record.partition;
  }

  boolean isFinished() {
    return finished && rows.isEmpty();
  }

  boolean hasRows() {
    return !rows.isEmpty();
  }

  long getLag() {
    return Math.max(0, sizeBytes - nextBlockOffset);
  }

  /** An incomplete last record does not count, since it may never be completed. */
  boolean hasUnreadRows() {
    return getLag() > 0 && sizeBytes != incompleteSizeBytes;
  }

  /** For a positive start offset, returns false until the header has been read. */
  boolean startsAtFirstRow() {
    return startOffset <= headerEndOffset;
  }

  String getStallCause() {
    return blockReader.describeWait(getIndex());
  }

  void checkHeader() throws IOException {
    try {
      openParser();
    } catch (IOException exception) {
      throw addFileName(exception);
    }
  }

  /** Returns the file's size, or throws if a quick check shows that its read content changed. */
  long checkContent() throws IOException {
    try {
      sizeBytes = validator.checkTail();
      return sizeBytes;
    } catch (IOException exception) {
      throw addFileName(exception);
    }
  }

  /** Covers the emitted rows with the line break of the last, so that it cannot become longer. */
  String getLogIdentity() throws IOException {
    if (!validator.hasSeenSize()) {
      checkContent();
    }
    if (hasRows()) {
      validator.extendTo(record.nextOffset + 1, record.array, blockOffset);
    }
    return validator.formatIdentity();
  }

  String getFinishedIdentity() {
    return FinishedFile.describeFile(file, validator).formatText();
  }

  /**
   * Reads the next block or validates earlier ones, and returns false if there is nothing to do.
   */
  boolean readRows(RecheckBudget budget) throws IOException {
    try {
      if (!validateTo(nextBlockOffset) || validator.continueRecheck(budget)) {
        return true;
      }
      if (parser == null) {
        openParser();
      }
      long checkedSizeBytes = sizeBytes;
      boolean progressed = parser == null ? finished : readBlock(parser);
      incompleteSizeBytes = progressed ? -1 : checkedSizeBytes;
      if (!progressed && sizeBytes == checkedSizeBytes) {
        validator.releaseUnreadBytes();
      }
      return progressed;
    } catch (IOException exception) {
      throw addFileName(exception);
    }
  }

  /** Emits rows until the block ends or {@code output} refuses more. */
  void emitRows(SourceOutput<T> output) {
    for (boolean accepting = true; accepting && !rows.isEmpty(); rows.removeFirst()) {
      BlockParser.Row<T> row = rows.getFirst();
      record.offset = blockOffset + row.start();
      record.nextOffset = blockOffset + row.end();
      record.valueOffset = row.start();
      record.valueLength = row.end() - row.start();
      accepting = output.emitRecord(record, this);
    }
    if (rows.isEmpty()) {
      if (record.array.length > 0) {
        validator.extendTo(nextBlockOffset, record.array, blockOffset);
        record.array = new byte[0];
      }
      output.advanceOffset(record.partition, nextBlockOffset);
      if (finished) {
        output.finishPartition(record.partition);
      }
    }
  }

  @Override
  public T decodeValue(byte[] array, int offset, int length) throws MalformedRecordException {
    try {
      if (record.offset < headerEndOffset) {
        throw new MalformedRecordException(
            "the row is above the header, so its columns are unknown");
      }
      return rows.getFirst().decoder().decodeValue(array, offset, length);
    } catch (MalformedRecordException exception) {
      throw new MalformedRecordException(
          "file=%s line=%d: %s"
              .formatted(file.path, file.findLineNumber(record.offset), exception.getMessage()));
    }
  }

  private boolean readBlock(BlockParser<T> opened) throws IOException {
    blockOffset = nextBlockOffset;
    Block block = blockReader.readLines(blockOffset);
    if (block.last()) {
      validator.checkEnd(blockOffset + block.length());
    }
    // The file can have been replaced since the last validation.
    if (!validateTo(blockOffset)) {
      return true;
    }
    boolean headGrew = headIncomplete && block.length() > 0;
    if (headGrew) {
      openParser();
    }
    Block parsed =
        blockReader.parseRows(headGrew ? requireNonNull(parser) : opened, block, blockOffset, rows);
    if (samplesOnlyPrefix && !rows.isEmpty() && blockOffset < sampleEndOffset) {
      replaceSampleDecoders(parsed);
    }
    // The new parser may have moved nextBlockOffset past an LF that completes the header's CR.
    nextBlockOffset = blockOffset + parsed.length();
    finished = parsed.last();
    if (finished || parsed.length() > 0) {
      record.array = parsed.array();
      return true;
    }
    return blockReader.isSearching();
  }

  /** Gives each sampled row the decoder that it would have if the file ended after it. */
  private void replaceSampleDecoders(Block block) throws IOException {
    int textStart = file.findTextStart();
    byte[] head = file.readBytes(textStart, (int) (sampleEndOffset - textStart));
    for (int count = rows.size(); count > 0; count--) {
      BlockParser.Row<T> row = rows.removeFirst();
      var reparsed = new ArrayDeque<BlockParser.Row<T>>(1);
      long endOffset = blockOffset + row.end() + 1;
      if (blockOffset + row.start() >= headerEndOffset && endOffset <= sampleEndOffset) {
        int end = (int) (endOffset - textStart);
        byte[] line = Arrays.copyOfRange(head, (int) (blockOffset + row.start() - textStart), end);
        format
            .createParser(new Block(head, end, true))
            .parseBlock(new Block(line, line.length, false), reparsed);
      }
      rows.addLast(
          reparsed.isEmpty()
              ? row
              : new BlockParser.Row<>(row.start(), row.end(), reparsed.getFirst().decoder()));
    }
  }

  private boolean validateTo(long offset) throws IOException {
    sizeBytes = validator.checkTail();
    return validator.validateTo(offset);
  }

  /** Leaves the parser null if the file is empty, or is followed and has no complete line. */
  private void openParser() throws IOException {
    int textStart = file.findTextStart();
    Block head = file.readBlock(textStart, BLOCK_BYTES);
    if (head.length() == 0 && head.array().length < BLOCK_BYTES && nextBlockOffset <= textStart) {
      if (head.last()) {
        validator.checkEnd(textStart);
      }
      finished = head.last();
      nextBlockOffset = textStart;
      return;
    }
    parser = format.createParser(head);
    headIncomplete = file.following && head.array().length < BLOCK_BYTES;
    headerEndOffset = (long) textStart + parser.getHeaderLength();
    sampleEndOffset = (long) textStart + parser.getSampleLength();
    nextBlockOffset =
        Math.max(nextBlockOffset, parser.hasRecordsAboveHeader() ? textStart : headerEndOffset);
  }

  private IOException addFileName(IOException exception) {
    if (exception instanceof InvalidPositionException) {
      return exception;
    }
    // The message of a FileSystemException is only the path.
    Object reason =
        exception instanceof FileSystemException
            ? exception.getClass().getSimpleName()
            : exception.getMessage();
    return new IOException("cannot read file=" + file.path + ": " + reason, exception);
  }
}
