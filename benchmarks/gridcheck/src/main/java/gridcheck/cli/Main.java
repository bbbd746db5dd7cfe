package gridcheck.cli;

import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

@Command(
    name = "gridcheck",
    description = "Load generator and output verifier for the grid job (GRID_JOB.md).",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    version = "1.0",
    usageHelpWidth = 120,
    scope = ScopeType.INHERIT,
    subcommands = {
      BrokerCommand.class,
      TopicsCommand.class,
      HistoryCommand.class,
      BacklogCommand.class,
      DrainCommand.class,
      LiveCommand.class,
      LivePartCommand.class,
      FloorCommand.class,
      WatchCommand.class,
      OffsetsCommand.class,
      TrimCommand.class,
      VerifyCommand.class,
      VerifyCopyCommand.class
    })
public final class Main {
  private static final int EXIT_ERROR = 2;

  private Main() {}

  public static void main(String[] arguments) {
    System.exit(runCommand(arguments));
  }

  /** Returns 0 on success, 1 if a check fails and 2 on an error. */
  public static int runCommand(String... arguments) {
    try {
      return new CommandLine(new Main())
          .setOverwrittenOptionsAllowed(true)
          .setParameterExceptionHandler(
              (exception, _) -> {
                exception.getCommandLine().usage(System.err);
                return reportError(exception);
              })
          .setExecutionExceptionHandler((exception, _, _) -> reportError(exception))
          .execute(arguments);
    } catch (OutOfMemoryError error) {
      return reportError(error);
    }
  }

  private static int reportError(Throwable error) {
    StringBuilder message = new StringBuilder();
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (!(cause instanceof CompletionException)) {
        message.append(message.isEmpty() ? "" : "; caused by ").append(cause);
      }
    }
    new Summary(false).addField("error", message.toString()).printLine();
    return EXIT_ERROR;
  }
}
