package io.weir.cluster;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.IncompatibleThreadStateException;
import com.sun.jdi.Method;
import com.sun.jdi.ReferenceType;
import com.sun.jdi.VMDisconnectedException;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.ClassPrepareEvent;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.ClassPrepareRequest;
import com.sun.jdi.request.EventRequestManager;
import io.weir.audit.LocalProcesses;
import io.weir.http.Polling;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Suspends the first node that enters a method for a given region, so that a fault hits an exact
 * step of a protocol without a hook in the product.
 */
final class Debugger {
  static final String JAVA_OPTIONS =
      "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:0";
  private static final Pattern PORT_PATTERN = Pattern.compile("dt_socket at address: ([0-9]+)");
  private static final String BREAKPOINT = "breakpoint";

  /** A method, and the id of the node that has reached it. */
  record Breakpoint(
      String regionName, String className, String methodName, CompletableFuture<String> nodeId) {
    /** Returns the id of the node, all of whose threads are suspended. */
    String waitForNode() throws IOException {
      Polling.waitUntil(
          TestCluster.TIMEOUT,
          "no node enters %s.%s for region=%s".formatted(className, methodName, regionName),
          nodeId::isDone);
      return nodeId.join();
    }
  }

  private record Attachment(long pid, VirtualMachine machine) {}

  private final LocalProcesses processes;
  private final Map<String, Attachment> attachments = new HashMap<>();

  Debugger(LocalProcesses processes) {
    this.processes = processes;
  }

  /** Sets a breakpoint at {@code SIMPLE_CLASS_NAME.METHOD} in all nodes, which must be running. */
  Breakpoint setBreakpoint(String regionName, String step) throws IOException {
    int dotIndex = step.lastIndexOf('.');
    var breakpoint =
        new Breakpoint(
            regionName,
            step.substring(0, dotIndex),
            step.substring(dotIndex + 1),
            new CompletableFuture<>());
    for (String id :
        Stream.concat(LocalProcesses.COORDINATORS.stream(), LocalProcesses.WORKERS.stream())
            .toList()) {
      VirtualMachine machine = attachToNode(id);
      ClassPrepareRequest request = machine.eventRequestManager().createClassPrepareRequest();
      request.addClassFilter("*." + breakpoint.className());
      request.putProperty(BREAKPOINT, breakpoint);
      request.enable();
      machine.allClasses().stream()
          .filter(type -> type.name().endsWith("." + breakpoint.className()))
          .forEach(type -> requestBreakpoints(type, breakpoint));
    }
    return breakpoint;
  }

  void resumeNode(String id) {
    attachments.get(id).machine().resume();
  }

  private VirtualMachine attachToNode(String id) throws IOException {
    long pid = processes.findProcess(id).orElseThrow().pid();
    if (!attachments.containsKey(id) || attachments.get(id).pid() != pid) {
      String log =
          Files.readString(
              processes.resolvePath("logs/" + id + ".log"), StandardCharsets.ISO_8859_1);
      VirtualMachine machine =
          attachToPort(PORT_PATTERN.matcher(log).results().toList().getLast().group(1));
      attachments.put(id, new Attachment(pid, machine));
      Thread.ofPlatform().daemon().start(() -> handleEvents(id, machine));
    }
    return attachments.get(id).machine();
  }

  private static VirtualMachine attachToPort(String port) throws IOException {
    AttachingConnector connector =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(each -> each.name().equals("com.sun.jdi.SocketAttach"))
            .findFirst()
            .orElseThrow();
    Map<String, Connector.Argument> arguments = connector.defaultArguments();
    arguments.get("hostname").setValue("127.0.0.1");
    arguments.get("port").setValue(port);
    try {
      return connector.attach(arguments);
    } catch (IllegalConnectorArgumentsException exception) {
      throw new IOException(exception);
    }
  }

  private static void handleEvents(String id, VirtualMachine machine) {
    try {
      while (true) {
        EventSet events = machine.eventQueue().remove();
        boolean suspended = false;
        for (var event : events) {
          if (event instanceof ClassPrepareEvent prepared) {
            requestBreakpoints(
                prepared.referenceType(), (Breakpoint) event.request().getProperty(BREAKPOINT));
          } else if (event instanceof BreakpointEvent hit) {
            suspended |= handleHit(id, hit);
          }
        }
        if (!suspended) {
          events.resume();
        }
      }
    } catch (VMDisconnectedException | InterruptedException _) {
      // The node has ended.
    }
  }

  /** Returns true if the node {@code id} must stay suspended. */
  private static boolean handleHit(String id, BreakpointEvent hit) {
    var breakpoint = (Breakpoint) hit.request().getProperty(BREAKPOINT);
    try {
      if (!breakpoint.nodeId().isDone()
          && !ThreadRegions.findRegionName(hit.thread()).equals(breakpoint.regionName())) {
        return false;
      }
    } catch (IncompatibleThreadStateException | IllegalStateException exception) {
      breakpoint.nodeId().completeExceptionally(exception);
    }
    hit.request().disable();
    return breakpoint.nodeId().complete(id);
  }

  private static void requestBreakpoints(ReferenceType type, Breakpoint breakpoint) {
    List<Method> methods = type.methodsByName(breakpoint.methodName());
    if (methods.isEmpty()) {
      breakpoint
          .nodeId()
          .completeExceptionally(
              new IllegalArgumentException(
                  type.name() + " has no method " + breakpoint.methodName()));
    }
    EventRequestManager requests = type.virtualMachine().eventRequestManager();
    for (Method method : methods) {
      var request = requests.createBreakpointRequest(method.location());
      request.putProperty(BREAKPOINT, breakpoint);
      request.enable();
    }
  }
}
