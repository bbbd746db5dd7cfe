package io.weir.connector.file;

import static io.weir.connector.file.BlockReader.BLOCK_BYTES;

import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceRecord;
import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Reads one file, a block at a time. Offsets are byte offsets. */
final class FilePartition<T extends Record> implements Decoder<T> {
  final TextFile file;
  private final FileFormat<T> format;
  private final ContentValidator validator;
  private final BlockReader blockReader;
  private final long startOffset;
  private final SourceRecord record = new SourceRecord();
  private ArrayDeque<BlockParser.Row<T>> rows = new ArrayDeque<>(0);
  private @Nullable BlockParser<T> parser;

  /** True from {@link #releaseParser} until the file has bytes that need a parser. */
  private boolean parserReleased;

  /** The parser's state after the emitted rows, or "" if it has none or that is not derived yet. */
  private String parserState;

  /** While it is below {@link #nextBlockOffset}, the state is being derived from the read rows. */
  private long scanOffset = Long.MAX_VALUE;

  /** Why a followed file has no header so far, or "". */
  private String missingHeader = "";

  private long blockOffset;
  private long nextBlockOffset;
  private long sizeBytes = -1;

  /** The size at which the unread bytes were found to hold no complete record. */
  private long incompleteSizeBytes = -1;

  private boolean finished;

  /** True if the output has ended the poll within the block, or at its last row. */
  private boolean interrupted;

  FilePartition(
      int partition,
      TextFile file,
      FileFormat<T> format,
      long startOffset,
      String logIdentity,
      int blockBytes) {
    this.file = file;
    this.format = format;
    this.startOffset = startOffset;
    validator = ContentValidator.restoreIdentity(partition, file, logIdentity);
    // The validator's 4 fields come first. Releases up to 0.3.0 stored no state. That of an
    // identity which ends before startOffset lacks the rows in between.
    String[] fields = logIdentity.split(" ", -1);
    parserState =
        fields.length > 4 && validator.getFingerprint().length() >= startOffset ? fields[4] : "";
    blockReader = new BlockReader(file, blockBytes);
    record.partition = partition;
    nextBlockOffset = Math.max(0, startOffset);
  }

  int getIndex() {
    return record.partition;
  }

  boolean isFinished() {
    return finished && !hasRows();
  }

  boolean hasRows() {
    return interrupted || !rows.isEmpty();
  }

  long getLag() {
    return Math.max(0, sizeBytes - nextBlockOffset);
  }

  /** An incomplete last record does not count, since it may never be completed. */
  boolean hasUnreadRows() {
    return getLag() > 0 && sizeBytes != incompleteSizeBytes;
  }

  String getStallCause() {
    return missingHeader.isEmpty() ? blockReader.describeWait(getIndex()) : missingHeader;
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
      validator.extendTo(
          Math.min(record.nextOffset + 1, nextBlockOffset), record.array, blockOffset);
    }
    return (validator.formatIdentity() + " " + parserState).strip();
  }

  String getFinishedIdentity() {
    return FinishedFile.describeFile(file, validator).formatText();
  }

  /**
   * Reads the next block or validates earlier ones, and returns false if there is nothing to do.
   */
  boolean readRows(RecheckBudget budget, ParserCache parsers) throws IOException {
    try {
      if (!validateTo(nextBlockOffset) || validator.continueRecheck(budget)) {
        return true;
      }
      if (parser == null && !(parserReleased && file.following && getLag() == 0)) {
        parserReleased = false;
        awaitHeader();
      }
      if (parser != null && (getLag() > 0 || !parsers.containsParser(this))) {
        parsers.addParser(this, parser.getHeaderLength());
      }
      if (parser != null && scanOffset < nextBlockOffset) {
        scanOffset = blockReader.scanRows(parser, scanOffset, nextBlockOffset);
        if (scanOffset < nextBlockOffset) {
          return true;
        }
      }
      scanOffset = Long.MAX_VALUE;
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

  /** A later read continues from {@link #parserState}, as one after a restore does. */
  void releaseParser() {
    // The state is incomplete within a block or a scan.
    if (!hasRows() && scanOffset >= nextBlockOffset) {
      parser = null;
      parserReleased = true;
    }
  }

  /** Emits rows until the block ends or {@code output} refuses more. */
  void emitRows(SourceOutput<T> output) {
    for (interrupted = false; !interrupted && !rows.isEmpty(); rows.removeFirst()) {
      BlockParser.Row<T> row = rows.getFirst();
      record.offset = blockOffset + row.start();
      record.nextOffset = blockOffset + row.end();
      record.valueOffset = row.start();
      record.valueLength = row.end() - row.start();
      interrupted = !output.emitRecord(record, this);
      parserState = row.state();
    }
    if (!interrupted) {
      if (record.array.length > 0) {
        validator.extendTo(nextBlockOffset, record.array, blockOffset);
        validator.releaseTail();
        record.array = new byte[0];
        rows = new ArrayDeque<>(0);
      }
      if (parser != null && scanOffset >= nextBlockOffset) {
        parserState = parser.getState();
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
      return rows.getFirst().decoder().decodeValue(array, offset, length);
    } catch (MalformedRecordException exception) {
      throw new MalformedRecordException(addLine(exception));
    } catch (AmbiguousRowException exception) {
      throw new AmbiguousRowException(addLine(exception));
    }
  }

  private String addLine(Exception exception) {
    return "file=%s line=%d: %s"
        .formatted(file.path, file.findLineNumber(record.offset), exception.getMessage());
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
    if (block.length() > 0) {
      validator.loadTail();
    }
    Block parsed = blockReader.parseRows(opened, block, blockOffset, rows);
    nextBlockOffset = blockOffset + parsed.length();
    finished = parsed.last();
    if (finished || parsed.length() > 0) {
      record.array = parsed.array();
      return true;
    }
    validator.releaseTail();
    return blockReader.isSearching();
  }

  /** A writer may have appended only the title so far. */
  private void awaitHeader() throws IOException {
    try {
      missingHeader = "";
      openParser();
    } catch (EOFException exception) {
      if (!file.following || sizeBytes >= BLOCK_BYTES || startOffset > file.findTextStart()) {
        throw exception;
      }
      missingHeader = "file=" + file.path + " is not read yet: " + exception.getMessage();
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
    long headerEndOffset = (long) textStart + parser.getHeaderLength();
    nextBlockOffset = Math.max(nextBlockOffset, headerEndOffset);
    // A state from above the header belongs to a row that an update has declared a title.
    if (!parserState.isEmpty() && nextBlockOffset > headerEndOffset) {
      parser.restoreState(parserState);
    } else if (!parser.getState().isEmpty()) {
      parserState = "";
      scanOffset = headerEndOffset;
    }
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
