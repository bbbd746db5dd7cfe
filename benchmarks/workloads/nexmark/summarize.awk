# Turns lines of "query engine run events seconds cpu_seconds" into a table of each figure's median and range.

# Sorts the figure's values, sets median[engine], and returns the cell.
function format_cell(figure, query, engine,   count, i, j, sorted) {
  count = run_count[query, engine]
  for (i = 1; i <= count; i++) {
    for (j = i; j > 1 && sorted[j - 1] > values[figure, query, engine, i]; j--) sorted[j] = sorted[j - 1]
    sorted[j] = values[figure, query, engine, i]
  }
  median[engine] = (sorted[int((count + 1) / 2)] + sorted[int(count / 2) + 1]) / 2
  return count ? sprintf("%.2f (%.2f-%.2f)", median[engine], sorted[1], sorted[count]) : ""
}

function format_figure(figure, query,   cells) {
  cells = format_cell(figure, query, "weir") " | " format_cell(figure, query, "flink") " | "
  return cells (median["weir"] && median["flink"] ? sprintf("%.2f", median["weir"] / median["flink"]) : "")
}

$3 > 0 {
  if (!($1 in seen)) queries[seen[$1] = ++query_count] = $1
  run_count[$1, $2] = $3
  values["cpu", $1, $2, $3] = $4 / $6 / 1e6
  values["wall", $1, $2, $3] = $4 / $5 / 1e6
}

END {
  print "| query | Weir, million events/CPU-s | Flink | ratio | Weir, million events/s | Flink | ratio |"
  print "| --- | --- | --- | --- | --- | --- | --- |"
  for (i = 1; i <= query_count; i++) print "| " queries[i] " | " format_figure("cpu", queries[i]) " | " format_figure("wall", queries[i]) " |"
}
