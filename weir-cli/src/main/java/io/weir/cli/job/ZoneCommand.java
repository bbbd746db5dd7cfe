package io.weir.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.cli.cluster.ClusterTarget;
import io.weir.http.JsonFormat;
import io.weir.http.status.ZoneStatus;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weir zone}. */
@Command(name = "zone", description = "List the zones.")
public final class ZoneCommand {
  @Command(name = "list", description = "Show whether the cluster could lose each zone.")
  void listZones(
      @Mixin ClusterTarget target,
      @Option(names = "--json", description = "Print JSON.") boolean json)
      throws IOException {
    JsonNode zones = target.createClient().getJson("/api/zones");
    System.out.print(
        json
            ? zones + "\n"
            : StatusText.formatZones(
                List.of(JsonFormat.MAPPER.treeToValue(zones, ZoneStatus[].class))));
  }
}
