package io.weir.cli.process;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The JIT compiler's options for a worker of ordinary size. Threads contend for the counters of
 * profiled code, so window closes are optimized early. Other code is optimized late, which gives it
 * longer profiles and saves compile time. See journal/efficiency.md.
 */
final class CompilerOptions {
  /** The thresholds of all classes that no prefix below matches, and the limits of inlining. */
  private static final List<String> GLOBAL_OPTIONS =
      List.of(
          "-XX:Tier4InvocationThreshold=100000",
          "-XX:Tier4MinInvocationThreshold=10000",
          "-XX:Tier4CompileThreshold=200000",
          "-XX:Tier4BackEdgeThreshold=200000",
          "-XX:InlineSmallCode=6000",
          "-XX:FreqInlineSize=600",
          "-XX:MaxInlineLevel=30",
          "-XX:CompileCommand=quiet");

  /** The code of a window close, whose first run must be quick too. */
  private static final List<String> BURST_CLASS_PREFIXES =
      List.of(
          "codec.ConstantHandle",
          "codec.json.GeneratedEncoder",
          "codec.json.JsonWriters",
          "connector.kafka.client.Batch",
          "connector.kafka.sink.Batch",
          "connector.kafka.KafkaSink",
          "runtime.operator.keyed.",
          "runtime.operator.window.",
          "runtime.operator.OutputCapture",
          "runtime.edge.SinkEdge",
          "state.keyed.Namespace",
          "state.memory.");

  /**
   * Methods that handle a batch per call. Inlining them gains nothing, and would repeat their
   * compilation in each caller, after each deoptimization.
   */
  private static final List<String> BATCH_METHODS =
      List.of(
          "acceptFrame",
          "advanceCheckpoint",
          "dispatchExchanges",
          "loadRows",
          "parseFrames",
          "pollNetwork",
          "storeRows",
          "transmitRequests",
          "updateConnection",
          "checkRecord",
          "copyEntries",
          "finishBatch",
          "prefetchEntries",
          "transferColumn",
          "fillBuffer",
          "findValues",
          "skipRecordsBeforeStart",
          "bufferMessage",
          "sendMessage",
          "flushMessages",
          "appendFrames",
          "routeFrame",
          "finishSlice",
          "joinRecords",
          "mergeBatch",
          "openBatch",
          "pollRecords",
          "processRecords",
          "runPendingWork",
          "runSlice",
          "fireWindows",
          "runCalls",
          "releaseSegment",
          "packRange",
          "sendBuffer",
          "flushBatch",
          "writeAppends",
          "rebuildSlots");

  /** Large methods and slow paths, which each level of their callers would compile again. */
  private static final List<String> LARGE_METHODS =
      List.of(
          "codec.GeneratedEncodedValueMerger*::mergeEncoded",
          "runtime.operator.join.VersionTable::findInHistory",
          "runtime.operator.join.VersionTable::getHistory",
          "runtime.operator.join.VersionHistory::getSegment",
          "runtime.channel.OutputChannel::sendFrames",
          "runtime.channel.FrameCompressor::decodeFrame",
          "runtime.channel.FrameCompressor::encodeFrame",
          "codec.json.GeneratedEncoder*::encodeValue",
          "connector.kafka.client.BatchWriter::addRecord",
          "runtime.edge.SinkEdge::writeRecord",
          "state.keyed.Drain::pollEntry",
          "state.keyed.Layers::getValue",
          "state.keyed.Namespace::appendElements",
          "state.keyed.Namespace::mergeCopy",
          "state.keyed.Namespace::mergeValues",
          "state.keyed.Namespace::writeValue",
          "state.memory.HashIndex::insertSlot",
          "state.memory.MemoryTable::allocateEntry",
          "state.memory.NativeMemory::allocateBytes",
          "state.memory.NativeMemory::fillBytes",
          "state.memory.NativeMemory::freeBytes",
          "state.memory.UndoLog::recordEntry");

  /** Their methods run once for each request, and their callers would each compile them again. */
  private static final List<String> REQUEST_CLASSES =
      List.of("org.apache.kafka.clients.NetworkClient", "org.apache.kafka.common.network.Selector");

  private CompilerOptions() {}

  static List<String> listOptions() {
    var options = new ArrayList<>(GLOBAL_OPTIONS);
    BURST_CLASS_PREFIXES.forEach(prefix -> options.add(formatScaling(prefix)));
    // A class prefix costs a string comparison for each call that the compilers visit.
    Stream.of(
            BATCH_METHODS.stream().map(name -> "*::" + name),
            REQUEST_CLASSES.stream().map(name -> name + "::*"),
            LARGE_METHODS.stream().map(name -> "io.weir." + name))
        .flatMap(patterns -> patterns)
        .forEach(pattern -> options.add("-XX:CompileCommand=dontinline," + pattern));
    return options;
  }

  private static String formatScaling(String classPrefix) {
    return "-XX:CompileCommand=CompileThresholdScaling,io.weir." + classPrefix + "*::*,0.05";
  }
}
