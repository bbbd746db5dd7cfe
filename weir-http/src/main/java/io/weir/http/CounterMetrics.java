package io.weir.http;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.weir.api.graph.MetricValue;
import io.weir.http.status.JobSnapshot;
import io.weir.http.status.JobStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The counters and histograms of one scrape. The name of a job's own metric is a label, so that two
 * jobs can give it different types or buckets.
 */
final class CounterMetrics {
  private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();
  private final HistogramSnapshot.Builder histograms =
      HistogramSnapshot.builder().name("weir_job_histogram").help("A job's own histogram.");

  void addJob(Labels jobLabels, JobSnapshot job) {
    for (int index = 0; index < job.counters().size(); index++) {
      addRegion(jobLabels, job.status().regions().get(index), job.counters().get(index));
    }
  }

  List<MetricSnapshot> listSnapshots() {
    var snapshots = new ArrayList<MetricSnapshot>(List.of(histograms.build()));
    counters.values().forEach(counter -> snapshots.add(counter.build()));
    return snapshots;
  }

  private void addRegion(Labels jobLabels, JobStatus.Region region, JobSnapshot.Counters totals) {
    Labels regionLabels = jobLabels.add("job_region", region.name());
    addCount("region_restarts", "Failed attempts.", regionLabels, totals.restartCount());
    for (int index = 0; index < region.vertices().size(); index++) {
      Labels labels = jobLabels.add("vertex", region.vertices().get(index));
      addCount(
          "vertex_records",
          "Input records, with those that a rollback repeats.",
          labels,
          totals.recordCounts().get(index));
      totals
          .rejectCounts()
          .get(index)
          .forEach(
              (reason, count) ->
                  addCount(
                      "source_rejects",
                      "Rejected input records.",
                      labels.add("reason", reason.toLowerCase(Locale.ROOT)),
                      count));
    }
    for (MetricValue value : totals.metrics()) {
      Labels labels = regionLabels.add("metric", value.name());
      if (value.isCounter()) {
        addCount("job_counter", "A job's own counter.", labels, value.sumCounts());
      } else {
        addHistogram(labels, value);
      }
    }
  }

  private void addHistogram(Labels labels, MetricValue value) {
    var bounds = new ArrayList<>(value.upperBounds());
    bounds.add(Double.POSITIVE_INFINITY);
    histograms.dataPoint(
        HistogramSnapshot.HistogramDataPointSnapshot.builder()
            .labels(labels)
            .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, value.counts()))
            .sum(value.sum())
            .build());
  }

  private void addCount(String name, String help, Labels labels, long count) {
    counters
        .computeIfAbsent(name, _ -> CounterSnapshot.builder().name("weir_" + name).help(help))
        .dataPoint(
            CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(labels)
                // A job's counter can overflow, and a negative value would fail the whole scrape.
                .value((double) (count & Long.MAX_VALUE))
                .build());
  }
}
