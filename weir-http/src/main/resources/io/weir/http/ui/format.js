// Formats quantities. A null value is unknown.

export const UNKNOWN = "–";

export function formatCount(value) {
  if (value === null) {
    return UNKNOWN;
  }
  if (value < 1000) {
    return String(value < 10 ? Math.round(value * 10) / 10 : Math.round(value));
  }
  const exponent = Math.min(4, Math.floor(Math.log10(value) / 3));
  return (value / 1000 ** exponent).toFixed(1) + "kMGT"[exponent - 1];
}

export function formatBytes(bytes) {
  return formatCount(bytes).replace(/[kMGT]?$/, " $&B");
}

/** `subject` is a job, a vertex or a task. */
export function formatRate(subject, unit = "") {
  return subject.reporting ? formatCount(subject.records_per_second) + unit : UNKNOWN;
}

export function formatRatio(ratio) {
  return `${Math.round(ratio * 100)}%`;
}

export function formatMillis(millis) {
  if (millis === null) {
    return UNKNOWN;
  }
  const magnitude = Math.abs(millis);
  if (magnitude < 1000) {
    return `${millis.toFixed(magnitude < 10 && !Number.isInteger(millis) ? 1 : 0)} ms`;
  }
  if (magnitude < 120e3) {
    return `${(millis / 1e3).toFixed(1)} s`;
  }
  if (magnitude < 7200e3) {
    return `${Math.trunc(millis / 60e3)} min`;
  }
  return magnitude < 172800e3 ? `${Math.trunc(millis / 3600e3)} h` : `${Math.trunc(millis / 86400e3)} d`;
}

/** The smallest and largest 64-bit integers stand for an unknown time and the end of the input. */
export function formatTime(epochMillis) {
  const date = new Date(epochMillis);
  if (Number.isNaN(date.getTime())) {
    return epochMillis > 0 ? "ended" : UNKNOWN;
  }
  return date.toISOString().replace("T", " ").replace("Z", " UTC");
}
