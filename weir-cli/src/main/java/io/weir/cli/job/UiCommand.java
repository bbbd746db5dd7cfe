package io.weir.cli.job;

import io.weir.cli.cluster.ClusterTarget;
import io.weir.http.ApiClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints what a browser or an HTTP client needs to reach a cluster. */
@Command(
    name = "ui",
    description = "Print a URL of the web UI that logs you in. It contains the cluster's token.")
public final class UiCommand implements Callable<Integer> {
  @Mixin ClusterTarget target = new ClusterTarget();

  @Option(names = "--token", description = "Print only the bearer token of the HTTP API.")
  boolean tokenOnly;

  @Option(names = "--read-only", description = "Use the token that can change nothing.")
  boolean readOnly;

  @Override
  public Integer call() throws IOException {
    ApiClient client = target.createClient();
    String token = readOnly ? client.getReadOnlyToken() : client.getToken();
    // A browser does not send the fragment, so the token reaches no access log.
    System.out.println(tokenOnly ? token : client.waitForLeaderUrl() + "/#token=" + token);
    return 0;
  }
}
