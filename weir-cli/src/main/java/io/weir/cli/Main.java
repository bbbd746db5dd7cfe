package io.weir.cli;

import io.weir.cli.cluster.ClusterCommand;
import io.weir.cli.cluster.NodeCommand;
import io.weir.cli.job.JobCommand;
import io.weir.cli.job.SavepointCommand;
import io.weir.cli.job.UiCommand;
import io.weir.cli.job.ZoneCommand;
import io.weir.cli.node.CertificateCommand;
import io.weir.cli.node.CoordinatorCommand;
import io.weir.cli.node.StoreCommand;
import io.weir.cli.node.WorkerCommand;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code weir} command. It exits with 1 after a failure, and with 2 after a usage error. */
@Command(
    name = "weir",
    description = "Runs Weir clusters and jobs.",
    versionProvider = Main.ManifestVersion.class,
    footer = {
      "%nweir demo [--duration 60s] runs the grid job on a temporary cluster.",
      "weir project create DIRECTORY creates a Maven project with a job.",
      "An argument @FILE reads further arguments from FILE."
    },
    subcommands = {
      ClusterCommand.class,
      NodeCommand.class,
      JobCommand.class,
      SavepointCommand.class,
      UiCommand.class,
      CertificateCommand.class,
      StoreCommand.class,
      CoordinatorCommand.class,
      WorkerCommand.class,
      ZoneCommand.class
    })
public final class Main {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the release.")
  boolean version;

  /** Reads the release from the JAR's manifest. */
  static final class ManifestVersion implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"weir " + Main.class.getPackage().getImplementationVersion()};
    }
  }

  public static void main(String[] commandLine) {
    CommandArguments arguments;
    try {
      arguments = new CommandArguments(commandLine);
    } catch (IOException | IllegalArgumentException exception) {
      System.err.println("weir: " + describeFailure(exception));
      System.exit(CommandLine.ExitCode.USAGE);
      return;
    }
    var parser = createParser(new Main());
    CommandLine.IParameterExceptionHandler usageHandler = parser.getParameterExceptionHandler();
    System.exit(
        parser
            .setParameterExceptionHandler(
                (exception, values) -> {
                  String message = arguments.maskMessage(String.valueOf(exception.getMessage()));
                  return usageHandler.handleParseException(
                      message.equals(exception.getMessage())
                          ? exception
                          : new CommandLine.ParameterException(exception.getCommandLine(), message),
                      values);
                })
            .setExecutionExceptionHandler(
                (exception, command, _) -> {
                  command.getErr().println("weir: " + describeFailure(exception));
                  return 1;
                })
            .execute(arguments.toArray()));
  }

  /** Takes each argument literally, and prints none: picocli's own warnings quote secret values. */
  static CommandLine createParser(Object command) {
    CommandLine.tracer().setLevel(CommandLine.TraceLevel.OFF);
    return new CommandLine(command).setExpandAtFiles(false).setSplitQuotedStrings(true);
  }

  private static String describeFailure(Exception exception) {
    if (exception instanceof NoSuchFileException missing) {
      return "file=" + missing.getFile() + " does not exist";
    }
    boolean expected =
        exception instanceof IllegalArgumentException
            || exception instanceof IllegalStateException
            || (exception instanceof IOException && !(exception instanceof FileSystemException));
    return String.valueOf(expected ? exception.getMessage() : exception);
  }
}
